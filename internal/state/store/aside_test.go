package store

import (
	"bytes"
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrel/chain"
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

func TestAFolderThatWasSetAsideIsReadWithoutASoundDatabase(t *testing.T) {
	const perRun, rowSize = 400, 1 << 10
	for name, c := range map[string]struct {
		files    string
		damage   func(*testing.T, string)
		mostLost int
	}{
		"manifest":      {"MANIFEST-*", flipBitIn, 0},
		"lost manifest": {"MANIFEST-*", removeFile, 0},
		"log":           {"*.log", flipBitIn, 32<<10/rowSize + 2},
		"lost table":    {"*.sst", removeFile, perRun},
	} {
		t.Run(name, func(t *testing.T) {
			dir, value := t.TempDir(), func(n uint64) []byte { return bytes.Repeat([]byte{byte(n)}, rowSize) }
			for run := range uint64(3) {
				s, err := Open(dir, chain.Hash{1})
				check(t, err)
				for n := run * perRun; n < (run+1)*perRun; n++ {
					check(t, s.Write([]Change{{Key: Key{Table: Headers, N: n}, Value: value(n)}, {Key: Key{Table: Progress}, Value: []byte{byte(run)}}}))
					if run == 2 { // Otherwise the whole log may be one batch.
						check(t, s.Sync())
					}
				}
				check(t, s.Close())
			}
			c.damage(t, latestOfDatabase(t, dir, c.files))
			aside, err := SetAside(dir)
			check(t, err)
			before, s := fingerprints(t, aside), mustOpen(t, dir, vfs.Default)
			lost, progress := 3*perRun, []byte(nil)
			check(t, s.VisitSetAside(func(other *Store) bool {
				for n := range uint64(3 * perRun) {
					if row, _ := other.Get(Headers, n); bytes.Equal(row, value(n)) {
						lost--
					}
				}
				progress, err = other.Get(Progress, 0)
				return true
			}))
			check(t, cmp.Or(err, s.Close()))
			if lost > c.mostLost || !bytes.Equal(progress, []byte{2}) || !maps.Equal(before, fingerprints(t, aside)) {
				t.Errorf("%d rows are lost, the progress is %v, or the folder has changed", lost, progress)
			}
		})
	}
}

func TestARowThatWasReadBackOutlivesTheLog(t *testing.T) {
	dir := t.TempDir()
	s := mustOpen(t, dir, vfs.Default)
	for i, n := range []uint64{1, 3, 2} { // The last fills a gap.
		time.Sleep(time.Duration(min(i, 1)) * time.Second)
		check(t, s.Write([]Change{{Key: Key{Table: Headers, N: n}, Value: []byte("header")}}))
		_, err := s.Reread(Headers, n)
		check(t, cmp.Or(err, s.Sync()))
	}
	check(t, s.Close())
	logs, _ := filepath.Glob(filepath.Join(dir, rowsName, "*.log"))
	for _, log := range logs {
		removeFile(t, log)
	}
	_, err := SetAside(dir)
	check(t, err)
	var row []byte
	s = mustOpen(t, dir, vfs.Default)
	check(t, s.VisitSetAside(func(other *Store) bool { row, err = other.Get(Headers, 2); return true }))
	if check(t, cmp.Or(err, s.Close())); string(row) != "header" {
		t.Errorf("the row is %q", row)
	}
}
