package validator

import (
	"context"
	"testing"

	"golang.org/x/sys/unix"

	"kestrel/chain"
)

// A thread of a lower priority that a busy host starves holds up every collection of garbage, and so the whole validator.
func TestABacklogIsCheckedAtTheOrdinaryPriority(t *testing.T) {
	priority := func() int { return must(unix.Getpriority(unix.PRIO_PROCESS, 0)) } // of the calling thread
	const batches = 8
	seen := make(chan int, batches)
	b := newBatcher(1<<20, 0, func(*chain.Batch, []int) func() {
		during := priority()
		return func() { seen <- during }
	})
	b.urgent = func(int) bool { return false }
	for item := range batches {
		b.add(item, fullBatch)
	}
	ctx, end := context.WithCancel(t.Context())
	defer end()
	go b.run(ctx)
	for range batches {
		if during := <-seen; during != priority() {
			t.Fatalf("a batch was checked at a priority of %d, and not %d", during, priority())
		}
	}
}
