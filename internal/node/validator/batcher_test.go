package validator

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestUrgentWorkPassesTheQueueAndTheRestKeepsItsOrder(t *testing.T) {
	b := newBatcher[int](1<<20, 0, nil)
	b.urgent = func(item int) bool { return item >= 3 }
	for item := range 5 {
		b.add(item, fullBatch)
	}
	var order []int
	for next, _, _ := b.take(1, false); next.items != nil; next, _, _ = b.take(1, false) {
		order = append(order, next.items...)
	}
	if !slices.Equal(order, []int{3, 4, 0, 1, 2}) || b.signatures != 0 {
		t.Errorf("the order is %v, and %d signatures are left", order, b.signatures)
	}
}

func TestTheExpressWorkerTakesWhatIsUrgentOrLittleAndLeavesABacklog(t *testing.T) {
	for _, c := range []struct {
		signatures     int
		urgent, wanted bool
	}{{1, false, true}, {fullBatch, true, true}, {fullBatch, false, false}} {
		b := newBatcher[bool](1<<20, 0, nil)
		b.urgent = func(item bool) bool { return item }
		b.add(c.urgent, c.signatures)
		if next, forExpress, _ := b.take(0, true); forExpress != c.wanted || (next.items != nil) != c.wanted {
			t.Errorf("%+v: it takes %v", c, next.items)
		}
	}
}

func TestStarvedWorkersLowerThePaceBeforeTheyFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workers, step = 3, 20 * time.Millisecond
		b := newBatcher[int](1<<20, 0, nil)
		b.workers = workers
		for item := range 20 {
			b.add(item, fullBatch)
		}
		for range workers - 1 {
			b.take(1, false)
		}
		for range 4 {
			lucky, _, _ := b.take(1, false)
			time.Sleep(step)
			b.finish(lucky)
		}
		if got := b.backlog(); got < step*time.Duration(len(b.queue)) {
			t.Errorf("with %d batches waiting and one checked every %v, it reports %v", len(b.queue), step, got)
		}
	})
}

func TestAnUnfinishedBatchLeavesThePaceAloneWhileLittleWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBatcher[int](1<<20, 0, nil)
		b.add(0, fullBatch)
		b.add(1, fullBatch)
		before := b.backlog() / 2
		b.take(1, false)
		if time.Sleep(hiccup); b.backlog() > before+1 {
			t.Errorf("the backlog of one batch went from %v to %v", before, b.backlog())
		}
	})
}
