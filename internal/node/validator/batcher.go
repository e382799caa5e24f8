package validator

import (
	"context"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
)

const (
	// A batch gains little beyond fullBatch signatures, and below leastShare it
	// costs more to split among processors than that saves.
	fullBatch  = 1024
	leastShare = 96
	hiccup     = 40 * time.Millisecond
	// paceWindow is the time over which busy workers' pace is averaged.
	paceWindow = 150 * time.Millisecond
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
	// running holds the arrival of each running batch's first item, the oldest first.
	running []time.Time
}

type waiting[T any] struct {
	item       T
	signatures int
	since      time.Time
}

type job[T any] struct {
	items          []T
	signatures     int
	since, takenAt time.Time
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

// depth returns the number of signatures in the queue.
func (b *batcher[T]) depth() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.signatures
}

// backlog returns how long the waiting work will take at the recent pace. That rises at
// once under overload, and hardly in a hiccup. Workers that get no processor set no
// pace, so the age of their work counts too, beyond what a hiccup explains.
func (b *batcher[T]) backlog() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	backlog := time.Duration(b.spent / max(b.checked, fullBatch) * float64(b.signatures) / float64(b.workers))
	if len(b.running) > 0 {
		backlog = max(backlog, time.Since(b.running[0])-hiccup)
	}
	return backlog
}

// run hands batches to the workers. Each worker calls begin first, if there is one.
func (b *batcher[T]) run(ctx context.Context, begin func()) {
	// A worker that has finished is used before one that has slept, whose caches are cold.
	idle, finished := make([]chan job[T], b.workers), make(chan chan job[T], b.workers)
	var workers sync.WaitGroup
	defer workers.Wait()
	for i := range idle {
		jobs := make(chan job[T], 1)
		idle[i] = jobs
		defer close(jobs)
		workers.Go(func() { b.work(begin, jobs, finished) })
	}
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		next, wait := b.take(len(idle))
		if next.items != nil {
			idle[len(idle)-1] <- next
			idle = idle[:len(idle)-1]
			continue
		}
		timer.Reset(wait)
		select {
		case jobs := <-finished:
			idle = append(idle, jobs)
		case <-b.wake:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
	}
}

func (b *batcher[T]) work(begin func(), jobs chan job[T], finished chan<- chan job[T]) {
	if begin != nil {
		begin()
	}
	var batch chain.Batch
	for job := range jobs {
		b.check(&batch, job.items)
		b.mu.Lock()
		spent := time.Since(job.takenAt)
		kept := math.Exp(-float64(spent) / float64(paceWindow*time.Duration(b.workers)))
		b.spent, b.checked = b.spent*kept+float64(spent), b.checked*kept+float64(job.signatures)
		i := slices.Index(b.running, job.since)
		b.running = slices.Delete(b.running, i, i+1)
		b.mu.Unlock()
		finished <- jobs
	}
}

// take returns one of the idle workers' share of the queue, or how long to wait for one.
func (b *batcher[T]) take(idle int) (next job[T], wait time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.queue) == 0 || idle == 0 {
		return next, time.Hour
	}
	linger, share := time.Duration(b.linger.Load()), fullBatch
	if wait = linger - time.Since(b.queue[0].since); wait > 0 && b.signatures < fullBatch {
		return next, wait
	}
	if linger == 0 { // someone waits for the answer
		share = min(max(b.signatures/idle, leastShare), fullBatch)
	}
	next.since, next.takenAt = b.queue[0].since, time.Now()
	b.running = append(b.running, next.since)
	for ; len(b.queue) > 0 && next.signatures < share; b.queue = b.queue[1:] {
		next.items, next.signatures = append(next.items, b.queue[0].item), next.signatures+b.queue[0].signatures
		b.queue[0] = waiting[T]{}
	}
	b.signatures -= next.signatures
	return next, 0
}
