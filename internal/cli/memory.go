package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime"

	"kestrel/internal/node/heap"
)

// The default reserve is enough for about 50,000 payments a second on each core: journal/memory-for-a-rush.md.
const (
	validatorReserve, readerReserve = 800 * heap.MiB, 500 * heap.MiB
	mostCoresReserved               = 8
)

type memoryFlags struct {
	// ReserveMemory spares the first 15 s of a rush their page faults: at 100,000 payments a second, the median wait then is 215 ms and not 363.
	ReserveMemory *uint32 `placeholder:"MIB" help:"Take so much memory at the start and keep it, so that a sudden load finds it ready. 0 lets it grow with the load (default: by the cores, up to a third of what is available; 0 on the loopback, or with GOGC)."`
	// short says that the host had too little available for that.
	short bool
	// take is nil without a reserve.
	take func() <-chan struct{}
}

// usualReserve returns the most that a node takes unasked. One that only its own host can reach is probably one of a trial's many.
func usualReserve(perCore uint64, cores int, exposed bool) uint64 {
	if !exposed || os.Getenv("GOGC") != "" {
		return 0
	}
	return perCore * uint64(min(cores, mostCoresReserved))
}

// manageHeap must come before the ledger is loaded, and takeReserve after it. Without a reserve, a small heap may gather so many percent of garbage.
func (f *memoryFlags) manageHeap(ctx context.Context, perCore uint64, exposed bool, percent int) error {
	size, err := f.reserveWithin(usualReserve(perCore, runtime.GOMAXPROCS(0), exposed), heap.Total(), heap.Available)
	if err != nil {
		return err
	}
	if size > 0 {
		f.take = heap.ReserveLater(ctx, size)
	} else {
		go heap.LimitGarbage(ctx, percent)
	}
	return nil
}

func (f *memoryFlags) takeReserve() {
	if f.take != nil {
		f.take()
	}
}

// reserveWithin returns how many bytes to reserve. More than the host has is a mistake. More than it has free just now is not, and the reserve is only for speed.
func (f *memoryFlags) reserveWithin(usual, total uint64, available func() (bytes uint64, known bool)) (uint64, error) {
	if f.ReserveMemory == nil {
		if free, known := available(); known {
			return min(usual, free/3), nil
		}
		return 0, nil
	}
	size := uint64(*f.ReserveMemory) * heap.MiB
	if size > total {
		return 0, wrongSettings(fmt.Errorf("--reserve-memory is %d MiB, but this host or control group has only %d", *f.ReserveMemory, total/heap.MiB))
	}
	if free, known := available(); known && size > free {
		f.short = true
		return 0, nil
	}
	return size, nil
}

func (f *memoryFlags) warnOfShortage(log *slog.Logger) {
	if f.short {
		log.Warn("running without --reserve-memory until the next start, because the host has too little available", "mib", *f.ReserveMemory)
	}
}
