package validator

import (
	"context"
	"log/slog"
	"time"

	"kestrel/internal/node/monitor"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/wait"
)

const (
	// slowSync is how long a sync may take before the disk counts as slow. That makes a vote miss its partial block.
	slowSync = 100 * time.Millisecond
	// stuckAfter is how long the loop may leave a call waiting.
	stuckAfter = time.Second
)

// watch samples the validator and its peers for the log and the metrics, until the context ends.
// It never waits for the loop, so that it can tell when that is stuck.
func (n *node) watch(ctx context.Context) {
	disk := alarm{log: n.Log, begins: "this validator's disk is slow, so its votes are late", ends: "this validator's disk is quick again"}
	loop := alarm{log: n.Log, begins: "this validator's main loop is stuck, on its disk or for want of CPU", ends: "this validator's main loop runs again"}
	slow := alarm{log: n.Log, begins: "this validator is slow: its links, disk or processors hold it back", ends: "this validator is no longer slow"}
	n.peers.log = n.Log
	answers, asked, answeredAt := make(chan []consensus.PeerView, 1), false, time.Now()
	for ctx.Err() == nil {
		if !asked {
			select {
			case n.events <- func() { answers <- n.core.Peers() }:
				asked = true
			default:
			}
		}
		wait.For(ctx, monitor.Interval)
		n.door.Watch()
		now, sync := time.Now(), n.syncs.Latest()
		select {
		case views := <-answers:
			asked, answeredAt = false, now
			report, own := n.samplePeers(views), views[n.self]
			n.peers.observe(now, report)
			slow.observe(now, own.Voting && report.slow(own.Reach, own.Backlog),
				"reach", millis(own.Reach), "usual_reach", millis(report.usual), "backlog", millis(own.Backlog), "sync", millis(sync))
		default:
		}
		loop.observe(now, now.Sub(answeredAt) > stuckAfter, "sync", millis(sync))
		disk.observe(now, sync > slowSync, "sync", millis(sync))
	}
}

// An alarm logs that a condition has begun, that it lasts, and that it has ended.
type alarm struct {
	log          *slog.Logger
	begins, ends string
	tracker      monitor.Tracker[bool]
	loggedAt     time.Time
}

func (a *alarm) observe(now time.Time, raised bool, evidence ...any) {
	switch changed := a.tracker.Observe(now, raised); {
	case changed && !raised:
		a.log.Info(a.ends, "after", a.tracker.Lasted())
	case changed || raised && a.tracker.Reported && now.Sub(a.loggedAt) >= monitor.Reminder:
		a.loggedAt = now
		a.log.Warn(a.begins, append(evidence, "for", a.tracker.Lasted())...)
	}
}
