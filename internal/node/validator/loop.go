package validator

import (
	"fmt"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/health"
)

const (
	// maxEvents bounds the events that wait for the loop. Beyond it, their senders wait.
	maxEvents = 4096
	// leaveLimit is how long a stopping validator waits to hand over its turn.
	leaveLimit = 2 * time.Second
	// pausedAfter is how late a step must be for the process to count as having been paused.
	pausedAfter = time.Second
)

// post queues a call on the core. It waits for room, unless the node is stopping.
func (n *node) post(call func()) { n.postUntil(nil, call) }

// postUntil is post for a caller that may give up, as on a loop that is stuck.
func (n *node) postUntil(givenUp <-chan struct{}, call func()) {
	select {
	case n.events <- call:
	case <-givenUp:
	case <-n.done:
	}
}

// loop drives the core until it has left after stop, or the node has failed.
func (n *node) loop(stop <-chan struct{}, disk *disk) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var leaveBy <-chan time.Time
	pace := health.Meter{Memory: chain.SlotDuration, Sample: chain.MaxPartialPayments / 4}
	for !n.core.Left() || n.door.Inside() > 0 {
		first := func() {}
		select {
		case first = <-n.events:
		case <-timer.C:
		case <-stop:
			n.Log.Info("stopping: handing over the proposer's turn")
			n.door.Close()
			n.core.Leave()
			stop, leaveBy = nil, time.After(leaveLimit)
		case <-leaveBy:
			return nil
		case <-n.done:
			return nil
		}
		began, executed := n.steady(), n.currentView().Counts.Work
		n.handle(first)
		n.door.observe(&pace)
		n.chores.assign(n.core.Replica.Chore())
		wake := n.core.Advance()
		n.stepDue = max(wake, began)
		if err := n.store.Err(); err != nil {
			return fmt.Errorf("stopping, because the disk failed: %w", err)
		}
		n.publish()
		disk.request(n.core)
		disk.save(n.core.Replica.Checkpoint())
		now := n.steady()
		pace.Add(now, now-began, int(n.currentView().Counts.Work-executed))
		timer.Reset(wake - now)
	}
	return nil
}

// handle makes the calls that are waiting. It leaves none that came before the core's new
// time, or a core that has been busy would take its peers for silent.
func (n *node) handle(first func()) {
	n.core.SetTime(n.now())
	// Nobody could call meanwhile, so a wait for calls must not end by that. Larger committees wait anyway, to meet again.
	if now := n.steady(); n.stepDue != 0 && now-n.stepDue > pausedAfter {
		n.calledAfterPause = now + pauseGrace
	}
	n.core.AwaitCalls(max(time.Duration(n.calledBy.Load()), n.calledAfterPause))
	waiting := len(n.events)
	first()
	for range waiting {
		(<-n.events)()
	}
}

func (n *node) publish() {
	view := n.core.View()
	n.mu.Lock()
	n.view, n.evidence = view, n.core.Evidence()
	n.mu.Unlock()
	n.bodies.follow(&view)
	n.chores.urgent.Store(view.AwaitsRoot)
}

// nudge wakes whoever waits on a channel with room for one.
func nudge(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
