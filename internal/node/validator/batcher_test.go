package validator

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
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
	}{{1, false, true}, {fullBatch, false, true}, {2 * fullBatch, true, true}, {2 * fullBatch, false, false}} {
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

// A shared host has stopped the processor of the worker that takes the second batch.
func TestABatchThatIsAwaitedIsCheckedAgainIfItsWorkerHasStopped(t *testing.T) {
	const usual, stop = time.Millisecond, 50 * time.Millisecond
	for _, c := range []struct {
		name          string
		linger        time.Duration
		urgent, again bool
	}{{"awaited", 0, true, true}, {"not awaited", 0, false, false}, {"in no hurry", time.Nanosecond, true, false}} {
		synctest.Test(t, func(t *testing.T) {
			var checks atomic.Int32
			delivered := make(chan time.Time, 3)
			b := newBatcher(1<<20, c.linger, func(*chain.Batch, []int) func() {
				if time.Sleep(usual); checks.Add(1) == 2 {
					time.Sleep(stop)
				}
				return func() { delivered <- time.Now() }
			})
			b.workers, b.urgent = 1, func(int) bool { return c.urgent }
			ctx, end := context.WithCancel(t.Context())
			defer end()
			go b.run(ctx)
			b.add(0, fullBatch)
			began := <-delivered
			b.add(1, fullBatch)
			took := (<-delivered).Sub(began)
			if time.Sleep(time.Second); (took < stop) != c.again || (checks.Load() == 3) != c.again || len(delivered) > 0 || b.backlog() > 0 {
				t.Errorf("%s: it took %v, with %d checks in all, %d more results and a backlog of %v", c.name, took, checks.Load(), len(delivered), b.backlog())
			}
		})
	}
}

func TestOnlyABacklogGoesToBulkWorkersAndOneProcessorIsLeftOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var checking atomic.Int32
		ctx, end := context.WithCancel(t.Context())
		defer end()
		b := newBatcher(1<<20, time.Second, func(*chain.Batch, []int) func() {
			checking.Add(1)
			<-ctx.Done()
			return func() {}
		})
		b.workers, b.urgent = 3, func(int) bool { return false }
		go b.run(ctx)
		for item := range 5 {
			b.add(item, fullBatch)
			synctest.Wait()
		}
		if checking.Load() != 3 {
			t.Errorf("%d batches are being checked at once", checking.Load())
		}
		for _, wanted := range []bool{false, true} {
			if _, forExpress, _ := b.take(1, false); forExpress != wanted {
				t.Errorf("with %d signatures left, express is %v", b.signatures, forExpress)
			}
		}
	})
}
