package validator

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/state/replica"
)

const (
	// maxEvents bounds the events that wait for the loop. Beyond it, their senders wait.
	maxEvents = 4096
	// eventsPerStep bounds the events handled before the core looks at its timers.
	eventsPerStep = 256
	// observeInterval is how often the gate learns of the chain's load.
	observeInterval = 20 * time.Millisecond
	// leaveLimit is how long a stopping validator waits to hand over its turn.
	leaveLimit = 2 * time.Second
)

// An event is a call on the core, to be made on the loop's goroutine.
type event struct {
	postedAt time.Duration
	call     func()
}

// post queues a call on the core. It waits for room, unless the node is stopping.
func (n *node) post(call func()) {
	select {
	case n.events <- event{n.steady(), call}:
	case <-n.done:
	}
}

// loop drives the core until it has left after stop, or the node has failed.
func (n *node) loop(stop <-chan struct{}, disk *disk) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var leaveBy <-chan time.Time
	var observedAt time.Duration
	var lag stall
	var chores chores
	for !n.core.Left() {
		select {
		case first := <-n.events:
			lag.note(n.steady(), n.handle(first))
		case <-timer.C:
			lag.note(n.steady(), 0)
			n.core.SetTime(n.now())
		case <-stop:
			n.Log.Info("stopping: handing over the proposer's turn")
			n.core.Leave()
			stop, leaveBy = nil, time.After(leaveLimit)
		case <-leaveBy:
			return nil
		case <-n.done:
			return nil
		}
		wake := n.core.Advance()
		if err := n.store.Err(); err != nil {
			return fmt.Errorf("stopping, because the disk failed: %w", err)
		}
		disk.request(n.core)
		if now := n.steady(); now-observedAt >= observeInterval {
			n.door.observe(n.core, n.bodies.backlog(), lag.backlog())
			observedAt = now
		}
		n.publish()
		wake = min(wake, chores.work(n))
		disk.save(n.replica.Checkpoint())
		timer.Reset(wake - n.steady())
	}
	return nil
}

// chores paces the replica's deferred work, which is mostly the state root of each final
// block. Done in one go it would take a processor just when the next block's first
// partial blocks need it, and on every validator at once.
type chores struct {
	restUntil time.Duration
	// spent is the time that the present bout of work has taken, and previous that of the last.
	spent, previous time.Duration
}

// choreSpan is the time over which a bout is spread. The root is due a little later.
const choreSpan = 220 * time.Millisecond

// work does a step if it is time, and returns when to call again at the latest.
func (c *chores) work(n *node) (wake time.Duration) {
	start := n.steady()
	if start < c.restUntil {
		return c.restUntil
	}
	if !n.replica.Work() {
		if c.spent > 0 {
			c.spent, c.previous = 0, c.spent
		}
		return start + chain.SlotDuration
	}
	step := n.steady() - start
	c.spent += step
	if c.restUntil = start + step; c.spent < c.previous { // a longer bout than expected hurries
		c.restUntil = start + min(step*choreSpan/c.previous, 10*step)
	}
	return c.restUntil
}

// A stall is the longest that the loop has lately kept its events waiting.
// It fades as time passes, much as a queue of that length would drain.
type stall struct{ longest, at time.Duration }

const (
	// usualStep is the longest step of a healthy loop, which executes a whole partial block in one.
	usualStep = 50 * time.Millisecond
	// A wait beyond longestStep means that the process was paused, which says nothing of the load.
	longestStep = time.Second
)

func (s *stall) note(now, wait time.Duration) {
	if s.longest, s.at = max(s.longest-(now-s.at)/2, 0), now; wait < longestStep {
		s.longest = max(s.longest, wait)
	}
}

func (s *stall) backlog() time.Duration { return s.longest - usualStep }

// handle makes the first call and those that wait behind it, and returns how long it had waited.
func (n *node) handle(first event) (lag time.Duration) {
	waiting := min(len(n.events), eventsPerStep)
	now := n.now()
	n.core.SetTime(now)
	first.call()
	for range waiting {
		(<-n.events).call()
	}
	return now.Steady - first.postedAt
}

func (n *node) publish() {
	view := n.core.View()
	n.mu.Lock()
	n.view, n.evidence = view, n.core.Evidence()
	n.mu.Unlock()
	n.bodies.hurry(view.Hurry)
}

// disk does the store's slow work beside the loop.
type disk struct {
	node        *node
	ticket      atomic.Uint64 // the latest that the core wants synced
	wanted      chan struct{}
	checkpoints chan *replica.Checkpoint
}

func newDisk(n *node) *disk {
	return &disk{node: n, wanted: make(chan struct{}, 1), checkpoints: make(chan *replica.Checkpoint, 1)}
}

func (d *disk) request(core *consensus.Core) {
	if ticket, wanted := core.Unsynced(); wanted && d.ticket.Swap(uint64(ticket)) != uint64(ticket) {
		nudge(d.wanted)
	}
}

// syncLoop syncs for all the tickets that have gathered during the last sync.
func (d *disk) syncLoop(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-d.wanted:
		}
		ticket := consensus.Ticket(d.ticket.Load())
		if err := d.node.store.Sync(); err != nil {
			return fmt.Errorf("stopping, because a sync failed: %w", err)
		}
		d.node.post(func() { d.node.core.Synced(ticket) })
	}
}

// save queues a checkpoint, if there is one. It skips one if the disk is that far behind.
func (d *disk) save(checkpoint *replica.Checkpoint) {
	if checkpoint != nil {
		select {
		case d.checkpoints <- checkpoint:
		default:
		}
	}
}

func (d *disk) checkpointLoop(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case checkpoint := <-d.checkpoints:
			if err := checkpoint.Save(); err != nil {
				return fmt.Errorf("stopping, because a checkpoint could not be saved: %w", err)
			}
		}
	}
}

// nudge wakes whoever waits on a channel with room for one.
func nudge(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
