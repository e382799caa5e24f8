package cli

import (
	"context"
	"fmt"
	"log/slog"

	"kestrel/internal/node/heap"
)

type memoryFlags struct {
	// ReserveMemory spares the first 15 s of a rush their page faults: at 100,000 payments a second, the median wait then is 215 ms and not 363.
	// It is off because it holds gigabytes that most nodes never need, and taking them once a rush has begun does harm.
	// Set it from about 50,000 payments a second: journal/memory-for-a-rush.md.
	ReserveMemory uint32 `placeholder:"MIB" help:"Take so much memory at the start and keep it, so that a sudden load finds it ready. Worth setting from about 50,000 payments a second (default: grow with the load)."`
	// short says that the host had too little available for that.
	short bool
}

// manageHeap must come before the ledger is loaded. Without a reserve, a small heap may gather so many percent of garbage.
func (f *memoryFlags) manageHeap(ctx context.Context, percent int) error {
	size, err := f.reserveWithin(heap.Total(), heap.Available)
	if err != nil {
		return err
	}
	if size > 0 {
		heap.Reserve(ctx, size)
	} else {
		go heap.LimitGarbage(ctx, percent)
	}
	return nil
}

// reserveWithin returns how many bytes to reserve. More than the host has is a mistake. More than it has free just now is not, and the reserve is only for speed.
func (f *memoryFlags) reserveWithin(total uint64, available func() (bytes uint64, known bool)) (uint64, error) {
	size := uint64(f.ReserveMemory) * heap.MiB
	if size > total {
		return 0, wrongSettings(fmt.Errorf("--reserve-memory is %d MiB, but this host or control group has only %d", f.ReserveMemory, total/heap.MiB))
	}
	if free, known := available(); known && size > free {
		f.short = true
		return 0, nil
	}
	return size, nil
}

func (f *memoryFlags) warnOfShortage(log *slog.Logger) {
	if f.short {
		log.Warn("running without --reserve-memory until the next start, because the host has too little available", "mib", f.ReserveMemory)
	}
}
