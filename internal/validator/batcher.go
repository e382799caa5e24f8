package validator

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
)

const (
	// A batch gains little beyond fullBatch signatures, and below leastShare it
	// costs more to split among processors than that saves.
	fullBatch  = 512
	leastShare = 96
)

// A batcher gathers work until it is worth a batch of signature checks, and
// runs the batches on all processors but one, which is left to the loop.
type batcher[T any] struct {
	limit  int          // signatures that may wait
	linger atomic.Int64 // how long the first of a batch waits for company
	check  func(*chain.Batch, []T)
	wake   chan struct{}

	mu         sync.Mutex
	queue      []waiting[T]
	signatures int
}

type waiting[T any] struct {
	item       T
	signatures int
	since      time.Time
}

func newBatcher[T any](limit int, linger time.Duration, check func(*chain.Batch, []T)) *batcher[T] {
	b := &batcher[T]{limit: limit, check: check, wake: make(chan struct{}, 1)}
	b.linger.Store(int64(linger))
	return b
}

// add queues an item, unless the queue is full.
func (b *batcher[T]) add(item T, signatures int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.signatures+signatures > b.limit {
		return false
	}
	b.queue = append(b.queue, waiting[T]{item, signatures, time.Now()})
	if b.signatures += signatures; len(b.queue) == 1 || b.signatures >= fullBatch {
		nudge(b.wake)
	}
	return true
}

func (b *batcher[T]) setLinger(linger time.Duration) {
	if b.linger.Swap(int64(linger)) > int64(linger) {
		nudge(b.wake)
	}
}

// backlog returns how long the oldest item has waited.
func (b *batcher[T]) backlog() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.queue) == 0 {
		return 0
	}
	return time.Since(b.queue[0].since)
}

func (b *batcher[T]) run(ctx context.Context) {
	idle := make(chan *chain.Batch, max(runtime.GOMAXPROCS(0)-1, 1))
	for range cap(idle) {
		idle <- new(chain.Batch)
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for ctx.Err() == nil {
		batch := <-idle
		items, wait := b.take(len(idle) + 1)
		if items != nil {
			workers.Go(func() { b.check(batch, items); idle <- batch })
			continue
		}
		idle <- batch
		timer.Reset(wait)
		select {
		case <-b.wake:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

// take returns one of the idle workers' share of the queue, or how long to wait for one.
func (b *batcher[T]) take(idle int) (items []T, wait time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.queue) == 0 {
		return nil, time.Hour
	}
	linger, share := time.Duration(b.linger.Load()), fullBatch
	if wait = linger - time.Since(b.queue[0].since); wait > 0 && b.signatures < fullBatch {
		return nil, wait
	}
	if linger == 0 { // someone waits for the answer
		share = min(max(b.signatures/idle, leastShare), fullBatch)
	}
	for taken := 0; len(b.queue) > 0 && taken < share; b.queue = b.queue[1:] {
		items, taken = append(items, b.queue[0].item), taken+b.queue[0].signatures
		b.signatures -= b.queue[0].signatures
		b.queue[0] = waiting[T]{}
	}
	return items, 0
}
