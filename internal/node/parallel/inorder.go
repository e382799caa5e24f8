package parallel

import (
	"runtime"
	"sync"
	"time"
)

// leastPatience keeps the scheduler's own delays from passing for a processor that has stopped.
const leastPatience = 500 * time.Microsecond

// InOrder has the items 0 to n-1 prepared side by side, and makes the calls that this returns, one at a time and in order.
// Whichever goroutine completes the next item makes them.
//
// A shared host stops single processors for milliseconds. So an item that takes twice as long as the quickest is prepared again by
// another. One of the results is dropped, and prepare may still be running when InOrder returns.
// The items should be about equally large, though the last may be smaller.
func InOrder(n int, prepare func(item int) (use func())) {
	inOrder(n, runtime.GOMAXPROCS(0)-1, prepare)
}

func inOrder(n, helpers int, prepare func(item int) (use func())) {
	if n == 0 {
		return
	}
	p := &pipeline{prepare: prepare, items: make([]item, n), done: make(chan struct{})}
	for range min(n-1, helpers) {
		go p.work()
	}
	for {
		select {
		case <-p.done:
			return
		case <-p.work():
		}
	}
}

type pipeline struct {
	prepare func(item int) (use func())
	done    chan struct{}

	mu    sync.Mutex
	items []item
	// fresh is the first item that nobody has taken, and unused the first whose use has not ended.
	fresh, unused int
	quickest      time.Duration
}

type item struct {
	takenAt time.Time
	ready   bool
	use     func()
}

// work prepares items while any is due. It returns a channel that says when the next will be, or nil if none will.
func (p *pipeline) work() <-chan time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		now := time.Now()
		i, wait := p.next(now)
		if i == len(p.items) {
			return nil
		} else if wait > 0 {
			return time.After(wait)
		}
		p.items[i].takenAt, p.fresh = now, max(p.fresh, i+1)
		p.mu.Unlock()
		use := p.prepare(i)
		took := time.Since(now)
		p.mu.Lock()
		if i < len(p.items)-1 && (p.quickest == 0 || took < p.quickest) {
			p.quickest = took
		}
		p.offer(i, use)
	}
}

// next returns the first item that is overdue, or else a fresh one, or else the one that will be overdue soonest.
func (p *pipeline) next(now time.Time) (best int, wait time.Duration) {
	best = len(p.items)
	for i := p.unused; i < p.fresh; i++ {
		if p.items[i].ready {
			continue
		}
		left := 2*p.quickest + leastPatience - now.Sub(p.items[i].takenAt)
		if p.quickest == 0 {
			left = leastPatience
		}
		if left <= 0 {
			return i, 0
		} else if best == len(p.items) || left < wait {
			best, wait = i, left
		}
	}
	if p.fresh < len(p.items) {
		return p.fresh, 0
	}
	return best, wait
}

// offer uses an item if its turn has come, and then all the ready ones that follow. It lets go of the lock meanwhile.
func (p *pipeline) offer(i int, use func()) {
	if p.items[i].ready {
		return
	}
	p.items[i].ready, p.items[i].use = true, use
	for ; i == p.unused && p.items[i].ready; i++ {
		use = p.items[i].use
		p.mu.Unlock()
		use()
		p.mu.Lock()
		if p.unused++; p.unused == len(p.items) {
			close(p.done)
			return
		}
	}
}
