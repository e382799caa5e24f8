package epochsync

import "kestrel/chain"

// The previous release's calls also spoke of forced restarts. Ours keep the places of that, and leave them empty.

// pendingSize is the size of the part of a greeting that named a restart which had yet to begin.
const pendingSize = 128

// knowsEnds reports whether the sender can read a warning of the chain's end. In the previous release Protocol is zero, or the epoch of a pending restart.
func (g *greeting) knowsEnds() bool {
	return g.Pending == [pendingSize]byte{} && g.Protocol.Rules().OneHistory
}

func appendRetiredWarnings(b []byte) []byte { return append(b, 0, 0) }

// skipRetiredWarnings passes over proof that a chain had gone on without a restart, and proof that one had begun.
func skipRetiredWarnings(d *chain.Decoder) {
	if readOptional[chain.EpochProofs](d) != nil {
		new(chain.LockProof).Read(d)
	}
	readOptional[chain.Certificate](d)
}
