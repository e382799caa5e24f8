package store

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestABadBlockOfAFolderThatWasSetAsideHidesNoOlderRow(t *testing.T) {
	dir := t.TempDir()
	for run := range uint64(3) { // Opening again writes a table.
		s := mustOpen(t, dir, vfs.Default)
		s.Put(Progress, 0, []byte("so that each table's range has all headers"))
		s.Put(Headers, run, []byte("header"))
		s.Put(Transfers, run, make([]byte, 1<<20)) // Small tables would be merged.
		s.Commit()
		check(t, s.Close())
	}
	tables, _ := filepath.Glob(filepath.Join(dir, rowsName, "*.sst"))
	data, err := os.ReadFile(tables[len(tables)-1])
	check(t, err)
	data[0] ^= 1
	check(t, os.WriteFile(tables[len(tables)-1], data, 0o644))
	aside, err := SetAside(dir)
	check(t, err)
	before, s := fingerprints(t, aside), mustOpen(t, dir, vfs.Default)
	var found []string
	check(t, s.VisitSetAside(func(other *Store) bool {
		for n := range uint64(3) {
			row, err := other.Get(Headers, n)
			check(t, err)
			found = append(found, string(row))
		}
		return true
	}))
	check(t, s.Close())
	if !slices.Equal(found, []string{"header", "", "header"}) || !maps.Equal(before, fingerprints(t, aside)) {
		t.Errorf("its %d tables gave %q, or the folder has changed", len(tables), found)
	}
}
