package validator

import (
	"fmt"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/monitor"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/health"
)

// leaveLimit is how long a stopping validator waits to hand over its turn.
const leaveLimit = 2 * time.Second

// newPace returns a meter for a stage that executes payments.
func newPace() health.Meter {
	return health.Meter{Memory: chain.SlotDuration, Sample: health.ExecutionSample}
}

// loop drives the core until it has left after stop, or the node has failed.
func (n *node) loop(stop <-chan struct{}, disk *disk) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var leaveBy <-chan time.Time
	pace := newPace()
	for !n.core.Left() || n.door.Inside() > 0 || n.door.lagging.Load() > 0 {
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
		n.busy.Begin()
		began, before := n.steady(), n.currentView()
		n.handle(first)
		n.door.observe(health.Slower(&pace, n.speculation.pace.Load()))
		n.chores.Assign(n.core.Replica.Chore())
		wake := n.core.Advance()
		n.speculation.wake()
		n.calls.stepDue = max(wake, began)
		if err := n.store.Err(); err != nil {
			return fmt.Errorf("stopping, because the disk failed: %w", err)
		}
		n.publish()
		disk.request(n.core)
		disk.save(n.core.Replica.Checkpoint(), n.core.Replica.Increment())
		now, counts := n.steady(), &n.currentView().Counts
		pace.Add(now, now-began, int(counts.Work+counts.Ahead-before.Counts.Work-before.Counts.Ahead))
		n.traceStep(before, now-began)
		timer.Reset(wake - now)
		n.busy.End()
	}
	return nil
}

// handle makes the calls that are waiting. It leaves none that came before the core's new
// time, or a core that has been busy would take its peers for silent.
func (n *node) handle(first func()) {
	n.core.SetTime(n.now())
	n.core.AwaitCalls(n.calls.end(n.steady()))
	waiting := len(n.events)
	for _, stall := range n.stalls.take(n.steady()) {
		n.core.Stalled(stall)
	}
	first()
	for range waiting {
		(<-n.events)()
	}
}

func (n *node) publish() {
	view := n.update(n.core)
	n.bodies.follow(view)
	n.sealing.followLoop()
	n.progress.follow(view)
	n.chores.Hurry(view.AwaitsRoot || view.Fetching)
}

// traceStep notes the partial blocks that a turn of the loop has added.
func (n *node) traceStep(before *consensus.View, took time.Duration) {
	after := n.currentView()
	followed := after.Head - min(after.Counts.Proposed-before.Counts.Proposed, after.Head)
	n.Trace.NoteUpTo(monitor.Followed, before.Head, followed, took)
	n.Trace.NoteUpTo(monitor.Proposed, followed, after.Head, took)
}

// nudge wakes whoever waits on a channel with room for one.
func nudge(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
