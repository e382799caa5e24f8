package check

import (
	"slices"
	"sort"
	"time"

	"kestrel/internal/lab/history"
)

// A timeline holds when each higher seq was first heard of.
type timeline []milestone

type milestone struct {
	seq uint64
	at  time.Time
}

func (t *timeline) add(seq uint64, at time.Time) {
	if n := len(*t); n == 0 || seq > (*t)[n-1].seq {
		*t = append(*t, milestone{seq, at})
	}
}

// passed reports whether something after seq had been heard of before the deadline.
func (t *timeline) passed(seq uint64, deadline time.Time) (milestone, bool) {
	if t == nil {
		return milestone{}, false
	}
	i := sort.Search(len(*t), func(i int) bool { return (*t)[i].seq > seq })
	if i == len(*t) {
		return milestone{}, false
	}
	return (*t)[i], (*t)[i].at.Before(deadline)
}

func (h *host) heardFinal(node string, seq uint64, at time.Time) {
	if h.finalsByNode[node] == nil {
		h.finalsByNode[node] = new(timeline)
	}
	h.finalsByNode[node].add(seq, at)
	h.finals.add(seq, at)
}

// checkCurrent checks an answer that was not marked stale. It counts from when
// the question was asked, so a slow client cannot make a node look behind.
func (h *host) checkCurrent(e history.Exchange, seq uint64) {
	if m, passed := h.finalsByNode[e.Node].passed(seq, e.Asked); passed {
		h.violate(h.freshnessPromise(e.Node, e.Asked), "a node went back on what it had called final",
			"%s answered as of partial block %d, %v after it had shown %d", e.Node, seq, e.Asked.Sub(m.at), m.seq)
	} else if m, passed := h.finals.passed(seq, e.Asked.Add(-h.promised.stale)); passed {
		h.blame(e.Asked.Sub(m.at) <= h.outer.stale).violate(h.freshnessPromise(e.Node, e.Asked), "an old answer was not marked stale",
			"%s answered as of partial block %d, %v after %d was final", e.Node, seq, e.Asked.Sub(m.at), m.seq)
	}
}

// checkCaughtUp checks an answer from a node that has come back with an old or empty disk. Calling it stale is no excuse.
func (h *host) checkCaughtUp(e history.Exchange, seq uint64) {
	for _, f := range h.lostDisks[e.Node] {
		// A current node may lag, and so may one that has caught up with it.
		if m, passed := h.finals.passed(seq, f.From.Add(-h.promised.stale)); passed && e.Asked.After(f.Until) {
			h.violate(SafeReturn, "a node answered from an old disk", "%s answered as of partial block %d, although %d was final before it stopped", e.Node, seq, m.seq)
		}
	}
}

// lostDisks returns the faults after which each node came back with an old or empty disk.
func lostDisks(faults []*history.Fault) map[string][]*history.Fault {
	byNode := map[string][]*history.Fault{}
	for _, f := range faults {
		if (f.Do == history.DoWipe || f.Do == history.DoRewind) && !f.Until.IsZero() {
			for _, node := range f.Nodes {
				byNode[node] = append(byNode[node], f)
			}
		}
	}
	return byNode
}

// checkSilence checks how long before its end a subscription had its last event, heartbeats included. No other rule sees a stream that just stops.
func (h *host) checkSilence(s *stream, until time.Time) {
	from, silence := s.heard, until.Sub(s.heard)
	if silence <= h.promised.verdict || h.struck(s, from, until) {
		return
	}
	h.blame(silence <= h.outer.stale).violate(HonestStream, "a stream fell silent", "%v heard nothing for %v, %v into the run", s, silence, from.Sub(h.start))
}

// checkStandstill finds a subscription that went on talking to its end, but without the locks that its node had long had.
func (h *host) checkStandstill(s *stream, until time.Time) {
	due := until.Add(-h.outer.stale)
	if m, passed := h.finalsByNode[s.node].passed(max(s.locked, s.fromSeq), due); passed && s.confirmed.Before(due) && s.heard.After(due) && !h.struck(s, s.confirmed, until) {
		h.blame(true).violate(HonestStream, "a stream stopped short of its node", "%v had no lock beyond partial block %d, %v after %d was final there", s, s.locked, until.Sub(m.at), m.seq)
	}
}

// struck reports whether a fault lay on a stream's node or link at any time between two others.
func (c *checker) struck(s *stream, from, until time.Time) bool {
	return c.nearby.anyDuring(from, until, func(f *history.Fault) bool {
		return (slices.Contains(f.Nodes, s.node) || crosses(f, s.opened)) && covers(f, from, until.Sub(from), c.recovery(f))
	})
}

// lateHeartbeats is how many old heartbeats in a row show a node at fault. One or
// two may have been true when they were written, and then lain in a buffer.
const lateHeartbeats = 3

func (h *host) checkHeartbeat(s *stream, e *history.Event) {
	written := h.earliestWritten(s, e.At)
	m, passed := h.finals.passed(e.Position.Seq, written.Add(-h.promised.stale))
	if !passed || e.Stale {
		s.lateHeartbeats, s.veryLateHeartbeats = 0, 0
		return
	}
	if s.veryLateHeartbeats++; written.Sub(m.at) <= h.outer.stale {
		s.veryLateHeartbeats = 0
	}
	if s.lateHeartbeats++; s.lateHeartbeats >= lateHeartbeats {
		h.blame(s.veryLateHeartbeats < lateHeartbeats).violate(h.freshnessPromise(s.node, e.At), "a stalled stream was not marked stale",
			"%v stood at partial block %d, %v after %d was final", s, e.Position.Seq, e.At.Sub(m.at), m.seq)
	}
}

// freshnessPromise returns which promise a node breaks by passing off old state.
func (c *checker) freshnessPromise(node string, at time.Time) Promise {
	if first, struck := c.firstStruck[node]; struck && first.Before(at) {
		return SafeReturn
	}
	return HonestStream
}
