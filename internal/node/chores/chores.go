// Package chores does a replica's deferred work beside the goroutine that holds its Writer.
package chores

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

const (
	// span is the time over which one block's chores are spread. Its root is due a little later.
	span = 220 * time.Millisecond
	// longestRest bounds how long a chore takes to notice that it has become urgent.
	longestRest = 10 * time.Millisecond
)

// A Worker takes the steps of one chore after another. On a validator those are mostly the state root of each
// final block. Done in one go, that would take the processors just when the next block's first
// partial blocks need them, and on every validator at once. So it rests between its steps.
type Worker struct {
	current atomic.Pointer[replica.Chore]
	changed chan struct{}
	urgent  atomic.Bool
	done    func()

	// spent is the time that the present bout of work has taken, and previous that of the last. They belong to Run.
	spent, previous time.Duration
}

// NewWorker takes a function that wakes the Writer's goroutine, which takes in a chore's result.
func NewWorker(done func()) *Worker { return &Worker{changed: make(chan struct{}, 1), done: done} }

// Hurry says whether somebody is waiting for the result, so that there must be no rests.
func (c *Worker) Hurry(urgent bool) { c.urgent.Store(urgent) }

// Assign sets the chore to work on, or none.
func (c *Worker) Assign(chore *replica.Chore) {
	if c.current.Swap(chore) != chore {
		select {
		case c.changed <- struct{}{}:
		default:
		}
	}
}

// Run works until the context ends.
func (c *Worker) Run(ctx context.Context) {
	for {
		select {
		case <-c.changed:
		case <-ctx.Done():
			return
		}
		if chore := c.current.Load(); chore != nil {
			c.work(ctx, chore)
		} else if c.spent > 0 {
			c.spent, c.previous = 0, c.spent
		}
	}
}

func (c *Worker) work(ctx context.Context, chore *replica.Chore) {
	for ctx.Err() == nil {
		start := time.Now()
		done := chore.Step()
		step := time.Since(start)
		if c.spent += step; done {
			c.done()
			return
		}
		if c.spent < c.previous && !c.urgent.Load() { // a longer bout than expected hurries too
			wait.For(ctx, min(step*span/c.previous-step, longestRest))
		} else if runtime.GOMAXPROCS(0) == 1 {
			runtime.Gosched() // Followers and clients must hear first.
		}
	}
}
