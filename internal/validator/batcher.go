package validator

import (
	"context"
	"math"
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
	// paceSignatures is about how many signatures the pace is averaged over.
	paceSignatures = 8192
)

// A batcher gathers work until it is worth a batch of signature checks, and
// runs the batches on all processors but one, which is left to the loop.
type batcher[T any] struct {
	workers int
	limit   int          // signatures that may wait
	linger  atomic.Int64 // how long the first of a batch waits for company
	check   func(*chain.Batch, []T)
	wake    chan struct{}

	mu         sync.Mutex
	queue      []waiting[T]
	signatures int
	// The time that recent batches took, and their signatures. Both fade together.
	spent, checked float64
}

type waiting[T any] struct {
	item       T
	signatures int
	since      time.Time
}

func newBatcher[T any](limit int, linger time.Duration, check func(*chain.Batch, []T)) *batcher[T] {
	b := &batcher[T]{workers: max(runtime.GOMAXPROCS(0)-1, 1), limit: limit, check: check, wake: make(chan struct{}, 1)}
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

// backlog returns how long the waiting work will take at the recent pace. Unlike the
// age of the oldest item, that rises at once under overload, and hardly in a hiccup.
func (b *batcher[T]) backlog() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Duration(b.spent / max(b.checked, fullBatch) * float64(b.signatures) / float64(b.workers))
}

func (b *batcher[T]) work(batch *chain.Batch, items []T, signatures int) {
	start := time.Now()
	b.check(batch, items)
	b.mu.Lock()
	defer b.mu.Unlock()
	kept := math.Exp(-float64(signatures) / paceSignatures)
	b.spent, b.checked = b.spent*kept+float64(time.Since(start)), b.checked*kept+float64(signatures)
}

func (b *batcher[T]) run(ctx context.Context) {
	idle := make(chan *chain.Batch, b.workers)
	for range cap(idle) {
		idle <- new(chain.Batch)
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for ctx.Err() == nil {
		batch := <-idle
		items, signatures, wait := b.take(len(idle) + 1)
		if items != nil {
			workers.Go(func() { b.work(batch, items, signatures); idle <- batch })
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
func (b *batcher[T]) take(idle int) (items []T, taken int, wait time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.queue) == 0 {
		return nil, 0, time.Hour
	}
	linger, share := time.Duration(b.linger.Load()), fullBatch
	if wait = linger - time.Since(b.queue[0].since); wait > 0 && b.signatures < fullBatch {
		return nil, 0, wait
	}
	if linger == 0 { // someone waits for the answer
		share = min(max(b.signatures/idle, leastShare), fullBatch)
	}
	for ; len(b.queue) > 0 && taken < share; b.queue = b.queue[1:] {
		items, taken = append(items, b.queue[0].item), taken+b.queue[0].signatures
		b.signatures -= b.queue[0].signatures
		b.queue[0] = waiting[T]{}
	}
	return items, taken, 0
}
