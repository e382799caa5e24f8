package sim

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/recovery"
)

// The moments of the variants.
const (
	AddedByRestart   Moment = "validator added by a restart"
	RekeyedByRestart Moment = "new key from a restart"
	LostKeptDisks    Moment = "lost disks of most that a restart keeps"
	OutlivedLoss     Moment = "lock after the loss of most disks that a restart keeps"
	StrandedRestart  Moment = "restart stranded by lost disks"
	ChangedSides     Moment = "lost disk that changes sides in a split"
	OldRecord        Moment = "start with an old record"
	OddAmount        Moment = "amount declined as odd"
	MovedRest        Moment = "odd amount that leaves a whole balance"
)

// A variant is one of some other weathers, with a change to its plan.
type variant struct {
	of   []Weather
	with func(plan, dice) plan
}

func variantOf(weather Weather) (v variant, ok bool) {
	v, ok = map[Weather]variant{
		stormyRestartSeats:  {[]Weather{stormy}, plan.withRestartSeats},
		stormyRestartLosses: {[]Weather{stormy}, plan.withRestartLosses},
		stormyGrowthClocks:  {[]Weather{stormyGrowth, stormyGrowth, stormyFounders, stormyOldEpochs}, plan.withWrongClocks},
		stormyTwinsLosses:   {[]Weather{stormyTwins}, plan.withTurncoats},
		stormyOldRecords:    {[]Weather{stormy, stormyBackups, stormyChanges}, plan.withOldRecords},
		stormyAnchors:       {anchoredStorms, plan.withAnchors},
		stormySomeAnchors:   {anchoredStorms, plan.withSomeAnchors},
		stormyRefunds:       {[]Weather{stormyRetail}, plan.withRefunds},
		stormyUnits:         {[]Weather{stormyRetail, stormyRetail, stormyKeys, stormyRequests}, plan.withUnits},
	}[weather]
	return v, ok
}

func (p plan) withRestartSeats(d dice) plan {
	p.size = max(p.size, 3)
	p = p.withChanges(d)
	p.probesRestarts, p.restartsReseat, p.realCalls = true, true, d.chance(0.5)
	p.changeGap, p.faultGap, p.healAt = 20*time.Second, max(p.faultGap, 800*ms), p.healAt+3*time.Second
	p.faults = append(p.faults, (*world).signRestart, (*world).stall)
	p.story = func(w *world) {
		w.every(time.Second, 3*time.Second, func() { w.strike((*world).cutChangeShort, w.validators[w.record.tip().Next]) })
	}
	return p
}

func (p plan) withRestartLosses(d dice) plan {
	p = p.withRestartSeats(d)
	p.restartsReseat, p.restartsLoseDisks = d.chance(0.3), true
	return p
}

func (p plan) withWrongClocks(d dice) plan {
	p.wrongClocks = pick(d, 1, (p.size-1)/2, p.size)
	for range 1 + len(p.faults)/2 {
		p.faults = append(p.faults, (*world).setClock)
	}
	return p
}

func (p plan) withTurncoats(dice) plan {
	story := p.story
	p.story = func(w *world) {
		story(w)
		w.every(200*ms, 1500*ms, w.changeSides)
	}
	return p
}

func (p plan) withOldRecords(d dice) plan {
	p.realCalls, p.seals, p.healAt = true, p.size-p.spares > 1 && d.chance(0.5), p.healAt+3*time.Second
	for range 1 + len(p.faults)/3 {
		p.faults = append(p.faults, (*world).stallRecord, (*world).restoreImage)
	}
	return p
}

func (p plan) withUnits(dice) plan {
	p.hasIssuer, p.hasUnits = true, true
	return p
}

// reseat has a restart add a validator and replace keys, as long as those that keep theirs are a majority of both committees.
func (rs *restarts) reseat(r *restart) (edits []chain.Edit) {
	w, o := rs.w, &rs.w.operators
	for _, v := range w.group(pick(w.dice, w.validators...), 1+w.IntN(3)) {
		switch stays := r.next.has(v.index); {
		case stays && r.keepers() > max(r.next.majority(), r.base.committee.majority()):
			key := o.newKey()
			r.next.keys[v.index], pick(w.dice, r.rekeyed, r.arriving)[v] = key.Public(), key
			edits = append(edits, chain.Edit{Kind: chain.RekeyValidator, Validator: v.index, Key: key.Public()})
		case !stays && !r.base.committee.has(v.index) && int(v.index) <= o.seatsUsed() && 2*r.keepers() > r.next.size()+1:
			edits = append(edits, o.add(r.change, v))
		default:
			continue
		}
		r.newKeys = append(r.newKeys, v)
	}
	return edits
}

// loseKeptDisks empties the disks of a majority of a restart's validators, but leaves one that has consented. It strikes once in a run.
func (rs *restarts) loseKeptDisks(r *restart) {
	w := rs.w
	kept := slices.DeleteFunc(w.group(pick(w.dice, w.validators...), w.size), func(v *validator) bool { return !r.keeps(v) })
	anyLost := slices.ContainsFunc(w.validators, func(v *validator) bool { return v.memory != intact })
	if rs.bereft != nil || anyLost || len(kept) <= r.next.majority() || w.now >= w.healAt {
		return
	}
	rs.bereft = r
	w.reached[LostKeptDisks]++
	for _, v := range kept[:r.next.majority()] {
		w.crash(v, w.between(0, 300*ms))
		v.wipe()
	}
}

// stranded reports the known halts of a restart before its first lock. Either only disks that have since been lost had its base,
// or it has lost most of its disks, and all its validators say so.
func (rs *restarts) stranded() bool {
	w := rs.w
	return slices.ContainsFunc(rs.drafted, func(r *restart) bool {
		silent := func(v *validator) bool { return v.process == nil || v.process.view.Wait.Because != recovery.DisksLost }
		hasBase := func(v *validator) bool {
			return v.replica == nil || w.record.find(v.replica.Head().Header.Hash).extends(r.base)
		}
		forgot := func(v *validator) bool { return r.keeps(v) && v.memory != intact }
		lostBase := r.change == w.operators.underWay && slices.ContainsFunc(w.validators, forgot) && !slices.ContainsFunc(w.validators, hasBase)
		bereft := r == rs.bereft && (!slices.ContainsFunc(w.members(), silent) || !slices.ContainsFunc(w.members(), hasBase))
		return w.record.tip().committee.epoch < r.next.epoch && (lostBase || bereft)
	})
}

// changeSides gives an honest validator an old or empty disk during a split, and puts it on the other side.
// Its record goes back too only if fewer keys run twice than seals withstand, since it then counts among those.
func (w *world) changeSides() {
	s, v := &w.split, pick(w.dice, w.validators...)
	if w.now >= s.until || s.twins[v.index] != nil || !w.mayLose(rewound, 0, v) {
		return
	}
	if len(s.twins)+w.reached[OldRecord] < toleratedOf(w.size) {
		w.restoreImage(v, w.between(0, 100*ms))
	} else {
		w.forget(v, w.between(0, 100*ms))
	}
	w.say("FAULT: %s changes sides", v.name)
	w.reached[ChangedSides]++
	if s.turncoats = append(s.turncoats, v); slices.Contains(s.far, v) {
		s.far = slices.DeleteFunc(s.far, func(other *validator) bool { return other == v })
	} else {
		s.far = append(s.far, v)
	}
}

// stallRecord keeps a validator from noting its progress, for which it does not wait.
func (w *world) stallRecord(v *validator, lasts time.Duration) {
	w.say("FAULT: %s cannot note its progress for %v", v.name, 3*lasts)
	v.recordStalledUntil = min(w.now+3*lasts, w.healAt)
}

// restoreImage takes a whole host back to an earlier time, so that its records agree with its old disk.
func (w *world) restoreImage(v *validator, lasts time.Duration) {
	if w.reboot(v, lasts); len(v.backups) == 0 {
		return
	}
	if image := pick(w.dice, v.backups...); w.mayLose(rewound, image.epoch, v) {
		w.say("FAULT: %s goes back to an image of its host", v.name)
		w.reachIf(OldRecord, v.records != image.recordsThen)
		v.records = image.recordsThen
		v.replaceDisk(image.backUp(), rewound)
	}
}
