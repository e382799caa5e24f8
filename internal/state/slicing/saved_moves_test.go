package slicing_test

import (
	"bytes"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/slicing"
)

func FuzzSavedMoves(f *testing.F) {
	f.Add(make([]byte, 16))
	f.Add(append(append(make([]byte, 27), 1), bytes.Repeat([]byte{7}, 60)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if moves, err := chain.Decode[slicing.SavedMoves](data); err == nil && !bytes.Equal(moves.Append(nil), data) {
			t.Error("they are written otherwise")
		}
	})
}
