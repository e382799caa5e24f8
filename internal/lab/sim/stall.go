package sim

import (
	"slices"
	"time"

	"kestrel/internal/lab/scenario"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/tree"
)

// stall stops the node again and again, for as long as the fault is in force.
func (s *server) stall(in *injection) {
	w := s.w
	running, stopped := scenario.DrawStall(in.Percent, w.Rand)
	s.setSpeed()
	if f := s.follower; f != nil && !f.napping {
		f.nap(in)
	}
	w.after(running, func() {
		if !slices.Contains(s.run.inForce, in) {
			return
		}
		if s.pausedUntil = max(s.pausedUntil, w.now+stopped); s.validator != nil && s.validator.process != nil {
			if s.validator.process.pause(stopped); stopped >= longStop {
				s.validator.longStopCountsUntil = w.now + stopped + afterStop
			}
		}
		w.after(stopped, func() { s.stall(in) })
	})
}

// nap measures a read node's stalls, while there can be any.
func (f *follower) nap(in *injection) {
	began := f.w.now
	f.napping = true
	f.after(tree.Nap, func() {
		stalling := f.stalls.Woke(f.w.now - began)
		f.node.Stalling(stalling)
		if f.napping = stalling || slices.Contains(f.run.inForce, in); f.napping {
			f.nap(in)
		}
	})
}

// As in the real driver, a process misses a stop of under shortestNoticed, and misjudges the beginning of a longer one.
const shortestNoticed, misjudged = 4 * ms, ms

// pause stops the process, which finds that out as it wakes.
func (p *process) pause(lasts time.Duration) {
	from := max(p.pausedUntil, p.w.now)
	if p.pausedUntil = max(p.pausedUntil, p.w.now+lasts); p.pausedUntil-from >= shortestNoticed {
		toSteady := p.steady() - p.w.now
		p.stalls = append(p.stalls, health.Stall{From: from + misjudged + toSteady, To: p.pausedUntil + toSteady})
	}
}

// setSpeed slows a validator's processors by what its host loses. Work that has begun does not notice a stop, so it takes that much longer instead.
func (s *server) setSpeed() {
	if s.validator == nil || s.validator.process == nil {
		return
	}
	speed := s.speed
	for _, in := range s.run.inForce {
		if in.Do == scenario.Stall && slices.Contains(in.targets, s) {
			speed *= 1 - in.Percent/100
		}
	}
	s.validator.process.runAt(speed)
}
