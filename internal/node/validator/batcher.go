package validator

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/health"
)

const (
	// A batch gains little beyond fullBatch signatures, and below leastShare it
	// costs more to split among processors than that saves.
	fullBatch  = 512
	leastShare = 96
	// shallowQueue is so few signatures that they are no backlog.
	shallowQueue = 2 * fullBatch
	hiccup       = 40 * time.Millisecond
	paceMemory   = 150 * time.Millisecond
	// A batch is overdue after leastPatience and twice its time at the best recent pace. It goes to at most mostAttempts workers.
	leastPatience, mostAttempts = 2 * time.Millisecond, 3
	// leastRise lets that pace recover from a batch that needed no checks.
	leastRise = 200 * time.Nanosecond
)

// A batcher gathers work until it is worth a batch of signature checks, and
// runs the batches on all processors but one, which is left to the loop.
type batcher[T any] struct {
	workers int
	limit   int          // signatures that may wait
	linger  atomic.Int64 // how long the first of a batch waits for company
	// check returns the call that acts on its verdicts.
	check func(*chain.Batch, []T) (deliver func())
	// urgent, if set, picks the items that somebody waits for while there is no linger. They pass the others, and are checked
	// again if their worker seems to have lost its processor. Then check must change nothing, and only one result is delivered.
	urgent  func(T) bool
	wake    chan struct{}
	started time.Time

	mu         sync.Mutex
	queue      []waiting[T]
	signatures int
	pace       health.Meter
	running    []job[T]
	// quickest is the least time that a signature has lately taken, or 0.
	quickest time.Duration
}

type waiting[T any] struct {
	item       T
	signatures int
	since      time.Time
}

type job[T any] struct {
	items      []T
	signatures int
	*stint
}

// A worker takes one job at a time.
type worker[T any] struct {
	crew *crew[T]
	jobs chan job[T]
}

// A stint is when a batch was taken, and when the oldest work then waiting had arrived.
type stint struct {
	takenAt, since time.Time
	// repeats counts the other workers that have been given it since, and triedAt is when the latest was.
	repeats int
	triedAt time.Time
}

func newBatcher[T any](limit int, linger time.Duration, check func(*chain.Batch, []T) func()) *batcher[T] {
	b := &batcher[T]{workers: max(runtime.GOMAXPROCS(0)-1, 1), limit: limit, check: check, wake: make(chan struct{}, 1), started: time.Now()}
	b.pace = health.Meter{Memory: paceMemory, Sample: 2 * fullBatch}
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
	if b.signatures += signatures; len(b.queue) == 1 || b.linger.Load() == 0 || b.signatures >= fullBatch {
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

// backlog returns how long the waiting work will take at the workers' pace. That
// rises at once under overload, and hardly in a hiccup. Workers that get no processor
// set no pace, so the age of the work counts too, beyond what a hiccup explains.
func (b *batcher[T]) backlog() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	pace := b.soberPace()
	backlog, now := pace.Time(b.signatures), time.Now()
	for _, running := range b.running {
		backlog = max(backlog, now.Sub(running.since)-hiccup)
	}
	if len(b.queue) > 0 {
		backlog = max(backlog, now.Sub(b.queue[0].since)-hiccup)
	}
	return backlog
}

// soberPace also counts the time spent on unfinished batches, while more work waits than the
// pace was measured on. When a flood begins, the few batches that have finished are the lucky ones.
func (b *batcher[T]) soberPace() health.Meter {
	pace := b.pace
	if float64(b.signatures) > pace.Basis() {
		for _, running := range b.running {
			b.charge(&pace, running.stint, 0)
		}
	}
	return pace
}

// charge tells a meter of one worker's stint so far.
func (b *batcher[T]) charge(pace *health.Meter, s *stint, signatures int) {
	pace.Add(time.Since(b.started), time.Since(s.takenAt)/time.Duration(b.workers), signatures)
}

// run hands batches to the workers.
//
// If some items can be urgent, a backlog goes to bulk workers, and one express worker is kept for what is urgent. Without a backlog all are express.
// None may have a lower priority: Go stops every thread to collect garbage, so one that a busy host starves would stop the whole process.
func (b *batcher[T]) run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	// Beside the first express worker, so many may be busy.
	others := b.workers - 1
	if b.urgent != nil {
		others = max(others, 1)
	}
	express, bulk, finished := new(crew[T]), new(crew[T]), make(chan worker[T], others+1)
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		next, forExpress, wait := b.take(others-bulk.busy-max(express.busy-1, 0), express.busy == 0)
		if next.items != nil {
			c := express
			if !forExpress {
				c = bulk
			}
			c.give(next, func(w worker[T]) { workers.Go(func() { b.work(ctx, w, finished) }) })
			continue
		}
		timer.Reset(wait)
		select {
		case w := <-finished:
			w.crew.busy, w.crew.idle = w.crew.busy-1, append(w.crew.idle, w)
		case <-b.wake:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
	}
}

// A crew is the express workers, or the bulk ones. It belongs to the goroutine that hands out the jobs.
type crew[T any] struct {
	busy int
	idle []worker[T]
}

// give prefers the worker that has finished last, whose caches are warm. If none is idle, it has a new one started.
func (c *crew[T]) give(next job[T], start func(worker[T])) {
	if len(c.idle) == 0 {
		c.idle = append(c.idle, worker[T]{c, make(chan job[T], 1)})
		start(c.idle[0])
	}
	c.idle[len(c.idle)-1].jobs <- next
	c.busy, c.idle = c.busy+1, c.idle[:len(c.idle)-1]
}

func (b *batcher[T]) work(ctx context.Context, w worker[T], finished chan<- worker[T]) {
	var batch chain.Batch
	for {
		select {
		case job := <-w.jobs:
			if deliver := b.check(&batch, job.items); b.finish(job) {
				deliver()
			}
			finished <- w
		case <-ctx.Done():
			return
		}
	}
}

// finish reports whether the worker is the first to be done with its job.
func (b *batcher[T]) finish(done job[T]) (first bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	i := slices.IndexFunc(b.running, func(j job[T]) bool { return j.stint == done.stint })
	if i < 0 {
		return false
	}
	b.running = slices.Delete(b.running, i, i+1)
	b.charge(&b.pace, done.stint, done.signatures)
	each := time.Since(done.takenAt) / time.Duration(max(done.signatures, 1))
	b.quickest = min(each, cmp.Or(b.quickest, each)*17/16+leastRise)
	return true
}

// take returns a job, or how long to wait for one. It is told whether the first express worker is idle, and how many others may begin.
func (b *batcher[T]) take(idle int, express bool) (next job[T], forExpress bool, wait time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if idle == 0 && !express {
		return next, false, time.Hour
	}
	if next, forExpress, wait = b.share(idle, express); next.items != nil {
		now := time.Now()
		next.takenAt, next.triedAt, b.running = now, now, append(b.running, next)
		return next, forExpress, 0
	}
	next, untilOverdue := b.overdue()
	return next, next.items != nil, min(wait, untilOverdue)
}

// share takes a job out of the queue, or returns how long to wait for one.
func (b *batcher[T]) share(idle int, express bool) (next job[T], forExpress bool, wait time.Duration) {
	if len(b.queue) == 0 {
		return next, false, time.Hour
	}
	linger, share, shallow, since := time.Duration(b.linger.Load()), fullBatch, b.signatures < shallowQueue, b.queue[0].since
	if wait = linger - time.Since(since); wait > 0 && b.signatures < fullBatch {
		return next, false, wait
	}
	if linger == 0 { // someone waits for the answer
		share = min(max(b.signatures/(idle+1), leastShare), fullBatch)
	}
	if b.urgent != nil && linger == 0 {
		b.move(&next, share, b.urgent)
	}
	if forExpress = shallow || b.urgent == nil || express && next.items != nil; !forExpress && idle == 0 {
		return next, false, time.Hour
	}
	if next.items == nil {
		b.move(&next, share, func(T) bool { return true })
	}
	next.stint = &stint{since: since}
	return next, forExpress, 0
}

// overdue returns an urgent job whose worker should long have finished, or how long it is until there may be one.
func (b *batcher[T]) overdue() (again job[T], wait time.Duration) {
	if wait = time.Hour; b.urgent == nil || b.linger.Load() > 0 || b.quickest == 0 {
		return again, wait
	}
	for _, j := range b.running {
		if j.repeats+1 == mostAttempts || !slices.ContainsFunc(j.items, b.urgent) {
			continue
		}
		left := leastPatience + 2*time.Duration(j.signatures)*b.quickest - time.Since(j.triedAt)
		if left <= 0 {
			j.repeats, j.triedAt = j.repeats+1, time.Now()
			return j, 0
		}
		wait = min(wait, left)
	}
	return again, wait
}

// move fills a job with the oldest of the chosen items.
func (b *batcher[T]) move(next *job[T], share int, chosen func(T) bool) {
	b.queue = slices.DeleteFunc(b.queue, func(w waiting[T]) bool {
		if next.signatures >= share || !chosen(w.item) {
			return false
		}
		if next.items == nil {
			next.items = make([]T, 0, min(len(b.queue), share))
		}
		next.items, next.signatures = append(next.items, w.item), next.signatures+w.signatures
		return true
	})
	b.signatures -= next.signatures
}
