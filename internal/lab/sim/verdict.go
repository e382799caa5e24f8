package sim

import (
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

const (
	// verdictLimit is the promised wait from an acceptance until its verdict.
	verdictLimit = 3 * chain.SlotDuration
	// dropWindow is how long before or after a failure, or a sudden fall in capacity, a payment may be accepted and yet dropped.
	dropWindow = 500 * ms
	// cutoffSlack is how far a validator's clock may be ahead, when it chooses the last slot of an acceptance.
	cutoffSlack = 50 * ms
)

// verdicts judge what becomes of accepted payments: promises 5 and 8, and the drops of promise 9.
type verdicts struct {
	// accepted holds every sub-block, in order of its first acceptance. The time is up for the first due of them.
	accepted []*subBlock
	due      int
	// readNodes are those of a Scenario, which have no replica.
	readNodes []*server
	// excusedDrops counts the payments whose drop a failure explains.
	excusedDrops int
	// unknown counts those whose own validator was stale and had no verdict when the time was up. That is honest, but it is no answer.
	unknown int
}

// A verdict is what the judge knows of the fate of one sub-block.
type verdict struct {
	// nextSlot is the slot after that in which it was accepted, by the judge's own clock.
	nextSlot chain.Slot
	// lockedIn is the partial block of the locked chain that holds it, or nil.
	lockedIn *partial
	// Each sub-block is counted once for each kind of lateness.
	late, unheard bool
}

// awaitVerdict starts the clock of a sub-block that has accepted its first payment.
func (w *world) awaitVerdict(b *subBlock) {
	b.nextSlot = chain.SlotAt(w.chainClock.now().Add(cutoffSlack)) + 1
	w.verdicts.accepted = append(w.verdicts.accepted, b)
	w.after(verdictLimit+1, func() {
		w.verdicts.due++
		for _, n := range w.servers() {
			n.checkOverdue()
		}
		for _, s := range w.verdicts.readNodes {
			s.follower.checkOverdue()
		}
		if w.weather != stormy && !b.owner.dead && !b.owner.callsItselfCurrent() && !w.record.hasVerdict(b, b.owner.shown, b.owner.locked) {
			w.verdicts.unknown += len(b.sends)
		}
	})
}

func (n *node) checkOverdue() {
	if n.current != nil && n.current() {
		n.w.holdToVerdicts(n.name, &n.verdictsChecked, n.shown, n.locked)
	}
}

func (f *follower) checkOverdue() {
	if f != nil && f.current() {
		f.w.holdToVerdicts(f.name, &f.verdictsChecked, f.head, f.locked)
	}
}

// holdToVerdicts holds a node that calls itself current to every verdict whose time is up, beyond those that it has been checked for.
// A node that says that it is stale answers 'unknown', and owes nothing until it calls itself current again.
func (w *world) holdToVerdicts(name string, checked *int, shown, locked *partial) {
	for _, b := range w.verdicts.accepted[*checked:w.verdicts.due] {
		if !b.unheard && !w.record.hasVerdict(b, shown, locked) {
			b.unheard = true
			w.missMany(UnheardVerdict, len(b.sends), "%s calls itself current, and has no verdict on sub-block %v of v%d after %v",
				name, b.mark, b.lane, (w.now - b.acceptedAt).Round(ms))
		}
	}
	*checked = w.verdicts.due
}

// hasVerdict reports whether a node with this chain would say its last word on every payment of a sub-block.
func (r *record) hasVerdict(b *subBlock, shown, locked *partial) bool {
	if final := locked.final(); final.Slot >= b.lastSlot || b.lockedIn != nil && b.lockedIn.Seq <= final.Seq {
		return true
	}
	return !slices.ContainsFunc(b.sends, func(s *send) bool { // it may have expired, or another send may have settled it
		state, _ := r.trueVerdict(s, shown, locked)
		return !isVerdict(state)
	})
}

func isVerdict(state api.State) bool {
	return state == api.StateFinal || state == api.StateDropped || state == api.StateExpired
}

// judgeLock checks the promises about acceptances against the next locked partial block.
func (w *world) judgeLock(p *partial) {
	for _, b := range p.subBlocks {
		if b.locked, b.lockedIn = true, p; b.dropped {
			w.fail("%v holds sub-block %v of v%d, which was reported dropped", p, b.mark, b.lane)
		}
		if p.Slot > b.nextSlot && w.weather != stormy {
			w.missMany(LateInclusion, len(b.sends), "sub-block %v of v%d, accepted at %v, missed the next block", b.mark, b.lane, b.acceptedAt.Round(ms))
		}
	}
	if !p.Closes {
		return
	}
	w.wallets.undecided = slices.DeleteFunc(w.wallets.undecided, func(b *subBlock) bool {
		dropped := !b.locked && p.Slot >= b.lastSlot
		if w.weather != stormy { // a storm may leave no majority, and has failures all the time
			if w.judgeWait(b); dropped {
				w.judgeDrop(b)
			}
		}
		return b.locked || dropped
	})
}

// judgeEnd counts the verdicts that are overdue when a run ends, which no later lock will reveal.
func (w *world) judgeEnd() {
	if w.weather == stormy {
		return
	}
	for _, b := range w.wallets.undecided {
		w.judgeWait(b)
	}
	w.measure(ExcusedDrops, float64(w.verdicts.excusedDrops))
	w.measure(UnknownVerdicts, float64(w.verdicts.unknown))
}

// judgeWait times a verdict at the earliest moment at which anyone could know it.
func (w *world) judgeWait(b *subBlock) {
	if w.service != nil && w.service.lackedMajoritySince(b.acceptedAt) {
		return
	}
	waited := w.now - b.acceptedAt
	w.measure(SlowestVerdict, max(w.findings.figures[SlowestVerdict], float64(waited/ms)))
	if waited > verdictLimit && !b.late {
		b.late = true
		w.missAt(b.lane, LateVerdict, len(b.sends), "sub-block %v of v%d had no verdict for %v", b.mark, b.lane, waited)
	}
}

func (w *world) judgeDrop(b *subBlock) {
	if b.owner.dead && b.acceptedNear(b.owner.diedAt) || w.service != nil && w.service.mayDrop(b) {
		w.verdicts.excusedDrops += len(b.sends)
		return
	}
	w.missAt(b.lane, Dropped, len(b.sends), "sub-block %v of v%d was dropped, though nothing failed when it was accepted at %v", b.mark, b.lane, b.acceptedAt.Round(ms))
}

func (b *subBlock) acceptedNear(at time.Duration) bool {
	return (b.acceptedAt - at).Abs() <= dropWindow
}
