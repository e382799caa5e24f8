package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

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

func TestAVolumeWhoseLostRowsWereFetchedAgainStopsNoSave(t *testing.T) {
	for _, lose := range []func(string) error{os.Remove, func(name string) error { return os.Truncate(name, 100) }} {
		archiveTest(t, func(t *testing.T, a *archive) {
			a.grow(60)
			check(t, lose(a.localVolumes()[0]))
			a.failures(60, a.Get)
			a.fetchDamaged()
			check(t, a.offload())
			a.restored().expectUpTo(60)
		})
	}
}

// fetchDamaged writes the listed rows again, as from another node.
func (a *archive) fetchDamaged() {
	for _, key := range a.Damaged() {
		check(a.t, a.Write([]Change{{Key: key, Value: a.value(key.Table, key.N)}}))
	}
	check(a.t, a.Sync())
}

func TestTheRowsOfALostObjectAreListedAtOnceAndSoonGivenUp(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		a.keep = 0
		a.grow(60)
		check(t, a.offload())
		a.bucket.Lose(a.bucket.Names(volumesFolder)...)
		a.failures(1, a.Get)
		scrub := a.Scrub()
		for range 10 {
			scrub.Step()
		}
		if !a.IsDamaged(Receipts, 2) || !a.IsDamaged(Wholes, 2) {
			t.Errorf("the scrub waits for a store that has answered, and lists only %v", a.Damaged())
		}
		if time.Sleep(10 * time.Second); !a.IsGone(Receipts, 1) {
			t.Error("a row that no other node has would count as missing for good")
		}
		a.failures(60, a.Get)
		a.fetchDamaged()
		check(t, a.Audit(t.Context()))
	})
}

func TestReadersWaitOnlyBrieflyForAHungBucket(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		a.grow(200)
		check(t, a.offload())
		a.bucket.Fail(buckettest.Hangs)
		var waited time.Duration
		for n := range uint64(60) {
			began := time.Now()
			if _, err := a.Get(Receipts, n+1); !errors.Is(err, ErrUnavailable) {
				t.Fatalf("got %v", err)
			}
			waited += time.Since(began)
			time.Sleep(time.Second)
		}
		if waited > 6*time.Second {
			t.Errorf("they waited for %v", waited)
		}
		a.bucket.Fail("")
		a.bucket.Delay(fetchPatience / 2)
		for range 1 + len(scriptTables) { // Whoever asks a slow store again gets the answer.
			a.failures(1, a.Get)
			time.Sleep(fetchPatience/2 + time.Second)
		}
		a.expectUpTo(1)
	})
}

type badFirstSector struct{ io.ReaderAt }

func (b badFirstSector) ReadAt(p []byte, offset int64) (int, error) {
	if offset < sectorSize {
		return 0, syscall.EIO
	}
	return b.ReaderAt.ReadAt(p, offset)
}

func TestABadSectorStopsABackupOnlyUntilItsRowsAreFetchedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := archive{t: t, id: chain.Hash{1}}.on(t.TempDir())
		a.closeVolumesAt(1 << 30)
		a.grow(60)
		backUp := func() (dir string, err error) {
			check(t, a.Sync())
			synctest.Wait()
			files, err := captureFolder(t.Context(), a.dir, nil)
			check(t, err)
			defer files.close()
			spoilt, dir := slices.Clone(files), t.TempDir()
			bodies := &spoilt[slices.IndexFunc(files, func(f capturedFile) bool { return strings.Contains(f.path, "bodies") })]
			bodies.content = badFirstSector{bodies.content}
			_, err = Backup{}.copyFiles(t.Context(), spoilt, dir)
			return dir, err
		}
		if _, err := backUp(); !errors.Is(err, syscall.EIO) {
			t.Errorf("a backup that lacks rows gave %v", err)
		}
		for n := uint64(1); n <= 20; n++ {
			a.Put(Wholes, n, a.value(Wholes, n))
		}
		a.Commit()
		dir, err := backUp()
		check(t, err)
		a.on(dir).expectUpTo(60)
	})
}

func TestOneRoundOfAuditsFindsAnyLostVolume(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		a.grow(100)
		check(t, a.offload())
		volumes, found := a.bucket.Names(volumesFolder), map[string]bool{}
		a.bucket.Lose(volumes...)
		for range volumes {
			found[fmt.Sprint(a.Audit(t.Context()))] = true
		}
		if len(found) < len(volumes) {
			t.Errorf("%d of %d were found", len(found), len(volumes))
		}
	})
}
