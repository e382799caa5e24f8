package store

import (
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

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
