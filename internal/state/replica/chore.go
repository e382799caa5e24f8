package replica

import (
	"sync"
	"sync/atomic"
)

// A Chore is one piece of the work that finality leaves behind, such as merging a block into the ledger or
// hashing the ledger. The Writer hands it out, any goroutine does it, and the Writer then takes in the result.
// So a validator goes on voting meanwhile. Only one chore is under way at a time.
type Chore struct {
	// mu is held for a step. A Writer that cannot wait for the result takes steps too.
	mu   sync.Mutex
	step func() (done bool)
	done atomic.Bool
	// finish runs on the Writer's goroutine, after the last step.
	finish func()
	// wanted, if not nil, runs there too. Once it is false the chore is dropped where it stands, without its finish.
	wanted func() bool
}

// Step does a little of the work, such as merging one partial block, and reports whether all is done.
func (c *Chore) Step() (done bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.done.Load() {
		c.done.Store(c.step())
	}
	return c.done.Load()
}

// Chore returns the chore that is under way, or nil if there is nothing to do. It is cheap.
// If the last one is done, it takes in its result and begins the next. The caller Commits afterwards.
func (r *Writer) Chore() *Chore {
	b := &r.backlog
	if r.finishChore(); b.chore == nil {
		b.chore = r.nextChore()
	}
	if b.chore == nil {
		r.prune()
	}
	return b.chore
}

func (r *Writer) finishChore() {
	switch chore := r.backlog.chore; {
	case chore == nil:
	case chore.done.Load():
		r.backlog.chore = nil
		chore.finish()
	case chore.wanted != nil && !chore.wanted():
		chore.mu.Lock() // A step may be under way.
		defer chore.mu.Unlock()
		chore.done.Store(true)
		r.backlog.chore = nil
	}
}

// Work takes one step of a chore on the Writer's own goroutine, and reports whether there may be more.
func (r *Writer) Work() (more bool) {
	chore := r.Chore()
	if chore != nil {
		chore.Step()
		r.finishChore()
	}
	return chore != nil
}
