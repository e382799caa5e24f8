package stream

import (
	"time"

	"kestrel/api"
)

// quietHeartbeat is how long a quiet subscription goes without a word before the next event brings a heartbeat.
// That is at the latest the fourth partial block, and so comes before a client's watchdog would ask for the status.
const quietHeartbeat = 320 * time.Millisecond

// A hush decides which events a quiet subscription does without. For ten thousand
// shops the writes cost far more than the matching, and most would say nothing.
type hush struct {
	// owed is the latest seq that the client may hold a receipt from. It hears
	// of locks and of finality until locked and final have reached that.
	owed, locked, final uint64
	// skipped counts the partial blocks left out since the last event sent.
	skipped uint64
	stale   bool
	spokeAt time.Time
}

// sift returns the notice, or the heartbeat that would follow it, or nil, and how many partial blocks were left out before.
func (h *hush) sift(n *notice, matched bool) (_ *notice, skipped uint64) {
	if !h.wants(&n.event, matched) {
		due := n.at.Sub(h.spokeAt) >= quietHeartbeat
		// Within a backlog the event itself breaks the silence, since a heartbeat would say that nothing more has happened.
		leftOut := !due || !n.backlog
		if leftOut && n.event.Type == api.EventPartial {
			h.skipped++
		}
		if !due {
			return nil, 0
		} else if leftOut {
			n = n.heartbeat()
		}
	}
	skipped = h.skipped
	h.skipped, h.stale, h.spokeAt = 0, n.event.Stale, n.at
	return n, skipped
}

func (h *hush) wants(event *api.Event, matched bool) (wanted bool) {
	switch seq := event.Position.Seq; event.Type {
	case api.EventPartial:
		if wanted = matched; wanted {
			h.owed = seq
		}
	case api.EventLocked:
		wanted, h.locked = h.locked < h.owed, seq
	case api.EventFinal:
		wanted, h.final = h.final < h.owed, seq
	case api.EventHeartbeat:
	default:
		wanted = true
	}
	return wanted || event.Stale != h.stale
}
