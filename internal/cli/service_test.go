package cli

import (
	"errors"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"

	"kestrel/internal/node/heap"
)

// A stalledWriter takes nothing until it is closed.
type stalledWriter chan struct{}

func (w stalledWriter) Write([]byte) (int, error) {
	<-w
	return 0, io.ErrClosedPipe
}

func TestAServiceLogsAndExitsThoughNobodyReads(t *testing.T) {
	synctest.Test(t, func(*testing.T) { // A wait for the reader would be a deadlock.
		stalled := make(stalledWriter)
		defer close(stalled)
		log, queue := openLog(stalled, "text", slog.LevelInfo)
		log.Info("taking over as proposer")
		queue.Flush()
		Program{}.report(stalled, serviceError{errors.New("the disk failed")})
	})
}

func TestOnlyALastingLackOfMemoryIsAMistakeInTheSettings(t *testing.T) {
	for _, c := range []struct {
		total, free, reserved uint64
		mistake               bool
	}{{4096, 4096, 256, false}, {4096, 200, 0, false}, {200, 200, 0, true}} {
		f := memoryFlags{ReserveMemory: 256}
		size, err := f.reserveWithin(c.total*heap.MiB, func() (uint64, bool) { return c.free * heap.MiB, true })
		if exit, _ := errors.AsType[exitError](err); size != c.reserved*heap.MiB || (exit.code == exitSettings) != c.mistake {
			t.Errorf("%+v: reserved %d bytes, with %v", c, size, err)
		}
	}
}
