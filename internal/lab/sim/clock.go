package sim

import (
	"time"
)

const (
	// futureLimit is how far ahead of the chain's true time a block's slot may begin.
	futureLimit = 2 * time.Second
	// clockSlack is how far a validator's chain time may be off, apart from drift.
	// It took that time over a link that may have been slow in one direction only.
	clockSlack = 750 * ms
)

// chainClock is the simulator's own idea of chain time, against which it judges the validators'.
// It is the true time plus an offset, which only a cold start under wrong clocks may change.
type chainClock struct {
	w *world
	// offset was measured at the time anchoredAt. It holds only while anchored is set.
	offset, anchoredAt time.Duration
	anchored           bool
	// misled says that most wall clocks have been wrong at some point, so that a cold start may have believed them.
	misled bool
}

// now returns the time that a wallet would get from a current node.
func (c *chainClock) now() time.Time { return c.w.trueTime().Add(c.offset) }

func (c *chainClock) mostWrong() bool {
	return c.w.count(func(v *validator) bool { return v.clockError != 0 }) > c.w.minority()
}

func (c *chainClock) noteWallClocks() { c.misled = c.misled || c.mostWrong() }

// noteLoss allows a cold start, if those who have lost the time are enough to rejoin without any other: all but one, or a majority with enough anchors.
func (c *chainClock) noteLoss() {
	hasLost := func(v *validator) bool { return v.freshMarker() == nil || !v.marker.hasTime }
	lost, withAnchors := c.w.count(hasLost), c.w.count(func(v *validator) bool { return hasLost(v) && v.anchor != nil })
	if lost > 2*c.w.minority() || lost >= c.w.majority() && withAnchors > c.w.minority() {
		c.anchored = false
	}
}

// noteLock adopts the time that a cold start has chosen, once a majority and all who vote agree on it.
func (c *chainClock) noteLock() {
	w := c.w
	if c.anchored {
		if c.mostWrong() {
			w.reached[WrongClocks]++
		}
		return
	}
	// A validator that is down may still have the time from before, so the voters' word alone is enough too.
	if !c.anchorOn(func(*validator) bool { return true }) {
		c.anchorOn(func(v *validator) bool { return v.process != nil && v.process.view.Voting })
	}
}

// anchorOn adopts the time of the validators that count, if those who have one agree, and are most of the committee.
func (c *chainClock) anchorOn(counts func(*validator) bool) bool {
	w := c.w
	voters, earliest, latest := 0, time.Duration(1<<62), time.Duration(-1<<62)
	for _, v := range w.validators {
		if m := v.freshMarker(); m != nil && m.hasTime && counts(v) {
			if earliest, latest = min(earliest, m.chainOffset-dawn), max(latest, m.chainOffset-dawn); v.isMember() {
				voters++
			}
		}
	}
	if voters >= w.majority() && latest-earliest < clockSlack/2 {
		c.offset, c.anchoredAt, c.anchored = (earliest+latest)/2, w.now, true
	}
	return c.anchored
}

// check holds a voting validator's chain time to the time that has elapsed.
func (c *chainClock) check(p *process) {
	if !c.anchored || !p.view.Voting {
		return
	}
	off := time.Unix(0, int64(p.steady()+p.view.ChainOffset)).Sub(c.now())
	if off.Abs() > clockSlack+(c.w.now-c.anchoredAt)/1000 {
		c.w.fail("the chain time of %s is off by %v", p.name, off)
	}
}

// checkProposal finds a block that is dated in the future, which would expire purchases early.
func (c *chainClock) checkProposal(p *partial) {
	ahead := p.Slot.Start().Sub(c.w.trueTime())
	if !c.misled && ahead > futureLimit || c.anchored && ahead-c.offset > futureLimit {
		c.w.fail("%v is dated %v ahead, and chain time %v", p, ahead, c.offset)
	}
}
