package cli

import (
	"context"
	"fmt"

	"kestrel/internal/node/heap"
)

type memoryFlags struct {
	// Without it a node takes its reserve in its first rush, whose first seconds are then slower. It is off by default because most
	// nodes never see a rush. Set it where 40,000 payments a second can come without warning: journal/memory-for-a-rush.md.
	ReserveMemory uint32 `placeholder:"MIB" help:"Take so much memory at the start and keep it, so that a sudden load finds it ready. Worth setting from about 40,000 payments a second (default: grow with the load)."`
}

// manageHeap must come before the ledger is loaded. With a reserve, it returns no governor.
func (f *memoryFlags) manageHeap(ctx context.Context, role heap.Role) (governor *heap.Governor, _ error) {
	size := uint64(f.ReserveMemory) * heap.MiB
	if available, known := heap.Available(); known && size > available {
		return nil, wrongSettings(fmt.Errorf("--reserve-memory is %d MiB, but only %d are available", f.ReserveMemory, available/heap.MiB))
	}
	if size > 0 {
		heap.Reserve(ctx, size)
	} else {
		governor = heap.Govern(ctx, role)
	}
	return governor, nil
}
