package requests

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// sweepInterval is how often the waits' deadlines and the node's health are looked at while the chain stands still.
	sweepInterval = 50 * time.Millisecond
	// mostPerSweep keeps a node that is catching up from reading back all that it has passed.
	mostPerSweep = 128
)

// A Wait is a search that has nothing to tell yet.
type Wait struct {
	Search   *Search
	Deadline time.Time
	// Abandoned reports whether the client has gone.
	Abandoned func() bool
	// Wake is called once, when it is time for another look. It must not block.
	Wake func()
}

// A Watcher adds each new partial block to an index, and wakes the waits that it may concern.
// It tries each wait on the new table, so the chain's payments cost nothing more when tills are waiting.
type Watcher struct {
	index   *Index
	current func() bool

	mu       sync.Mutex
	arrivals []Wait
	arrived  chan struct{}

	// Only Run touches these. locked is the seq of the lock at the last sweep.
	waits  []Wait
	locked uint64
}

// NewWatcher returns a Watcher that has yet to Run. Every wait ends while current reports false.
func NewWatcher(index *Index, current func() bool) *Watcher {
	return &Watcher{index: index, current: current, arrived: make(chan struct{}, 1), locked: index.blocks.Tips().Locked.Seq}
}

// Add hands the wait's search over, until its Wake.
func (w *Watcher) Add(wait Wait) {
	w.mu.Lock()
	defer w.mu.Unlock()
	select {
	case <-wait.Search.changed: // The sweep for that change may be over.
		wait.Wake()
	default:
		w.arrivals = append(w.arrivals, wait)
		select {
		case w.arrived <- struct{}{}:
		default:
		}
	}
}

// Run serves the waits until the context ends.
func (w *Watcher) Run(ctx context.Context) {
	for ctx.Err() == nil {
		changed := w.index.blocks.Changed()
		w.sweep(changed)
		// With no wait to look after, it sleeps until one comes.
		due, arrived := (<-chan time.Time)(nil), w.arrived
		if len(w.waits) > 0 {
			due, arrived = time.After(sweepInterval), nil
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-due:
		case <-arrived:
		}
	}
}

// sweep takes the channel that the replica's next change will close, which stands for its present state.
func (w *Watcher) sweep(state <-chan struct{}) {
	w.mu.Lock()
	w.waits, w.arrivals = append(w.waits, w.arrivals...), nil
	w.mu.Unlock()
	tips, now, current := w.index.blocks.Tips(), time.Now(), w.current()
	latest := w.index.latest(&tips.Shown, min(tips.Shown.Seq-min(w.locked, tips.Locked.Seq), mostPerSweep))
	w.locked = tips.Locked.Seq
	w.waits = slices.DeleteFunc(w.waits, func(wait Wait) bool {
		stays := current && now.Before(wait.Deadline) && !wait.Abandoned() && (wait.Search.changed == state || wait.Search.skim(latest, &tips))
		if !stays {
			wait.Wake()
		}
		return !stays
	})
}
