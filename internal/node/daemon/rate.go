package daemon

import (
	"context"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/wait"
)

// A rateMeter has the sizes of the latest partial blocks that it was shown.
type rateMeter struct {
	counts [chain.PartialsPerBlock]uint32
	seq    uint64
}

// add returns the payments a second that all of them reached, so one burst does not count.
func (m *rateMeter) add(head *chain.Header) (rate uint64) {
	if head.Seq != m.seq {
		copy(m.counts[1:], m.counts[:])
		m.seq, m.counts[0] = head.Seq, head.Count
	}
	return uint64(slices.Min(m.counts[:])) * uint64(time.Second/chain.PartialInterval)
}

// reportRate keeps the heap's governor informed until the context ends.
func (d *Daemon) reportRate(ctx context.Context) {
	for meter := new(rateMeter); d.settings.Heap != nil && wait.For(ctx, chain.PartialInterval); {
		d.settings.Heap.NoteRate(ctx, meter.add(new(d.Replica.Tips().Shown)))
	}
}
