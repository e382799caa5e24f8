package validator

import (
	"path/filepath"
	"testing"

	"kestrel/chain"
	"kestrel/internal/protocol/seal"
)

func TestANoteFromBeforeItNamedSeatsIsRead(t *testing.T) {
	type earlierNote struct {
		Seq      uint64
		Hash     chain.Hash
		Epoch    chain.Epoch
		Act      chain.Hash
		Gathered uint64
		Abstains chain.Epoch
		Partial  bool
	}
	earlier := recordFile[earlierNote]{path: filepath.Join(t.TempDir(), "note")}
	if err := earlier.write(earlierNote{Seq: 7, Hash: chain.Hash{1}, Partial: true}, false); err != nil {
		t.Fatal(err)
	}
	notes := recordFile[seal.Note]{path: earlier.path}
	if got := notes.read(); got != (seal.Note{Seq: 7, Hash: chain.Hash{1}, Partial: true}) {
		t.Errorf("it reads as %+v", got)
	}
}
