package store

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrel/chain"
)

// fingerprints returns a hash of each file in a folder.
func fingerprints(t *testing.T, dir string) map[string][32]byte {
	t.Helper()
	files := map[string][32]byte{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		files[path] = sha256.Sum256(data)
		return err
	}))
	return files
}

// usedFolder returns a folder with tables, a volume, checkpoints, and three logs that have not been flushed.
func usedFolder(t *testing.T) string {
	t.Helper()
	dir := t.TempDir()
	for run := range uint64(3) { // Opening again writes a table.
		s := mustOpen(t, dir, vfs.Default)
		for n := range 1 + 11*(run/2) {
			s.Put(Receipts, 20*run+n, make([]byte, 100))
			s.Put(Blocks, 20*run+n, make([]byte, 100<<10)) // The first memtables are small, and each has a log.
			s.Commit()
		}
		check(t, errors.Join(s.WriteCheckpoint(run, Bytes([]byte("ledger"))), s.Sync(), s.Close()))
	}
	return dir
}

func TestLostWritesAreFoundBeforeAnythingIsChanged(t *testing.T) {
	flipNearTheEnd := func(path string) error {
		data, err := os.ReadFile(path)
		data[len(data)-20] ^= 1
		return errors.Join(err, os.WriteFile(path, data, 0o644))
	}
	empty := func(path string) error { return os.Truncate(path, 0) }
	for _, c := range []struct {
		name, pattern string
		fromLast      int
		damage        func(path string) error
	}{
		{"a bit in the manifest", "rows/MANIFEST-*", 0, flipNearTheEnd},
		{"an emptied log", "rows/*.log", 1, empty},
		{"a missing log", "rows/*.log", 1, os.Remove},
		{"a missing marker", "rows/marker.manifest.*", 0, os.Remove},
		{"a missing database", "rows", 0, os.RemoveAll},
		{"a short volume", "volumes/*", 0, func(path string) error { return os.Truncate(path, 150) }},
		{"a missing volume", "volumes/*", 0, os.Remove},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir := usedFolder(t)
			paths, _ := filepath.Glob(filepath.Join(dir, c.pattern))
			slices.Reverse(paths)
			check(t, c.damage(paths[c.fromLast]))
			before := fingerprints(t, dir)
			s, err := Open(dir, chain.Hash{1})
			if err == nil {
				defer s.Close()
			}
			if !errors.Is(err, ErrCorrupt) {
				t.Errorf("got %v", err)
			}
			if !maps.Equal(before, fingerprints(t, dir)) {
				t.Error("the folder has changed")
			}
		})
	}
}

func TestAFolderThatIsRefusedIsLeftAsItWas(t *testing.T) {
	dir := usedFolder(t)
	before := fingerprints(t, dir)
	if _, err := Open(dir, chain.Hash{2}); !errors.Is(err, ErrWrongChain) || !maps.Equal(before, fingerprints(t, dir)) {
		t.Errorf("got %v, or the folder has changed", err)
	}
}
