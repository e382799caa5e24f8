package store

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/buckettest"
	"kestrel/internal/state/bucket"
)

func (a *archive) scrub() {
	for scrub, more := a.Scrub(), true; more; {
		_, more = scrub.Step()
	}
}

func (a *archive) restarted() *archive {
	check(a.t, a.Close())
	return a.on(a.dir)
}

func (a *archive) garbleVolumes() {
	for _, name := range a.bucket.Names(volumesFolder) {
		a.bucket.Change(name, func(data []byte) []byte { return make([]byte, len(data)) })
	}
}

// expectAllDamageListed requires a scrub to find every row that a read would find damaged.
func (a *archive) expectAllDamageListed() {
	a.t.Helper()
	a.scrub()
	if listed, lost := len(a.Damaged()), len(a.failures(a.last, a.Get)); listed != lost || lost == 0 {
		a.t.Errorf("%d rows of %d are listed", listed, lost)
	}
}

func TestOneAuditFindsAllThatTheBucketHasLostOrCut(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		a.grow(100)
		check(t, a.offload())
		for i, name := range a.bucket.Names(volumesFolder) {
			if a.bucket.Change(name, func(data []byte) []byte { return data[:len(data)/2] }); i%2 == 0 {
				a.bucket.Lose(name)
			}
		}
		if a.Audit(t.Context()) == nil {
			t.Error("the audit passes")
		}
		a.expectAllDamageListed()
	})
}

func TestALongHistoryIsListedInPartsThatLeaveNothingOut(t *testing.T) {
	for volumes, want := range map[uint64]int{listedAtOnce: 1, listedAtOnce + 1: 16, 100 * listedAtOnce: 256} {
		prefixes := map[string]bool{}
		for turn := range uint64(want) {
			prefixes[listedPrefix(volumes, 1000+turn)] = true
		}
		for first := range 256 {
			if name := fmt.Sprintf("%02x", first); !prefixes[""] && !prefixes[name[:1]] && !prefixes[name] || len(prefixes) != want {
				t.Fatalf("of %d volumes, %d listings leave out %s", volumes, len(prefixes), name)
			}
		}
	}
}

func TestWhatAuditsHaveFoundOutlastsARestart(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		a.grow(100)
		check(t, a.offload())
		a.garbleVolumes()
		for range a.bucket.Names(volumesFolder) {
			_ = a.Audit(t.Context())
		}
		a.restarted().expectAllDamageListed()
	})
}

func TestAFolderWritesNothingToABucketThatIsNotItsOwn(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		a.grow(100)
		check(t, a.offload())
		own := a.bucket
		a.bucket = new(buckettest.Fake)
		a = a.restarted()
		_, unnamed := a.BucketName(t.Context(), 1)
		if a.grow(100); a.offload() == nil || unnamed == nil || len(a.bucket.Names("")) > 0 {
			t.Errorf("it has written %d objects", len(a.bucket.Names("")))
		}
		a.bucket = own
		a = a.restarted()
		check(t, a.offload())
		a.restored().expectUpTo(200)
	})
}

func TestARefillTakesTheLatestSaveAlsoFromACopyOfTheBucket(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		a.grow(10)
		check(t, a.offload())
		earlier := a.bucket.Names(catalogsFolder)[0]
		time.Sleep(time.Minute)
		check(t, a.Write([]Change{{Key: Key{Table: End}, Value: []byte("the end")}}))
		check(t, a.offload())
		time.Sleep(time.Minute)
		var text []byte
		a.bucket.Change(earlier, func(data []byte) []byte { text = data; return data })
		check(t, a.bucket.Put(t.Context(), earlier, io.NewSectionReader(bytes.NewReader(text), 0, int64(len(text))))) // It is copied last.
		if !a.restored().Has(End, 0) {
			t.Error("the refilled folder does not know that its chain has ended")
		}
	})
}

// A watchedBucket calls a function before each write.
type watchedBucket struct {
	bucket.Bucket
	beforePut func()
}

func (w watchedBucket) Put(ctx context.Context, name string, content *io.SectionReader) error {
	w.beforePut()
	return w.Bucket.Put(ctx, name, content)
}

func TestASaveKeepsItsSegmentsWithoutHoldingThemOpen(t *testing.T) {
	archiveTest(t, func(t *testing.T, a *archive) {
		const segments = 50
		for i := range byte(segments) {
			check(t, a.WriteSegment(chain.Hash{i}, []byte{i}))
		}
		a.Store.remote.bucket = watchedBucket{a.bucket, sync.OnceFunc(func() {
			files, _ := filepath.Glob("/proc/self/fd/*")
			open := slices.DeleteFunc(files, func(file string) bool {
				target, _ := os.Readlink(file)
				return !strings.HasPrefix(target, filepath.Join(a.dir, checkpointsName, segmentsName))
			})
			if err := a.KeepSegments(nil); err != nil || len(open) > transfersAtOnce {
				t.Errorf("%d segments are open, and deleting them gave %v", len(open), err)
			}
		})}
		check(t, a.offload())
		restored := a.restored()
		check(t, a.KeepSegments(nil))
		for i := range byte(segments) {
			saved, _ := restored.ReadSegment(chain.Hash{i}, 0, 1)
			if left, _ := a.ReadSegment(chain.Hash{i}, 0, 1); !bytes.Equal(saved, []byte{i}) || left != nil {
				t.Fatalf("segment %d was saved as %v, and %v is left of it", i, saved, left)
			}
		}
	})
}
