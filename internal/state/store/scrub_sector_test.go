package store

import (
	"crypto/rand"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAScrubDoesNotStopTheNodeForABadSectorInTheDatabase(t *testing.T) {
	var bad atomic.Bool
	s := mustOpen(t, t.TempDir(), errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if bad.Load() && op.Kind == errorfs.OpFileReadAt && op.Offset == 0 && strings.HasSuffix(op.Path, ".sst") {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	})))
	defer s.Close()
	check(t, s.Write([]Change{{Key: Key{Table: Blocks, N: 1}, Value: []byte("a row")}}))
	check(t, s.database.db.Flush())
	bad.Store(true)
	scrub := s.Scrub()
	if _, more := scrub.Step(); !more || !scrub.Failing() || scrub.Skipped() != nil || s.Err() != nil {
		t.Fatalf("it does not wait for the error to pass: %v", s.Err())
	}
	scrub.stuckSince = time.Now().Add(-scrubPatience)
	for more := true; more && s.Err() == nil; _, more = scrub.Step() {
	}
	if scrub.Skipped() == nil || s.Err() != nil {
		t.Errorf("it has skipped rows for %v, and the store has failed with %v", scrub.Skipped(), s.Err())
	}
}

func TestAScrubReportsABadSectorBehindATableThatGrows(t *testing.T) {
	var bad atomic.Bool
	s := mustOpen(t, t.TempDir(), errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		// The block of the last row begins in this range, and the index after it.
		if op.Kind == errorfs.OpFileReadAt && bad.Load() && strings.HasSuffix(op.Path, ".sst") && op.Offset >= 1<<18 && op.Offset < 1<<19 {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	})))
	defer s.Close()
	const table = Table(200)
	put := func(table Table, from, to uint64, size int) {
		for n := from; n < to; n++ {
			value := make([]byte, size)
			rand.Read(value)
			check(t, s.database.db.Set(Key{Table: table, N: n}.encode(), value, pebble.NoSync))
		}
	}
	put(table, 0, 1, 1)
	put(table+1, 0, 1, 1<<18)
	put(table+1, 1, 2, 1<<19)
	check(t, s.database.db.Flush())
	bad.Store(true)
	scrub := s.Scrub()
	for n := uint64(1); n < 2*scrubRows; n += scrubRows / 4 {
		put(table, n, n+scrubRows/4, 1)
		if scrub.Step(); !scrub.Failing() {
			t.Fatalf("%d new rows hide the error, so its patience begins anew", n)
		}
	}
	scrub.stuckSince = time.Now().Add(-scrubPatience)
	if scrub.Step(); scrub.Skipped() == nil {
		t.Error("it does not report the error")
	}
}
