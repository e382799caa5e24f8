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
		f := memoryFlags{ReserveMemory: new(uint32(256))}
		size, err := f.reserveWithin(0, c.total*heap.MiB, func() (uint64, bool) { return c.free * heap.MiB, true })
		if exit, _ := errors.AsType[exitError](err); size != c.reserved*heap.MiB || (exit.code == exitSettings) != c.mistake {
			t.Errorf("%+v: reserved %d bytes, with %v", c, size, err)
		}
	}
}

func TestANodeThatOthersCanReachReservesMemoryUnasked(t *testing.T) {
	for name, c := range map[string]struct {
		set        *uint32
		gogc       string
		cores      int
		exposed    bool
		free, want uint64
	}{
		"by its cores":       {nil, "", 4, true, 64_000, 3200},
		"for eight at most":  {nil, "", 64, true, 64_000, 6400},
		"a third at most":    {nil, "", 8, true, 3000, 1000},
		"not in a trial":     {nil, "", 8, false, 64_000, 0},
		"not beside GOGC":    {nil, "50", 8, true, 64_000, 0},
		"not if set to zero": {new(uint32(0)), "", 8, true, 64_000, 0},
	} {
		t.Setenv("GOGC", c.gogc)
		f := memoryFlags{ReserveMemory: c.set}
		size, err := f.reserveWithin(usualReserve(validatorReserve, c.cores, c.exposed), 64_000*heap.MiB, func() (uint64, bool) { return c.free * heap.MiB, true })
		if size != c.want*heap.MiB || err != nil {
			t.Errorf("%s: reserved %d MiB, with %v", name, size/heap.MiB, err)
		}
	}
}
