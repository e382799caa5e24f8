package epochsync

import "kestrel/chain"

// The previous release's calls also spoke of forced restarts. Ours keep the places of that, and leave them empty.

// pendingSize is the size of the part of a greeting that named a restart which had yet to begin.
const pendingSize = 132

func appendRetiredWarnings(b []byte) []byte { return append(b, 0, 0) }

// skipRetiredWarnings passes over proof that a chain had gone on without a restart, and proof that one had begun.
func skipRetiredWarnings(d *chain.Decoder) {
	if readOptional[chain.EpochProofs](d) != nil {
		new(chain.LockProof).Read(d)
	}
	readOptional[chain.Certificate](d)
}
