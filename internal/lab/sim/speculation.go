package sim

import (
	"time"

	"kestrel/internal/protocol/health"
)

// ExecutedAhead is reached by a partial block of which some payments had been executed before it came.
const ExecutedAhead Moment = "partial block that was executed ahead"

// realLeastPlanned is about the shipped default.
const realLeastPlanned = 512

// speculation is the goroutine that executes what a process expects of the next partial block. It and the loop execute in turn.
type speculation struct {
	waking    bool
	busyUntil time.Duration
	pace      health.Meter
}

// leastPlanned is in proportion to a scenario's processors. Other runs have too few payments ever to reach
// the default, so two validators in three plan for a single one. The third checks their results from the start.
func (v *validator) leastPlanned() int {
	if s := v.w.scenario; s != nil {
		return 1 + int(realLeastPlanned*min(s.limits.execution/realExecution, 1))
	}
	return min(int(v.index+1)%3, 1)
}

// speculate takes the steps that the core has left. In a storm some come late, so that they meet another head, or a merge.
func (p *process) speculate() {
	s, w := &p.speculation, p.w
	if s.waking || !p.replica.Speculator.Busy() {
		return
	}
	wait := max(s.busyUntil, p.busyUntil, p.pausedUntil, w.now) - w.now
	if w.now < w.healAt && w.weather == stormy && w.chance(0.1) {
		wait += w.between(0, 150*ms)
	}
	s.waking = true
	w.after(wait, func() {
		if s.waking = false; p.dead {
			return
		}
		if w.now >= max(p.busyUntil, p.pausedUntil) {
			payments := p.replica.Speculator.Step()
			took := p.perPayment * time.Duration(payments)
			s.busyUntil = w.now + took
			s.pace.Add(p.steady(), took, payments)
		}
		p.speculate()
	})
}
