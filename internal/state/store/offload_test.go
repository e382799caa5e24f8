package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrel/chain"
	"kestrel/internal/lab/buckettest"
)

const keptLocally = 16 << 10

// An archive is a store whose partial blocks, from 1 to last, follow from its chain's id.
type archive struct {
	*Store
	*Offloader
	t      *testing.T
	bucket *buckettest.Fake
	id     chain.Hash
	dir    string
	last   uint64
}

func archiveTest(t *testing.T, test func(*testing.T, *archive)) {
	synctest.Test(t, func(t *testing.T) { test(t, newArchive(t, new(buckettest.Fake), chain.Hash{1})) })
}

func newArchive(t *testing.T, b *buckettest.Fake, id chain.Hash) *archive {
	a := archive{t: t, bucket: b, id: id}.on(t.TempDir())
	check(t, a.Write(a.RaiseFormat(id, chain.LatestProtocol)))
	return a
}

func (a archive) on(dir string) *archive {
	s, err := open(dir, a.id, vfs.Default, tinySizes)
	check(a.t, err)
	a.t.Cleanup(func() { check(a.t, s.Close()) })
	if a.Store, a.dir = s, dir; a.bucket != nil {
		s.UseBucket(a.bucket, a.id)
		a.Offloader = s.Offloader(keptLocally)
	}
	check(a.t, s.Tolerate(func(error) {}))
	_, a.last, _ = s.Bounds(Headers)
	return &a
}

func (a archive) restored() *archive {
	a.t.Helper()
	dir := a.t.TempDir()
	if restored, err := Restore(a.t.Context(), dir, a.id, a.bucket, nil); !restored.Restored || err != nil {
		a.t.Fatalf("nothing was restored: %v", err)
	}
	return a.on(dir)
}

func (a archive) value(t Table, n uint64) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%d %d %d;", a.id[0], t, n), 40)
}

func (a *archive) grow(partials int) {
	for range partials {
		a.last++
		for _, table := range scriptTables {
			a.Put(table, a.last, a.value(table, a.last))
		}
		if a.last%5 == 0 {
			a.Commit()
			synctest.Wait()
		}
	}
	a.Commit()
	synctest.Wait()
}

func (a *archive) offload() (err error) {
	for more := true; more && err == nil; {
		more, err = a.Move(a.t.Context())
	}
	if err = errors.Join(err, a.Save(a.t.Context(), a.last)); err != nil {
		return err
	}
	return a.Tidy(a.t.Context())
}

// failures reads each row up to a partial block, requires every answer to be right, and returns the errors.
func (a *archive) failures(last uint64, read func(Table, uint64) ([]byte, error)) (all []error) {
	a.t.Helper()
	for n := uint64(1); n <= last; n++ {
		for _, table := range scriptTables {
			if row, err := read(table, n); err != nil {
				all = append(all, err)
			} else if !bytes.Equal(row, a.value(table, n)) {
				a.t.Fatalf("row %d of table %d is %q", n, table, row)
			}
		}
	}
	return all
}

func (a *archive) expectUpTo(last uint64) {
	a.t.Helper()
	check(a.t, cmp.Or(a.failures(last, a.Get)...))
}

func (a *archive) localVolumes() []string {
	names, err := filepath.Glob(filepath.Join(a.dir, volumesName, "*"))
	check(a.t, err)
	return names
}

func TestHistoryLeavesTheDiskAndIsStillServed(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		a.grow(300)
		check(t, a.offload())
		if left := len(a.localVolumes()); left > 6 || a.Usage().Local > keptLocally || a.Usage().Waiting != 0 {
			t.Errorf("%d volumes are left, with %+v", left, a.Usage())
		}
		check(t, a.Close())
		a = a.on(a.dir)
		a.expectUpTo(300)
		var browsed []byte
		a.Browse(Receipts, 2, func(row *io.SectionReader) { browsed, _ = io.ReadAll(row) })
		if !bytes.Equal(browsed, a.value(Receipts, 2)) {
			t.Errorf("browsing gave %q", browsed)
		}
	})
}

func TestOnlyWhatARestoredFolderHasIsVouchedFor(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		check(t, a.WriteCheckpoint(7, Bytes([]byte("ledger"))))
		for _, more := range []int{1, 100, 12} {
			before := a.last
			a.grow(more)
			for _, table := range scriptTables {
				if _, err := a.Reread(table, before+1); !errors.Is(err, ErrUnavailable) {
					t.Errorf("a row that only the disk has gave %v", err)
				}
			}
			check(t, a.offload())
			check(t, errors.Join(a.failures(a.last, a.Reread)...))
			last := a.last
			a = a.restored()
			a.expectUpTo(last)
		}
		if ledger, err := a.ReadCheckpoint(7, 0, 100); string(ledger) != "ledger" {
			t.Errorf("the checkpoint is %q, %v", ledger, err)
		}
	})
}

func TestNothingLeavesTheDiskOrIsVouchedForWhileTheBucketFails(t *testing.T) {
	for _, fault := range buckettest.Faults {
		if fault == buckettest.IgnoresRanges {
			continue // It stores all that it is given.
		}
		t.Run(string(fault), func(t *testing.T) {
			archiveTest(t, func(t *testing.T, a *archive) {
				a.grow(60)
				before := len(a.localVolumes())
				if a.bucket.Fail(fault); a.offload() == nil {
					t.Error("the fault was not noticed")
				}
				if left := len(a.localVolumes()); left < before && fault != buckettest.ListsNothing {
					t.Errorf("%d of %d volumes are left", left, before)
				}
				if refused := len(a.failures(60, a.Reread)); refused != 60*len(scriptTables) {
					t.Errorf("only %d rows were not vouched for", refused)
				}
				a.expectUpTo(60)
				a.bucket.Fail("")
				check(t, a.offload())
				a.restored().expectUpTo(60)
			})
		})
	}
}

func TestAFailingBucketGivesNoWrongRowAndLosesNone(t *testing.T) {
	for i, fault := range buckettest.Faults {
		t.Run(string(fault), func(t *testing.T) {
			archiveTest(t, func(t *testing.T, a *archive) {
				a.grow(60)
				check(t, a.offload())
				a.bucket.Fail(fault)
				for _, err := range a.failures(60, a.Get) {
					if silent := i < 3; errors.Is(err, ErrUnavailable) != silent || errors.Is(err, ErrUnreadable) == silent {
						t.Fatalf("a read gave %v", err)
					}
				}
				if a.IsGone(Receipts, 1) {
					t.Error("a row was given up")
				}
				dir := t.TempDir()
				if restored, err := Restore(t.Context(), dir, a.id, a.bucket, nil); errors.Is(err, ErrCorrupt) || holdsData(vfs.Default, dir) != restored.Restored {
					t.Errorf("restoring gave %v, %v", restored, err)
				}
				a.bucket.Age(2 * tidyAfter)
				_ = a.offload() // It must do no harm, whatever it returns.
				a.bucket.Fail("")
				a.expectUpTo(60)
				a.restored().expectUpTo(60)
				if len(a.Damaged()) > 0 {
					t.Errorf("%v still count as damaged", a.Damaged())
				}
			})
		})
	}
}

func TestAHungBucketHoldsUpNeitherTheWriterNorMostReaders(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		a.grow(60)
		check(t, a.offload())
		a.grow(30)
		a.bucket.Fail(buckettest.Hangs)
		readOld := func(table Table) func() error { return func() error { _, err := a.Get(table, 1); return err } }
		_ = readOld(Wholes)()
		moving, probing := started(a.offload), started(readOld(Wholes))
		synctest.Wait()
		began := time.Now()
		a.grow(30)
		check(t, a.Sync())
		_, recent := a.Get(Receipts, 100)
		check(t, errors.Join(recent, readOld(Headers)()))
		if err := readOld(Receipts)(); !errors.Is(err, ErrUnavailable) || time.Since(began) > 0 {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
		if <-moving == nil || <-probing == nil {
			t.Error("a call got an answer")
		}
	})
}

func TestWhatTheBucketLosesIsWrittenAgainBeforeItLeavesTheDisk(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		a.keep = 1 << 30
		a.grow(60)
		for _, keep := range []int64{a.keep, keptLocally} {
			check(t, a.offload())
			a.bucket.Lose(a.bucket.Names("")...)
			if a.keep = keep; keep != keptLocally && len(a.failures(60, a.Reread)) == 0 {
				t.Error("an empty bucket was vouched for")
			}
			check(t, a.offload())
			a.restored().expectUpTo(60)
		}
	})
}

func TestAnAuditLeadsTheScrubToWhatTheBucketHasLost(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		a.keep = 0
		a.grow(60)
		check(t, a.offload())
		scrub := func() {
			for scrub, more := a.Scrub(), true; more; time.Sleep(time.Second) {
				_, more = scrub.Step()
			}
		}
		before := a.bucket.Reads()
		if scrub(); a.bucket.Reads() > before {
			t.Error("every scrub reads the whole bucket")
		}
		check(t, a.Audit(t.Context()))
		if a.bucket.Lose(a.bucket.Names(volumesFolder)...); a.Audit(t.Context()) == nil {
			t.Error("the audit has found nothing")
		}
		if scrub(); len(a.Damaged()) == 0 {
			t.Error("no row would be fetched again")
		}
	})
}

func TestArchivesAndChainsShareABucketWithoutHarm(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		other, twin := newArchive(t, a.bucket, chain.Hash{2}), newArchive(t, a.bucket, a.id)
		other.grow(50)
		a.grow(30)
		check(t, errors.Join(other.offload(), a.offload()))
		backup := filepath.Join(t.TempDir(), "backup")
		_, err := Backup{From: a.dir, To: backup}.Run(t.Context())
		check(t, err)
		a.grow(70)
		check(t, a.offload())

		outdated := a.on(backup)
		var counts []int
		for range 6 {
			a.bucket.Age(2 * tidyAfter)
			twin.grow(5)
			outdated.grow(5)
			check(t, errors.Join(twin.offload(), outdated.offload()))
			counts = append(counts, len(a.bucket.Names(filesFolder))+len(a.bucket.Names(catalogsFolder)))
		}
		if counts[5] > counts[2] {
			t.Errorf("outdated objects pile up: %v", counts)
		}
		a.restored().expectUpTo(100)
		other.restored().expectUpTo(50)
		twin.expectUpTo(30)
		outdated.expectUpTo(60)
		if restored, err := Restore(t.Context(), t.TempDir(), chain.Hash{3}, a.bucket, nil); restored.Restored || err != nil {
			t.Errorf("a third chain got %v, %v", restored, err)
		}
	})
}

func TestADatabaseThatWasSavedDamagedGivesWayToTheOneBefore(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		a.grow(60)
		check(t, errors.Join(a.offload(), a.Close()))
		a = a.on(a.dir) // which writes a table
		synctest.Wait()
		files, err := a.saveFiles(t.Context(), 0)
		check(t, err)
		for i := range files {
			if filepath.Ext(files[i].Path) == ".sst" {
				files[i].Size, files[i].SHA256 = files[len(files)-1].Size, files[len(files)-1].SHA256
			}
		}
		check(t, a.publish(t.Context(), &catalog{Blocks: 61, Files: files}))
		a.restored().expectUpTo(60)
	})
}

func TestAFolderThatGetsABucketLateKeepsItsHeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := archive{t: t, id: chain.Hash{1}}.on(t.TempDir())
		a.grow(60)
		check(t, a.Close())
		a.bucket = new(buckettest.Fake)
		if a = a.on(a.dir); a.Offloads() || len(a.failures(60, a.Reread)) > 0 {
			t.Error("a folder that the previous release may open is not kept on the disk")
		}
		check(t, errors.Join(a.Write(a.RaiseFormat(a.id, 3)), a.offload()))
		a.bucket.Fail(buckettest.Down)
		if header, err := a.Get(Headers, 1); !bytes.Equal(header, a.value(Headers, 1)) || !a.NeedsBucket() {
			t.Errorf("got %q, %v", header, err)
		}
		a.bucket.Fail("")
		a.restored().expectUpTo(60)
	})
}

func TestReadingInOrderHidesTheBucketsDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks, row = 64, chunkSize / 4
		fake, data := new(buckettest.Fake), make([]byte, chunks*chunkSize)
		for i := range chunks * 4 {
			data[i*row] = byte(i)
		}
		content, all := io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), newObjects(fake, chain.Hash{})
		o := object{size: content.Size()}
		check(t, fake.Put(t.Context(), all.root+o.name(), content))
		fake.Delay(time.Second)
		for _, backwards := range []bool{false, true} {
			reader, began, before, got := chunkReader{newChunkCache(all), o, false}, time.Now(), fake.Reads(), make([]byte, row)
			for i := range chunks * 4 {
				if backwards {
					i = chunks*4 - 1 - i
				}
				if _, err := reader.ReadAt(got, int64(i*row)); err != nil || got[0] != byte(i) {
					t.Fatalf("row %d begins with %d, %v", i, got[0], err)
				}
			}
			if took, reads := time.Since(began), fake.Reads()-before; took > chunks*time.Second/8 || reads != chunks {
				t.Errorf("backwards = %v: %d reads took %v", backwards, reads, took)
			}
		}
	})
}

func FuzzCatalog(f *testing.F) {
	for _, name := range []string{"rows/1.sst", "checkpoints/segments/a", "../rows/1", "rows/..", "/rows/1", "lock"} {
		f.Add(fmt.Appendf(nil, `{"format": 10, "files": [{"path": %q, "size": 1}]}`, name))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		c, err := parseCatalog(text)
		if err != nil {
			return
		}
		for _, file := range c.Files {
			if folder := filepath.Dir(filepath.Dir(filepath.Join("/data", file.Path))); folder != "/data" && folder != "/data/checkpoints" {
				t.Errorf("%q would be written", file.Path)
			}
		}
	})
}
