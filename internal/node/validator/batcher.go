package validator

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/lane"
)

const (
	// A batch gains little beyond fullBatch signatures, and below leastShare it
	// costs more to split among processors than that saves.
	fullBatch  = 1024
	leastShare = 96
	hiccup     = 40 * time.Millisecond
	paceMemory = 150 * time.Millisecond
)

// A batcher gathers work until it is worth a batch of signature checks, and
// runs the batches on all processors but one, which is left to the loop.
type batcher[T any] struct {
	workers int
	limit   int          // signatures that may wait
	linger  atomic.Int64 // how long the first of a batch waits for company
	check   func(*chain.Batch, []T)
	// urgent, if set, picks the items that may pass the others.
	urgent  func(T) bool
	wake    chan struct{}
	started time.Time

	mu         sync.Mutex
	queue      []waiting[T]
	signatures int
	pace       lane.Meter
	// running holds, for each running batch, the oldest arrival when it was taken.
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
	b := &batcher[T]{workers: max(runtime.GOMAXPROCS(0)-1, 1), limit: limit, check: check, wake: make(chan struct{}, 1), started: time.Now()}
	b.pace = lane.Meter{Memory: paceMemory, Sample: fullBatch}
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

// wait returns how long the waiting work will take at the workers' pace.
func (b *batcher[T]) wait() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.pace.Time(b.signatures)
}

// workload returns the workers' pace, and how long the waiting work will take at it. That
// rises at once under overload, and hardly in a hiccup. Workers that get no processor
// set no pace, so the age of the work counts too, beyond what a hiccup explains.
func (b *batcher[T]) workload() lane.Workload {
	b.mu.Lock()
	defer b.mu.Unlock()
	backlog, now := b.pace.Time(b.signatures), time.Now()
	for _, since := range b.running {
		backlog = max(backlog, now.Sub(since)-hiccup)
	}
	if len(b.queue) > 0 {
		backlog = max(backlog, now.Sub(b.queue[0].since)-hiccup)
	}
	return lane.Workload{Capacity: b.pace.Rate(), Backlog: backlog}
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
		b.pace.Add(time.Since(b.started), time.Since(job.takenAt)/time.Duration(b.workers), job.signatures)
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
	if b.urgent != nil && b.signatures > share {
		b.move(&next, share, b.urgent)
	}
	if next.items == nil {
		b.move(&next, share, func(T) bool { return true })
	}
	return next, 0
}

// move fills a job with the oldest of the chosen items.
func (b *batcher[T]) move(next *job[T], share int, chosen func(T) bool) {
	b.queue = slices.DeleteFunc(b.queue, func(w waiting[T]) bool {
		if next.signatures >= share || !chosen(w.item) {
			return false
		}
		next.items, next.signatures = append(next.items, w.item), next.signatures+w.signatures
		return true
	})
	b.signatures -= next.signatures
}
