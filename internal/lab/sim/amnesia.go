package sim

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/state/store"
)

// forget restarts a validator on an empty or an old disk, right up to the limits of what is promised.
// A loss counts until its validator has rejoined.
func (w *world) forget(v *validator, lasts time.Duration) {
	w.crash(v, lasts)
	if len(v.backups) > 0 && w.chance(w.backupShare) {
		if backup := v.backups[pick(w.dice, len(v.backups)-1, w.IntN(len(v.backups)))]; w.mayLose(rewound, backup.epoch, v) {
			w.say("FAULT: %s gets an old disk", v.name)
			v.replaceDisk(backup.backUp(), rewound)
			w.noteRestoredPermissions()
			return
		}
	}
	if w.mayLose(wiped, 0, v) {
		v.wipe()
		// Its operator may take this for a first start. That must be harmless while another founder remembers.
		remembers := func(other *validator) bool { return other.memory == intact && !other.disk.virgin && other.isFounder() }
		if v.isFounder() && slices.ContainsFunc(w.validators, remembers) && w.chance(0.2) {
			v.prepare()
		}
	}
}

func (v *validator) wipe() {
	v.w.say("FAULT: %s gets an empty disk", v.name)
	v.replaceDisk(newDisk(v.w), wiped)
}

// replaceDisk is for a machine that is down.
func (v *validator) replaceDisk(d *disk, m memory) {
	v.disk, v.memory, v.lostEpoch = d, m, d.epoch
	// A founder who knows nothing may as well join a second chain that the others still run.
	d.secondStart = v.isFounder() && slices.ContainsFunc(v.w.validators, func(other *validator) bool { return other.disk.secondStart })
	if v.marker != nil {
		v.marker.provesDisk = false
	}
	v.w.reached[Amnesia]++
}

// mayLose reports whether the promise would still bind if these validators had empty disks, or old ones from an epoch.
func (w *world) mayLose(m memory, from chain.Epoch, victims ...*validator) bool {
	losses := w.losses()
	for _, v := range victims {
		losses[v.index] = loss{m, from}
	}
	return !w.restarts.needDisks() && w.operators.tolerates(losses, w.operators.underWay)
}

// A loss is what one validator's disk has forgotten. An old disk is from an epoch.
type loss struct {
	memory memory
	from   chain.Epoch
}

func (w *world) losses() (losses []loss) {
	for _, v := range w.validators {
		losses = append(losses, loss{v.memory, v.lostEpoch})
	}
	return losses
}

// tolerates reports whether the losses, by seat, are within the promise during a change, which may be nil.
//
// Every majority of the present committee must keep a member who remembers, and at most a minority of its disks may be old.
// During a change that goes for both committees, and those who leave count as lost: they may be among the few that hold the base.
//
// A past committee may lose any number of disks, as long as they come back empty. But an old disk is a
// witness for the epoch that it is from, and for any that it catches up to, so with one the same limits hold there, unless validators keep records.
func (o *operators) tolerates(losses []loss, c *change) bool {
	present, leaving := []*committee{o.w.record.tip().committee}, 0
	if c != nil {
		present, leaving = append(present, c.next), len(c.leaving)
	}
	for _, committee := range slices.Concat(o.committees, present) {
		forgetful, old := 0, 0
		for v, l := range losses {
			if committee.has(chain.Validator(v)) && (l.memory != intact || o.awaits(o.w.validators[v], c)) {
				if forgetful++; l.memory == rewound && l.from <= committee.epoch {
					old++
				}
			}
		}
		if slices.Contains(present, committee) {
			forgetful += leaving
		} else if old == 0 || o.w.losesPast {
			continue
		}
		if forgetful >= committee.majority() || old > committee.minority() {
			return false
		}
	}
	return true
}

// awaits reports whether careful operators count a validator as lost, because it has yet to rejoin for the first time.
// Nobody can tell its disk from a lost one, so the chain would wait for them if too many more were lost meanwhile.
func (o *operators) awaits(v *validator, c *change) bool {
	return o.w.careful && (v.disk.virgin || c != nil && !v.holds(c.next.keys[v.index]))
}

func (v *validator) isFounder() bool { return v.holds(v.w.operators.committees[0].keys[v.index]) }

// prepare is an operator's permitting the first start, on a machine that is down.
func (v *validator) prepare() {
	v.w.say("%s is prepared for a first start", v.name)
	v.survives(chainlog.PermitFirstStart(store.New(v.disk)))
	v.disk.prepared = true
}

// wipeFounders empties the disks of all validators of the genesis at once, if they are a minority by now.
// They may be cut off from the rest meanwhile, and their operators may wrongly prepare some or all for a first start.
func (w *world) wipeFounders(_ *validator, lasts time.Duration) {
	founders := w.validators[:w.size-w.spares]
	if !w.mayLose(wiped, 0, founders...) {
		return
	}
	w.reached[FoundersWiped]++
	if w.chance(0.7) {
		away := min(lasts+w.between(0, 3*time.Second), w.healAt-w.now)
		w.partition(founders, away)
		if w.chance(0.5) {
			w.after(away-ms, func() { w.isolateWitnesses(founders) })
		}
	}
	prepared := pick(w.dice, 0, 0, len(founders)-1, len(founders), len(founders))
	for i, v := range founders {
		w.crash(v, w.between(0, 100*ms))
		if v.wipe(); i < prepared {
			v.prepare()
		}
	}
	for _, v := range founders {
		v.disk.secondStart = prepared == len(founders)
	}
	if w.secondChain.barredBy = ""; w.realCalls && w.loseRecords(founders) {
		w.secondChain.barredBy = "a founder had its record"
		w.reachIf(BarredStart, prepared == len(founders))
	}
}

// isolateWitnesses cuts off some of the others just as the founders return, so that a majority would need the founders' word.
func (w *world) isolateWitnesses(founders []*validator) {
	others := slices.DeleteFunc(w.group(founders[0], w.size), func(v *validator) bool { return slices.Contains(founders, v) || !v.isMember() })
	if lasts := min(w.between(300*ms, 2*time.Second), w.healAt-w.now); lasts > 0 {
		w.partition(others[:min(w.minority(), len(others))], lasts)
	}
}

// onSecondChain reports whether a term of the validator's belongs to a chain that wrongly prepared founders have begun.
// The record holds none of that against them, and stray.go judges it instead.
func (d *disk) onSecondChain(t chain.Term) bool {
	return d.secondStart && t.Epoch() == 0
}

// setAside is what an operator does for a validator that has locked something outside the chain, once it knows of the
// chain's later epochs. First it starts the process again, which must not take the folder for damaged. Then it empties it.
func (v *validator) setAside() {
	if v.process == nil || !v.locked.outside || v.replica.Network().Epoch < max(v.w.record.restartedIn, 1) {
		return
	}
	v.stop(0, true)
	if !v.disk.reopened {
		v.disk.reopened = true
	} else {
		v.w.say("the operator of %s sets its folder aside", v.name)
		v.replaceDisk(newDisk(v.w), wiped)
	}
	v.w.after(0, v.start)
}

// assist does what the runbook asks of operators when every validator is up, and too few have disks that ever
// rejoined. If the validators know of no chain, and indeed nothing was ever locked, they prepare the empty disks again. If they know of one,
// they vouch for those that were never lost, or for all in a restart's epoch that has locked nothing, since no disk is lost while a restart is under way.
// They vouch for nothing before the first proposal, or validators that wrongly say that a chain exists would go unnoticed.
// Founders who have lost nothing get no help. Nor does a change that a lane has checked, unless a disk was lost.
func (w *world) assist() {
	if c := w.operators.underWay; c != nil && c.checked && w.reached[Amnesia] == 0 {
		return
	}
	members := w.members()
	lost := func(v *validator) bool { return v.memory != intact }
	c := w.committee()
	if c != w.record.tip().committee && w.operators.changing() && !slices.ContainsFunc(w.validators, func(v *validator) bool { return v.process != nil && v.replica.Network().Epoch >= c.epoch }) {
		c = w.record.tip().committee
		members = slices.DeleteFunc(slices.Clone(w.validators), func(v *validator) bool { return !v.holds(c.keys[v.index]) })
	}
	if w.count(func(v *validator) bool { return slices.Contains(members, v) && !v.disk.virgin }) > c.minority() || w.committee().epoch == 0 && !slices.ContainsFunc(members, lost) {
		return
	}
	for _, v := range members {
		switch p := v.process; {
		case p == nil || p.steady() < helpAfter || p.view.Wait.Missing == 0:
		case p.view.Wait.NoChain:
			if w.record.tip().Seq == 0 && slices.Contains(p.view.Wait.Empty, v.index) {
				v.stop(0, true)
				v.prepare()
				v.start()
			}
		case len(w.record.proposals) > 0 && (!lost(v) || w.committee().epoch > w.record.tip().committee.epoch && w.committee().epoch == w.record.restartedIn):
			w.say("the operator of %s vouches for its disk", v.name)
			w.reached[Vouched]++
			p.post(func() { _ = p.core.TrustDisk(p.view.Wait.Absent...) }) // If it refuses, the operator tries again.
		}
	}
}
