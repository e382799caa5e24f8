package sim

import (
	"maps"
	"slices"
	"time"

	"kestrel/chain"
)

// A split is a time in which keys run twice, so that each side of a partition has a majority. The chain may then fork.
//
// From its start, the record allows two locked chains, and what follows from that. The rest still binds: no node
// leaves what it has locked, each answers truly for its own side, and all halt once the sides are in touch.
type split struct {
	// common is what was locked when it began. It is nil in a run without one.
	common *partial
	// twins are the second machines, by seat. They are on the far side.
	twins map[chain.Validator]*validator
	far   []*validator
	until time.Duration
	// turncoats have lost a disk, and changed sides.
	turncoats []*validator
}

func (s *split) begun() bool { return s.common != nil }

// doubles reports whether a seat has been on both sides. The witnesses of one side cannot say what it did on the other.
func (s *split) doubles(v *validator) bool {
	return s.twins[v.index] != nil || slices.Contains(s.turncoats, v)
}

// checkRecentLock judges freshness once there may be two chains. Nobody can know how far the others have come, so only a recent lock is current.
func (p *process) checkRecentLock() {
	if age := p.w.now - p.locked.proposedAt; age > staleLimit && p.steady() < p.view.FreshUntil {
		p.w.fail("%s passes its lock on %v off as current, which is %v old", p.name, p.locked, age.Round(ms))
	}
}

// runTwice clones the hosts that two majorities have in common, with their markers and anchors, and keeps the sides apart.
func (w *world) runTwice(first *validator, lasts time.Duration) {
	w.runKeysTwice(first, w.majority()-w.minority(), w.majority(), lasts)
}

// runKeysTwice is runTwice for any number of keys. The near side has so many seats, those included.
func (w *world) runKeysTwice(first *validator, keys, near int, lasts time.Duration) {
	s, members := &w.split, w.group(first, w.committee().size())
	doubled := members[:keys]
	s.common, s.until, s.twins = w.record.tip(), w.now+lasts, map[chain.Validator]*validator{}
	s.far = slices.Clone(members[near:])
	w.say("FAULT: %v run twice for %v, and their twins reach only %v", doubled, lasts, s.far)
	for _, v := range doubled {
		twin := newValidator(w, v.index)
		twin.name, twin.disk, twin.spoke = v.name+"'", v.disk.backUp(), maps.Clone(v.spoke)
		if twin.note = v.note; v.marker != nil {
			twin.marker = new(*v.marker)
		}
		if twin.anchor = nil; v.anchor != nil {
			twin.anchor = new(*v.anchor)
		}
		s.twins[v.index], s.far = twin, append(s.far, twin)
		w.after(0, twin.start)
		w.after(lasts, func() { v.dropTwin(twin) })
	}
}

// dropTwin is the operator's removing the cause. Either host may be the one that stays.
func (v *validator) dropTwin(twin *validator) {
	w := v.w
	twin.lose()
	if w.chance(0.5) {
		w.say("%s goes on from the host of its twin", v.name)
		v.stop(0, true)
		v.disk, v.marker, v.records, v.anchor, v.anchorProves = twin.disk, twin.marker, twin.records, twin.anchor, twin.anchorProves
		w.chainClock.noteLoss()
	}
}

// apart reports whether two machines are on different sides of a split.
func (w *world) apart(a, b *validator) bool {
	return w.now < w.split.until && slices.Contains(w.split.far, a) != slices.Contains(w.split.far, b)
}

// addressee returns the process that a machine reaches at a seat, or nil.
func (w *world) addressee(from *validator, seat chain.Validator) *process {
	to := w.validators[seat]
	if w.apart(from, to) {
		if to = w.split.twins[seat]; to == nil {
			return nil
		}
	}
	return to.process
}

// lockRival notes a lock that contradicts the first chain.
func (r *record) lockRival(p *partial) {
	w := r.w
	if !w.split.begun() || !p.extends(w.split.common) {
		w.fail("both %v and %v are locked", r.tip(), p)
	}
	w.reached[Fork]++
	r.lockAside(p)
}

// lockAside lets nodes call a partial block locked, although it is not locked in the first chain.
func (r *record) lockAside(p *partial) {
	for ; !r.isLocked(p); p = p.parent {
		p.lockedAside = true
	}
}

// forked reports whether two chains are locked.
func (r *record) forked() bool {
	return slices.ContainsFunc(r.proposals, func(p *partial) bool { return p.lockedAside && p.Seq <= r.tip().Seq && r.locked[p.Seq] != p })
}

// undisputed returns the latest lock that every node must come to hold.
func (r *record) undisputed() *partial {
	if r.w.split.begun() {
		return r.w.split.common
	}
	return r.tip()
}
