package validator

import (
	"context"
	"sync/atomic"
	"time"

	"kestrel/internal/state/replica"
	"kestrel/internal/wait"
)

const (
	// choreSpan is the time over which one block's chores are spread. Its root is due a little later.
	choreSpan = 220 * time.Millisecond
	// longestRest bounds how long a chore takes to notice that it has become urgent.
	longestRest = 10 * time.Millisecond
)

// chores does the replica's deferred work beside the loop, which is mostly the state root of each
// final block. Done in one go, that would take a processor just when the next block's first
// partial blocks need it, and on every validator at once. So it rests between its steps.
type chores struct {
	current atomic.Pointer[replica.Chore]
	changed chan struct{}
	// urgent says that a vote is waiting for the result.
	urgent atomic.Bool
	// done wakes the loop, which takes in the result.
	done func()

	// spent is the time that the present bout of work has taken, and previous that of the last. They belong to run.
	spent, previous time.Duration
}

func newChores(done func()) *chores { return &chores{changed: make(chan struct{}, 1), done: done} }

// assign sets the chore to work on, or none.
func (c *chores) assign(chore *replica.Chore) {
	if c.current.Swap(chore) != chore {
		nudge(c.changed)
	}
}

func (c *chores) run(ctx context.Context) {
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

func (c *chores) work(ctx context.Context, chore *replica.Chore) {
	for ctx.Err() == nil {
		start := time.Now()
		done := chore.Step()
		step := time.Since(start)
		if c.spent += step; done {
			c.done()
			return
		}
		if c.spent < c.previous && !c.urgent.Load() { // a longer bout than expected hurries too
			wait.For(ctx, min(step*choreSpan/c.previous-step, longestRest))
		}
	}
}
