package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// flipBitIn changes the middle of a file, and not its time.
func flipBitIn(t *testing.T, name string) {
	t.Helper()
	info, err := os.Stat(name)
	check(t, err)
	data, err := os.ReadFile(name)
	check(t, err)
	data[len(data)/2] ^= 1
	check(t, errors.Join(os.WriteFile(name, data, 0o644), os.Chtimes(name, info.ModTime(), info.ModTime())))
}

func removeFile(t *testing.T, name string) { check(t, os.Remove(name)) }

func latestOfDatabase(t *testing.T, dir, pattern string) string {
	names, err := filepath.Glob(filepath.Join(dir, rowsName, pattern))
	check(t, err)
	return names[len(names)-1]
}

func TestADatabaseThatIsDamagedOnTheDiskIsNotSaved(t *testing.T) {
	for name, c := range map[string]struct {
		files  string
		damage func(*testing.T, string)
	}{
		"manifest":     {"MANIFEST-*", flipBitIn},
		"log":          {"*.log", flipBitIn},
		"table":        {"*.sst", flipBitIn},
		"lost log":     {"*.log", removeFile},
		"lost table":   {"*.sst", removeFile},
		"lost pointer": {"marker.manifest.*", removeFile},
	} {
		t.Run(name, func(t *testing.T) {
			archiveTest(t, func(t *testing.T, a *archive) {
				a.grow(20)
				check(t, a.offload())
				check(t, a.Close())
				s, err := open(a.dir, a.id, vfs.Default, usualSizes) // With these sizes nothing rewrites a damaged file.
				check(t, err)
				defer s.Close()
				s.UseBucket(a.bucket, a.id)
				a.Store, a.Offloader = s, s.Offloader(keptLocally)
				a.grow(100)
				check(t, s.database.db.Flush())
				a.grow(5)
				check(t, a.Sync())
				c.damage(t, latestOfDatabase(t, a.dir, c.files))
				saved := uint64(20)
				if err := a.Save(t.Context(), a.last); c.files == "*.log" { // The running database can replace that.
					check(t, err)
					saved = a.last
				} else if !errors.Is(err, ErrCorrupt) || !errors.Is(a.Sync(), ErrCorrupt) {
					t.Errorf("the save ended with %v, and the store with %v", err, a.Err())
				}
				check(t, CheckRefill(t.Context(), a.id, a.bucket))
				a.restored().expectUpTo(saved)
			})
		})
	}
}

func TestATableThatIsStillBeingWrittenIsNoDamage(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		a.grow(20)
		check(t, os.WriteFile(filepath.Join(a.dir, rowsName, "999999.sst"), []byte("its first block"), 0o644))
		check(t, a.offload())
		a.restored().expectUpTo(20)
	})
}
