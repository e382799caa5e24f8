package keyfile_test

import (
	"os"
	"path/filepath"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/keyfile"
)

func TestKeyFiles(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "key"), chain.NewKey([32]byte{1})
	if err := keyfile.Save(path, key); err != nil {
		t.Fatal(err)
	}
	if keyfile.Save(path, chain.NewKey([32]byte{2})) == nil {
		t.Error("a key was overwritten")
	}
	if loaded, err := keyfile.Load(path); err != nil || loaded.Public() != key.Public() {
		t.Errorf("got %v", err)
	}
	if err := os.Chmod(path, 0o640); err != nil {
		t.Fatal(err)
	}
	if _, err := keyfile.Load(path); err == nil {
		t.Error("a key that others can read was loaded")
	}
}
