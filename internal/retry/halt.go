package retry

import "time"

const (
	// shortHalt is the longest silence that a subscriber waits out at its nearest node. That node may have been cut off with the proposer.
	shortHalt = 750 * time.Millisecond
	// haltAftermath is how long nodes may be stale, or ahead of each other, after a halt was seen.
	haltAftermath = time.Second
)

// A halt is a subscriber's evidence that the whole chain has stood still, as it does while a proposer is replaced.
// Large partial blocks then come in quick succession. Some node is briefly ahead, but fetching them from afar takes longer than waiting.
type halt struct {
	// These say who has answered the present round of questions with nothing new.
	ownLevel, otherLevel bool
	until                time.Duration
}

func (h *halt) noteLevel(own bool) {
	h.ownLevel, h.otherLevel = h.ownLevel || own, h.otherLevel || !own
}

// beginRound judges the last round only now. Nodes that are cut off with the subscriber's own answer sooner than those that are ahead.
func (h *halt) beginRound(now time.Duration) {
	if h.ownLevel && h.otherLevel {
		h.until = now + haltAftermath
	}
	h.forgetRound()
}

func (h *halt) forgetRound() { h.ownLevel, h.otherLevel = false, false }
