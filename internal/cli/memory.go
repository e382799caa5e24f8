package cli

import (
	"context"
	"fmt"

	"kestrel/internal/node/heap"
)

type memoryFlags struct {
	// ReserveMemory spares the first 15 s of a rush their page faults: at 100,000 payments a second, the median wait then is 215 ms and not 363.
	// It is off because it holds gigabytes that most nodes never need, and taking them once a rush has begun does harm.
	// Set it from about 50,000 payments a second: journal/memory-for-a-rush.md.
	ReserveMemory uint32 `placeholder:"MIB" help:"Take so much memory at the start and keep it, so that a sudden load finds it ready. Worth setting from about 50,000 payments a second (default: grow with the load)."`
}

// manageHeap must come before the ledger is loaded. Without a reserve, a small heap may gather so many percent of garbage.
func (f *memoryFlags) manageHeap(ctx context.Context, percent int) error {
	size := uint64(f.ReserveMemory) * heap.MiB
	if available, known := heap.Available(); known && size > available {
		return wrongSettings(fmt.Errorf("--reserve-memory is %d MiB, but only %d are available", f.ReserveMemory, available/heap.MiB))
	}
	if size > 0 {
		heap.Reserve(ctx, size)
	} else {
		go heap.LimitGarbage(ctx, percent)
	}
	return nil
}
