package sim

import (
	"fmt"
	"slices"
	"time"
)

func (w *world) cutOff(v *validator, lasts time.Duration) { w.partition([]*validator{v}, lasts) }

// cutOffMinority leaves a proposer someone to show its partial blocks to, which is what it takes to revoke one.
func (w *world) cutOffMinority(v *validator, lasts time.Duration) {
	w.partition(w.group(v, w.committee().size()/2), lasts)
}

func (w *world) partition(side []*validator, lasts time.Duration) {
	w.sever(fmt.Sprint("around ", side), lasts, func(from, to *validator) bool {
		return slices.Contains(side, from) != slices.Contains(side, to)
	})
}

func (w *world) cutOneWay(v *validator, lasts time.Duration) {
	side := w.group(v, 1+w.IntN(w.majority()))
	out := w.chance(0.5)
	w.sever(fmt.Sprint(map[bool]string{true: "out of ", false: "into "}[out], side), lasts, func(from, to *validator) bool {
		return slices.Contains(side, from) == out && slices.Contains(side, to) != out
	})
}

func (w *world) cutAtRandom(_ *validator, lasts time.Duration) {
	share := pick(w.dice, 0.15, 0.4)
	w.sever("chosen at random", lasts, func(_, _ *validator) bool { return w.chance(share) })
}

func (w *world) sever(which string, lasts time.Duration, matches func(from, to *validator) bool) {
	held := w.chance(0.4)
	w.say("FAULT: links %s are %s for %v", which, map[bool]string{true: "held", false: "cut"}[held], lasts)
	w.eachLink(matches, func(l *link) {
		if held {
			l.heldUntil = max(l.heldUntil, w.now+lasts)
		} else {
			l.cutUntil = max(l.cutUntil, w.now+lasts)
		}
	})
}

func (w *world) degradeLinks(v *validator, lasts time.Duration) {
	side, slow := w.group(v, pick(w.dice, 1, w.size)), w.chance(0.5)
	w.say("FAULT: links out of %v are %s for %v", side, map[bool]string{true: "slow", false: "lossy"}[slow], lasts)
	w.eachLink(func(from, _ *validator) bool { return slices.Contains(side, from) }, func(l *link) {
		if slow {
			l.slowUntil = w.now + lasts
		} else {
			l.lossyUntil = w.now + lasts
		}
	})
}

func (w *world) eachLink(matches func(from, to *validator) bool, change func(*link)) {
	for _, from := range w.validators {
		for _, to := range w.validators {
			if matches(from, to) {
				change(&w.network.links[from.index][to.index])
			}
		}
	}
}

// stall stops the chain for a while.
func (w *world) stall(first *validator, lasts time.Duration) {
	if lasts = max(lasts, 500*ms); w.now+lasts < w.healAt {
		for _, v := range w.group(first, w.majority()) {
			w.cutOff(v, lasts)
		}
	}
}

// starve lets only heartbeats reach these validators. They follow the rounds and are witnesses, but get no partial blocks.
func (w *world) starve(victims []*validator, lasts time.Duration) {
	w.say("FAULT: only heartbeats reach %v for %v", victims, lasts)
	w.eachLink(func(_, to *validator) bool { return slices.Contains(victims, to) }, func(l *link) { l.starvedUntil = w.now + lasts })
}

// starveMajority is the worst case for the end of an epoch, if the next committee can do without these validators.
func (w *world) starveMajority(first *validator, lasts time.Duration) {
	old := w.record.tip().committee
	victims := slices.DeleteFunc(w.group(first, w.size), func(v *validator) bool { return !old.has(v.index) || v.index == w.record.tip().Next })
	w.starve(victims[:min(old.majority(), len(victims))], lasts)
}
