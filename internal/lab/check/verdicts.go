package check

import (
	"math"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// A moment is a time in four bytes: milliseconds from a day before the run. Zero means never.
type moment uint32

func (c *checker) momentOf(t time.Time) moment {
	return moment(max(1, (t.Sub(c.start) + 24*time.Hour).Milliseconds()))
}

func (m *moment) keepEarlier(other moment) {
	if *m == 0 || other != 0 && other < *m {
		*m = other
	}
}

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
}

// A no told a client that its sends with last slots up to this one had failed.
type no struct {
	lastSlot chain.Slot
	at       moment
}

// everySlot is the last slot of a no that covers a whole purchase.
const everySlot = chain.Slot(math.MaxUint64)

// awaitVerdict notes an acceptance, which the chain kept or dropped.
func (c *checker) awaitVerdict(s *history.Send, kept bool) {
	at := c.momentOf(s.Answered)
	if p := c.settlement(s.ID); p != nil && kept {
		p.accepted.keepEarlier(at)
		return
	}
	c.verdicts.awaited = append(c.verdicts.awaited, acceptance{s.ID, s.Reply.Acceptance.LastSlot, at})
}

func (c *checker) toldNo(id chain.ID, lastSlot chain.Slot, at time.Time) {
	c.verdicts.noes[id] = append(c.verdicts.noes[id], no{lastSlot, c.momentOf(at)})
}

func (c *checker) checkVerdicts() {
	for seq := range uint64(len(c.partials)) {
		for i, p := range c.paymentsIn(seq) {
			if rule := c.timeVerdict(p.accepted, p.told); rule != "" {
				c.violate(Verdicts, rule, "payment %d of partial block %d", i, seq)
			}
		}
	}
	for _, a := range c.verdicts.awaited {
		var told moment
		if p := c.settlement(a.id); p != nil {
			told = p.told
		}
		for _, no := range c.verdicts.noes[a.id] {
			if no.lastSlot >= a.lastSlot {
				told.keepEarlier(no.at)
			}
		}
		if rule := c.timeVerdict(a.at, told); rule != "" {
			c.violate(Verdicts, rule, "%v with last slot %d", a.id, a.lastSlot)
		}
	}
}

// timeVerdict returns the rule that the wait broke, if any.
func (c *checker) timeVerdict(accepted, told moment) (rule string) {
	if accepted == 0 {
		return ""
	}
	if told == 0 {
		return "an acceptance got no verdict"
	}
	wait := int64(told) - int64(accepted)
	c.figures.SlowestVerdictMS = max(c.figures.SlowestVerdictMS, wait)
	if c.limits.Verdict > 0 && wait > c.limits.Verdict.Milliseconds() {
		return "a verdict came late"
	}
	return ""
}
