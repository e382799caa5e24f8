package epochsync

import (
	"errors"

	"kestrel/chain"
)

// The calls of 0.1.0 also spoke of forced restarts. Later ones keep the places of that, and say only that a past one has begun.

// pendingSize is the size of the part of a greeting that named a restart which had yet to begin.
const pendingSize = 128

// appendRetired appends no proof that a chain has gone on without a restart, and then the beginning.
func (w *warnings) appendRetired(b []byte) []byte { return appendOptional(append(b, 0), w.beginning) }

func (w *warnings) readRetired(d *chain.Decoder) {
	if readOptional[chain.EpochProofs](d) != nil {
		new(chain.LockProof).Read(d)
	}
	w.beginning = readOptional[chain.Certificate](d)
}

// forcedBeginning returns a certificate of the latest epoch if a forced restart began that, and otherwise nil.
func (d *Desk) forcedBeginning() *chain.Certificate {
	if begun, certificate := d.replica.Epochs.ForReaders(); begun.Forced() {
		return certificate
	}
	return nil
}

// checkBegun refuses a forced restart that never began. The chain may have gone on without it, and no later lock disproves it.
func checkBegun(known *chain.Network, proofs []*chain.EpochProof, beginning *chain.Certificate) error {
	if len(proofs) == 0 || !proofs[len(proofs)-1].Forced() {
		return nil
	}
	if next, err := known.Follow(proofs...); err == nil && next.Epoch > known.Epoch && !next.HasBegun(beginning) {
		return errors.New("nothing shows that the forced restart has begun")
	}
	return nil
}
