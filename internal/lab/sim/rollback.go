package sim

import "time"

// withRollbacks stages, in half of the runs, what a plain storm seldom has: a node that takes back a partial block,
// and then needs a snapshot. A run with a story of its own is left alone.
func (p plan) withRollbacks(d dice) plan {
	if p.story != nil || d.chance(0.5) {
		return p
	}
	p.size, p.checkpointEvery, p.retain = max(p.size, p.spares+5), 2, 1
	p.story = func(w *world) {
		w.every(time.Second, 3*time.Second, func() { w.traps = append(w.traps, trap{Proposal, (*world).strandProposer}) })
	}
	return p
}

// strandProposer cuts it off with a minority, for long enough that the others go on without them.
func (w *world) strandProposer(v *validator, _ time.Duration) {
	w.partition(w.group(v, (w.committee().size()-1)/2), min(w.between(time.Second, 3*time.Second), w.healAt-w.now))
}
