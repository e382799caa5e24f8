package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/buckettest"
)

// spoil flips a bit of a row in its volume.
func (a *archive) spoil(table Table, n uint64) {
	a.t.Helper()
	row, err := a.database.Get(Key{Table: table, N: n})
	check(a.t, err)
	p, err := chain.Decode[pointer](row)
	check(a.t, err)
	name := filepath.Join(a.dir, volumesName, volumeName(seriesOf[table], p.volume))
	data, err := os.ReadFile(name)
	check(a.t, err)
	data[p.offset] ^= 1
	check(a.t, os.WriteFile(name, data, 0o644))
}

// closeVolumesAt sets the size at which they are closed.
func (a *archive) closeVolumesAt(size int64) {
	m := a.Store.volumes
	m.volumesMu.Lock()
	defer m.volumesMu.Unlock()
	m.sizes.leastVolume, m.sizes.largestVolume = size, size
}

func TestDamageOnTheDiskNeverReplacesASavedCopy(t *testing.T) {
	for _, since := range []string{"running", "restarted", "refilled"} {
		for _, closes := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, closes=%v", since, closes), func(t *testing.T) {
				archiveTest(t, func(t *testing.T, a *archive) {
					a.closeVolumesAt(1 << 30)
					a.grow(30)
					check(t, a.offload())
					switch since {
					case "restarted":
						check(t, a.Close())
						a = a.on(a.dir)
					case "refilled":
						a = a.restored()
					}
					a.spoil(Receipts, 3)
					a.bucket.Fail(buckettest.Down)
					if _, err := a.Get(Receipts, 3); !errors.Is(err, ErrUnavailable) {
						t.Errorf("a row that is out of reach gave %v", err)
					}
					a.bucket.Fail("")
					a.expectUpTo(30)
					if a.closeVolumesAt(1 << 30); closes {
						a.closeVolumesAt(keptLocally / 4)
					}
					for range 4 {
						a.bucket.Age(2 * tidyAfter)
						a.grow(10)
						check(t, a.offload())
					}
					check(t, errors.Join(a.failures(70, a.Reread)...))
					a.restored().expectUpTo(70)
				})
			})
		}
	}
}
