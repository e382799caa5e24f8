package sim

import (
	"fmt"
	"slices"
	"time"
)

// A fault strikes a validator, and perhaps others with it, for a while.
type fault func(w *world, victim *validator, lasts time.Duration)

var faults = []fault{
	(*world).crash, (*world).forget, (*world).blackOut, (*world).leave, (*world).pause, (*world).crashReader,
	(*world).cutOff, (*world).cutOffMinority, (*world).cutOneWay, (*world).cutAtRandom, (*world).degradeLinks,
	(*world).slowDisk, (*world).failDisk, (*world).setClock,
}

// A trap is a fault that waits for the next validator to reach a moment.
type trap struct {
	moment Moment
	fault  fault
}

var targets = []Moment{
	Proposal, Proposal, Proposal, NewTerm, NewTerm, Lock, Failover, Failover, Adoption, Revocation, Boot, Rejoin, Rejoin, Backfill, Restore, Checkpoint,
}

func (w *world) brewStorm() {
	switch w.weather {
	case oneCrash:
		w.after(w.between(warmUp, w.healAt-500*ms), func() { w.traps = []trap{{Proposal, (*world).crash}} })
	case stormy:
		w.after(pick(w.dice, 0, time.Second, time.Second), func() { w.every(0, 2*w.faultGap, w.drawFault) })
		w.every(100*ms, time.Second, func() {
			v := pick(w.dice, w.validators...)
			v.backups = append(v.backups, v.disk.backUp())
		})
	}
}

func (w *world) drawFault() {
	if fault := pick(w.dice, w.faults...); w.chance(0.7) {
		w.traps = append(w.traps, trap{pick(w.dice, targets...), fault})
	} else {
		w.strike(fault, pick(w.dice, w.validators...))
	}
}

// reach counts a moment, and springs a trap that waits for it.
func (w *world) reach(moment Moment, v *validator) {
	w.reached[moment]++
	if i := slices.IndexFunc(w.traps, func(t trap) bool { return t.moment == moment }); i >= 0 {
		fault := w.traps[i].fault
		w.traps = slices.Delete(w.traps, i, i+1)
		w.after(pick(w.dice, 0, w.between(0, 10*ms), w.between(0, 100*ms)), func() { w.strike(fault, v) })
	}
}

func (w *world) strike(fault fault, victim *validator) {
	if w.now < w.healAt {
		lasts := w.between(ms, pick(w.dice, 30*ms, 300*ms, time.Second, time.Second, 4*time.Second))
		fault(w, victim, min(lasts, w.healAt-w.now).Truncate(ms))
	}
}

func (w *world) crash(v *validator, lasts time.Duration) {
	w.say("FAULT: %s crashes for %v", v.name, lasts)
	v.stop(lasts, w.chance(0.5))
}

// forget restarts a validator on an empty or an old disk, right up to the limits
// of what is promised: every majority keeps a member who remembers, and no more
// disks are old than the validators allow for. A loss counts until its validator has rejoined.
func (w *world) forget(v *validator, lasts time.Duration) {
	w.crash(v, lasts)
	var others [wiped + 1]int
	for _, other := range w.validators {
		if other != v {
			others[other.memory]++
		}
	}
	switch {
	case others[rewound]+others[wiped]+1 >= w.majority():
		return
	case others[rewound] < w.forgetful && len(v.backups) > 0 && w.chance(0.6):
		i := pick(w.dice, len(v.backups)-1, w.IntN(len(v.backups)))
		w.say("FAULT: %s gets an old disk", v.name)
		v.disk, v.memory = v.backups[i].backUp(), rewound
	default:
		w.say("FAULT: %s gets an empty disk", v.name)
		v.disk, v.memory = newDisk(w), wiped
	}
	w.reached[Amnesia]++
}

// blackOut crashes all validators at once, or all but one. Some come back late, and some forgetful.
func (w *world) blackOut(first *validator, lasts time.Duration) {
	forgetful := pick(w.dice, 0, 0.5)
	for _, v := range w.group(first, max(w.size-pick(w.dice, 0, 0, 1), 1)) {
		if down := pick(w.dice, lasts, lasts, lasts+w.between(0, 3*time.Second)); w.chance(forgetful) {
			w.forget(v, down)
		} else {
			w.crash(v, down)
		}
	}
}

func (w *world) leave(v *validator, lasts time.Duration) {
	if p := v.process; p != nil && w.now+2*time.Second < w.healAt {
		w.say("FAULT: %s is asked to stop, for %v", v.name, lasts)
		v.downtime = lasts
		p.post(p.core.Leave)
		w.after(2*time.Second, func() {
			if !p.dead {
				w.crash(v, lasts)
			}
		})
	}
}

func (w *world) pause(v *validator, lasts time.Duration) {
	if v.process != nil {
		w.say("FAULT: %s is paused for %v", v.name, lasts)
		v.process.pausedUntil = max(v.process.pausedUntil, w.now+lasts)
	}
}

func (w *world) crashReader(_ *validator, lasts time.Duration) {
	if len(w.readers) > 0 {
		r := pick(w.dice, w.readers...)
		w.say("FAULT: %s crashes for %v", r.name, lasts)
		r.close()
		r.downUntil = w.now + lasts
	}
}

func (w *world) slowDisk(v *validator, lasts time.Duration) {
	w.say("FAULT: the disk of %s is slow for %v", v.name, lasts)
	v.slowDiskUntil = w.now + lasts
}

// failDisk stops a validator in the middle of whatever it writes, which may be its recovery.
func (w *world) failDisk(v *validator, lasts time.Duration) {
	w.say("FAULT: the disk of %s is about to fail", v.name)
	v.disk.writesLeft, v.downtime = 1+w.IntN(6), lasts
}

// setClock makes a clock jump, or puts it right. The wrong ones stay a minority.
func (w *world) setClock(v *validator, _ time.Duration) {
	if v.clockError != 0 {
		v.clockError = 0
	} else if wrong := w.count(func(v *validator) bool { return v.clockError != 0 }); wrong < w.size-w.majority() {
		limit := pick(w.dice, 500*ms, 5*time.Second, time.Hour)
		v.clockError = w.between(-limit, limit).Truncate(ms)
	}
	w.say("FAULT: the clock of %s is off by %v", v.name, v.clockError)
}

func (w *world) count(matches func(*validator) bool) (n int) {
	for _, v := range w.validators {
		if matches(v) {
			n++
		}
	}
	return n
}

// group returns so many validators, the given one among them.
func (w *world) group(first *validator, size int) []*validator {
	group := []*validator{first}
	for _, i := range w.Perm(w.size) {
		if v := w.validators[i]; v != first && len(group) < size {
			group = append(group, v)
		}
	}
	return group
}

func (v *validator) String() string { return v.name }

func (w *world) cutOff(v *validator, lasts time.Duration) { w.partition([]*validator{v}, lasts) }

// cutOffMinority leaves a proposer someone to show its partial blocks to, which is what it takes to revoke one.
func (w *world) cutOffMinority(v *validator, lasts time.Duration) {
	w.partition(w.group(v, w.size/2), lasts)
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
