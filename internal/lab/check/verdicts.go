package check

import (
	"math"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// A moment is a time in four bytes: milliseconds from a day before the run. Zero means never.
type moment uint32

func (c *checker) momentOf(t time.Time) moment {
	return moment(max(1, (t.Sub(c.start) + 24*time.Hour).Milliseconds()))
}

func (c *checker) timeOf(m moment) time.Time {
	return c.start.Add(time.Duration(m)*time.Millisecond - 24*time.Hour)
}

func (m *moment) keepEarlier(other moment) {
	if *m == 0 || other != 0 && other < *m {
		*m = other
	}
}

// An earliest keeps the first of some moments, from any goroutine, and whether a fault stood between the node and the client that heard of it.
// Of two in one millisecond it keeps the one without that excuse.
type earliest struct{ packed atomic.Uint32 }

func (e *earliest) note(at moment, hindered bool) {
	packed := uint32(min(at, math.MaxInt32)) << 1
	if hindered {
		packed |= 1
	}
	for old := e.packed.Load(); (old == 0 || packed < old) && !e.packed.CompareAndSwap(old, packed); {
		old = e.packed.Load()
	}
}

func (e *earliest) at() moment     { return moment(e.packed.Load() >> 1) }
func (e *earliest) hindered() bool { return e.packed.Load()&1 == 1 }

// verdicts pairs acceptances with their verdicts where the chain has no settlement
// to note both on. That is rare, so these lists stay short.
type verdicts struct {
	awaited []acceptance
	noes    map[chain.ID][]no
}

type acceptance struct {
	id       chain.ID
	lastSlot chain.Slot
	at       moment
	// asked is the send. Its wallet waits at the same node for the verdict.
	asked history.Exchange
	lane  chain.Validator
}

// A no told a client that its sends with last slots up to this one had failed.
type no struct {
	lastSlot chain.Slot
	at       moment
}

// everySlot is the last slot of a no that covers a whole purchase.
const everySlot = chain.Slot(math.MaxUint64)

// awaitVerdict notes an acceptance, which the chain kept or dropped.
// One that it kept as void, such as a capture before its hold, is owed a no in time, although a later send may settle the purchase.
func (c *checker) awaitVerdict(s *history.Send, kept bool) {
	at := c.momentOf(s.Answered)
	if p := c.settlement(s.ID); p != nil && kept && c.headerOf(p).Slot <= s.Reply.Acceptance.LastSlot {
		p.accepted.note(at, false)
		return
	}
	c.verdicts.awaited = append(c.verdicts.awaited, acceptance{s.ID, s.Reply.Acceptance.LastSlot, at, s.Exchange, s.Lane})
}

func (c *checker) toldNo(id chain.ID, lastSlot chain.Slot, at time.Time) {
	c.verdicts.noes[id] = append(c.verdicts.noes[id], no{lastSlot, c.momentOf(at)})
}

func (c *checker) checkVerdicts() {
	for seq := range uint64(len(c.partials)) {
		for i, p := range c.paymentsIn(seq) {
			if rule, blamed := c.timeVerdict(p.accepted.at(), p.told.at(), p.told.hindered()); rule != "" {
				blamed.violate(Verdicts, rule, "payment %d of partial block %d", i, seq)
			}
		}
	}
	for _, a := range c.verdicts.awaited {
		var told moment
		due := c.timeOf(a.at).Add(c.promised.verdict)
		hindered := c.hindered(a.asked, due) || c.hindered(history.Exchange{Node: validatorName(a.lane)}, due)
		if p := c.settlement(a.id); p != nil {
			told = p.told.at()
		}
		for _, no := range c.verdicts.noes[a.id] {
			if no.lastSlot >= a.lastSlot {
				told.keepEarlier(no.at)
			}
		}
		if rule, blamed := c.timeVerdict(a.at, told, hindered); rule != "" {
			blamed.violate(Verdicts, rule, "%v with last slot %d", a.id, a.lastSlot)
		}
	}
}

// timeVerdict returns the rule that the wait broke, if any, and where to note that.
func (c *checker) timeVerdict(accepted, told moment, hindered bool) (rule string, blamed *findings) {
	if accepted == 0 {
		return "", nil
	}
	if told == 0 {
		return "an acceptance got no verdict", &c.findings
	}
	wait := c.timeOf(told).Sub(c.timeOf(accepted))
	c.figures.SlowestVerdictMS = max(c.figures.SlowestVerdictMS, wait.Milliseconds())
	if wait > c.outer.verdict || wait > c.promised.verdict && !hindered && c.majorityLasted(c.timeOf(accepted)) {
		return "a verdict came late", c.blame(wait <= c.outer.verdict)
	}
	return "", nil
}

// majorityLasted reports whether a majority was ready from an acceptance until its verdict was due.
func (c *checker) majorityLasted(accepted time.Time) bool {
	return c.majorityReady(accepted) && c.majorityUp(accepted.Add(c.promised.verdict))
}
