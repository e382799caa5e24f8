package sim

import (
	"slices"

	"kestrel/internal/lab/scenario"
)

// stall stops the node again and again, for as long as the fault is in force.
func (s *server) stall(in *injection) {
	w := s.w
	running, stopped := scenario.DrawStall(in.Percent, w.Rand)
	s.setSpeed()
	w.after(running, func() {
		if !slices.Contains(s.run.inForce, in) {
			return
		}
		if s.pausedUntil = max(s.pausedUntil, w.now+stopped); s.validator != nil && s.validator.process != nil {
			p := s.validator.process
			p.pausedUntil = max(p.pausedUntil, w.now+stopped)
		}
		w.after(stopped, func() { s.stall(in) })
	})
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
