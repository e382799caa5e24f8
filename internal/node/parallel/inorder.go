package parallel

import (
	"runtime"
	"sync/atomic"
	"time"
)

// leastPatience keeps the scheduler's own delays from passing for a processor that has stopped.
const leastPatience = 500 * time.Microsecond

// InOrder has the items 0 to n-1 prepared side by side, and makes the calls that this returns, in order and on the caller's goroutine.
//
// A shared host stops single processors for tens of milliseconds. So the caller waits for no helper: if an item takes twice as long as
// the quickest, it prepares that again. One of the two results is dropped, and prepare may still be running when InOrder returns.
// The items should be about equally large, though the last may be smaller.
func InOrder(n int, prepare func(item int) (use func())) {
	inOrder(n, runtime.GOMAXPROCS(0)-1, prepare)
}

func inOrder(n, helpers int, prepare func(item int) (use func())) {
	if n == 0 {
		return
	}
	p := &pipeline{prepare: prepare, items: make([]item, n), started: time.Now()}
	for i := range p.items {
		p.items[i].ready = make(chan func(), 1)
	}
	p.next.Store(1) // The first item is the caller's, which so learns how long one takes.
	for range min(n-1, helpers) {
		go func() {
			for p.prepareNext() {
			}
		}()
	}
	p.timed(0)()
	for i := 1; i < n; i++ {
		p.await(i)()
	}
}

type pipeline struct {
	prepare func(item int) (use func())
	items   []item
	started time.Time
	// next is the first item that nobody has taken, and quickest the least time that one has needed.
	next, quickest atomic.Int64
}

type item struct {
	// takenAt counts from the pipeline's start, and is 0 until the item's helper has looked at the clock.
	takenAt atomic.Int64
	ready   chan func()
}

// prepareNext reports whether an item was left.
func (p *pipeline) prepareNext() bool {
	i := int(p.next.Add(1)) - 1
	if i < len(p.items) {
		p.items[i].ready <- p.timed(i)
	}
	return i < len(p.items)
}

func (p *pipeline) timed(i int) (use func()) {
	takenAt := time.Since(p.started)
	p.items[i].takenAt.Store(max(int64(takenAt), 1))
	use = p.prepare(i)
	if took, least := int64(time.Since(p.started)-takenAt), p.quickest.Load(); i < len(p.items)-1 && (least == 0 || took < least) {
		p.quickest.CompareAndSwap(least, took)
	}
	return use
}

// await returns an item's result. Meanwhile it prepares later items, or this one if it is overdue.
func (p *pipeline) await(i int) (use func()) {
	it := &p.items[i]
	for len(it.ready) == 0 {
		takenAt, now := time.Duration(it.takenAt.Load()), time.Since(p.started)
		if takenAt == 0 {
			takenAt = now
		}
		left := takenAt + 2*time.Duration(p.quickest.Load()) + leastPatience - now
		if left > 0 && p.prepareNext() {
			continue
		}
		select {
		case use = <-it.ready:
			return use
		case <-time.After(left):
			return p.prepare(i)
		}
	}
	return <-it.ready
}
