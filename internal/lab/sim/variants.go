package sim

import (
	"slices"
	"time"
)

// The moments of the variants.
const (
	ChangedSides Moment = "lost disk that changes sides in a split"
	OldRecord    Moment = "start with an old record"
	OddAmount    Moment = "amount declined as odd"
	MovedRest    Moment = "odd amount that leaves a whole balance"
)

// A variant is one of some other weathers, with a change to its plan.
type variant struct {
	of   []Weather
	with func(plan, dice) plan
}

func variantOf(weather Weather) (v variant, ok bool) {
	v, ok = map[Weather]variant{
		stormyGrowthClocks: {[]Weather{stormyGrowth, stormyGrowth, stormyFounders, stormyOldEpochs}, plan.withWrongClocks},
		stormyTwinsLosses:  {[]Weather{stormyTwins}, plan.withTurncoats},
		stormyOldRecords:   {[]Weather{stormy, stormyBackups, stormyChanges}, plan.withOldRecords},
		stormyAnchors:      {anchoredStorms, plan.withAnchors},
		stormySomeAnchors:  {anchoredStorms, plan.withSomeAnchors},
		stormyRefunds:      {[]Weather{stormyRetail}, plan.withRefunds},
		stormyHomes:        {[]Weather{stormy, stormyRetail, stormyChanges}, plan.withHomes},
		stormyUnits:        {[]Weather{stormyRetail, stormyRetail, stormyKeys, stormyRequests}, plan.withUnits},
	}[weather]
	return v, ok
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
