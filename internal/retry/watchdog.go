package retry

import (
	"time"

	"kestrel/api"
)

const (
	// HeadStart is how long a node has to itself, beyond its usual round trip, before the client also turns to others.
	HeadStart = 100 * time.Millisecond
	// WakingHeadStart is the same for an idle client's first question. A till and then a wallet may each lose it in one sale.
	WakingHeadStart = HeadStart / 2
	// UsualFinality is how long a wait for a receipt to become final goes on before its node is watched.
	UsualFinality = time.Second
	// FinalityHold is how long a node is asked to hold that wait, so that one question is enough.
	FinalityHold = 1500 * time.Millisecond
	// SaleSilence is how long a node may show no progress during a sale before it is asked for its status.
	SaleSilence = 250 * time.Millisecond
	// quietSilence is the same while the client knows of no sale. A quiet subscription's heartbeats come sooner, so a node that is well is not asked.
	quietSilence = 450 * time.Millisecond
	// loneSilence is the same for a client with no other node to move to.
	loneSilence = 1250 * time.Millisecond
	// longestWatchPause bounds the pauses between rounds of questions, which double while the whole chain stands still.
	longestWatchPause = 2 * time.Second
)

// A Watchdog guards the waits at one node that bring no steady events: tills' and quiet subscriptions'. It asks that
// node for its status. If the answer is overdue or shows no progress, it asks others, and the waits move to the first that is ahead.
type Watchdog struct {
	node   int
	others candidates
	// head is the latest partial block that the node has shown, at heardAt.
	head    uint64
	heardAt time.Duration
	// pause is zero until the node has been asked in this silence. Then it is the time before the next round, at askAt.
	pause, askAt time.Duration
}

// NewWatchdog returns the watchdog for one of so many nodes.
func NewWatchdog(node, nodes int) *Watchdog {
	return &Watchdog{node: node, others: candidates{nodes: nodes}}
}

// Resume begins a watch after a time without waits.
func (w *Watchdog) Resume() { w.pause, w.others.unanswered = 0, 0 }

// Heard notes how far the node has got, by any answer or event.
func (w *Watchdog) Heard(seq uint64, now time.Duration) {
	if seq != w.head {
		w.head, w.heardAt = seq, now
		w.Resume()
	}
}

// Ask returns the nodes to ask for their status now, and when to call it again.
func (w *Watchdog) Ask(selling bool, roundTrip, now time.Duration) (nodes []int, again time.Duration) {
	due := w.heardAt + quietSilence
	switch {
	case w.pause > 0:
		due = w.askAt
	case w.others.nodes == 1:
		due = w.heardAt + loneSilence
	case selling:
		due = w.heardAt + SaleSilence
	}
	switch {
	case now < due:
		return nil, min(due, now+SaleSilence) // A sale may begin meanwhile.
	case w.pause == 0:
		w.pause, w.askAt = HeadStart, now+HeadStart+roundTrip
	default:
		nodes = w.others.next(w.node)
		w.pause, w.askAt = min(2*w.pause, longestWatchPause), now+w.pause
	}
	return append(nodes, w.node), min(w.askAt, now+SaleSilence)
}

// Prefers reports whether the waits should move to another node, which has answered as of a position.
func (w *Watchdog) Prefers(asOf api.AsOf) bool {
	w.others.unanswered = 0
	return w.pause > 0 && !asOf.Stale && asOf.Seq >= w.head+lead
}

// candidates chooses the other nodes to ask in a silence.
type candidates struct {
	nodes int
	// unanswered counts the rounds since one of them answered. Each doubles how many are asked, or a few silent nodes would hide all the rest.
	unanswered int
}

func (c *candidates) next(except int) (nodes []int) {
	for node := 0; node < c.nodes && len(nodes) < mostCandidates<<c.unanswered; node++ {
		if node != except {
			nodes = append(nodes, node)
		}
	}
	c.unanswered = min(c.unanswered+1, mostDoublings)
	return nodes
}
