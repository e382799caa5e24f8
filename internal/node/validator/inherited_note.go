package validator

import (
	"errors"
	"os"

	"kestrel/chain"
	"kestrel/internal/protocol/seal"
)

// inheritedNote returns the note of a validator that has so far run a build without notes, and whose progressFile bears out its disk. Otherwise it is zero.
func inheritedNote(path string, locked *chain.Header, diskIsCurrent bool) seal.Note {
	if _, err := os.Stat(path); !diskIsCurrent || !errors.Is(err, os.ErrNotExist) {
		return seal.Note{}
	}
	return seal.Note{Seq: locked.Seq, Hash: locked.Hash}
}
