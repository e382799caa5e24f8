package sim

import (
	"errors"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// A halfSent is the story of a forced restart whose proof reaches only validators that it keeps, while those that it
// removes are a majority and carry on. In the end the operators overrule it. Nothing that the majority locked may be lost.
type halfSent struct {
	w             *world
	kept, removed []*validator
	*restart
	proofs []*chain.EpochProof
	// begins says that the kept validators are cut off for so long that they cannot know better, and run a second chain.
	begins bool
	// rough says that there are other faults from the holder's return until the overruling.
	rough bool
	// losesDisks says that validators get old or empty disks, from the sending of the proof until the overruling.
	losesDisks bool
	// struck are those who did. Of the removed validators, only they may follow the restart.
	struck []*validator
}

// when does something once a condition holds. The calm does not begin before that.
func (w *world) when(what string, holds func() bool, then func()) {
	deadline := w.now + convergeLimit
	var look func()
	look = func() {
		switch {
		case holds():
			then()
		case w.now > deadline:
			w.miss(NoRecovery, "the operators have waited %v for %s", convergeLimit, what)
			w.calm.over = true
		default:
			w.after(20*ms, look)
		}
	}
	look()
}

func (w *world) allServe(group []*validator) bool {
	return !slices.ContainsFunc(group, func(v *validator) bool { return !v.serving })
}

func (w *world) tellHalfSent() { w.tell(&halfSent{w: w, begins: w.chance(0.3)}) }

// tell stalls the chain, by cutting off each of those that the restart will remove.
func (w *world) tell(h *halfSent) {
	w.after(w.between(3*time.Second, 4*time.Second), func() {
		w.when("a running chain", func() bool { return w.allServe(w.validators) }, func() {
			all, kept := w.group(pick(w.dice, w.validators...), w.size), 1+w.IntN(w.minority())
			h.kept, h.removed = all[:kept], all[kept:]
			w.say("FAULT: %v are cut off, each alone", h.removed)
			h.cut(func(from, to *validator) bool { return !h.keeps(from) || !h.keeps(to) }, forever)
			w.after(w.between(300*ms, 1500*ms), h.draft)
		})
	})
}

func (h *halfSent) keeps(v *validator) bool { return slices.Contains(h.kept, v) }

// cut sets how much longer some links stay cut, which may be less than before.
func (h *halfSent) cut(matches func(from, to *validator) bool, lasts time.Duration) {
	h.w.eachLink(matches, func(l *link) { l.cutUntil = h.w.now + lasts })
}

func (h *halfSent) between(from, to *validator) bool { return h.keeps(from) != h.keeps(to) }

// draft gathers the consents as 'act submit' does.
func (h *halfSent) draft() {
	w := h.w
	w.restarts.skip = pick[chain.Epoch](w.dice, 0, 7, 7)
	h.restart = w.restarts.draft(h.kept, true, h.removed)
	w.restarts.drafted, w.secondChain.restart = nil, h.restart
	if !h.begins {
		w.secondChain.barredBy = "the validators that its restart removes had gone on, and were in reach"
		for _, v := range h.kept {
			v.watchLocks()
		}
	}
	unsigned := *h.proof
	unsigned.Request(operatorKey, 0)
	for _, v := range h.kept {
		p := v.process
		p.post(func() {
			if consent, err := p.consent(replica.ConsentRequest{EpochProof: &unsigned}, h.base); err != nil {
				w.say("%s refuses the restart: %v", p.name, err)
			} else {
				h.proof.Consents = append(h.proof.Consents, chain.Vote{Voter: p.index, Signature: *consent.Signature})
			}
		})
	}
	w.after(50*ms, h.send)
}

// send gives the proof to a validator, which goes down with it unless the restart is to begin. Then the stall ends.
func (h *halfSent) send() {
	w, holder := h.w, h.kept[0]
	if h.proven() {
		slices.SortFunc(h.proof.Consents, func(a, b chain.Vote) int { return int(a.Voter) - int(b.Voter) })
		h.proof.Submit(operatorKey)
		h.proofs = append(slices.Clip(h.earlier), h.proof)
		w.say("OPERATORS: the restart of epoch %d reaches only %s", h.next.epoch, holder.name)
		w.reached[HalfSent]++
		holder.serving = false
		if holder.learn(h.proofs); !h.begins {
			w.crash(holder, forever)
		}
	}
	if h.losesDisks {
		h.loseDisks()
	}
	w.say("the stall of %v ends", h.removed)
	h.cut(func(from, to *validator) bool { return !h.keeps(from) && !h.keeps(to) }, 0)
	if !h.begins && w.chance(0.3) {
		h.cut(h.between, 0)
	}
	goal := h.base.Seq + 1 + w.Uint64N(2*chain.PartialsPerBlock)
	w.when("the chain to go on", func() bool {
		return !slices.ContainsFunc(h.removed, func(v *validator) bool { return v.locked.Seq < goal })
	}, h.goOn)
}

// loseDisks strikes the validators that the restart keeps, and one of the others if a majority is left that can overrule it.
func (h *halfSent) loseDisks() {
	w, victims := h.w, slices.Clone(h.kept)
	if len(h.removed) > w.majority() {
		victims = append(victims, h.removed[len(h.removed)-1])
	}
	for range 1 + w.IntN(4) {
		v, down := pick(w.dice, victims...), w.between(ms, pick(w.dice, 300*ms, 3*time.Second))
		w.after(w.between(0, pick(w.dice, callInterval, restartGrace, 4*restartGrace)), func() {
			if w.healAt != forever {
				return
			}
			before := v.disk
			if w.forget(v, down); v.disk != before { // It only crashes one whose loss would void the promise.
				h.struck = append(h.struck, v)
			}
		})
	}
}

func (h *halfSent) goOn() {
	w := h.w
	switch {
	case h.begins:
		w.after(restartGrace+w.between(2*time.Second, 5*time.Second), h.overrule)
	case w.chance(0.25): // the holder stays down, as the runbook asks
		h.overrule()
	case h.skipped() && w.chance(0.3):
		h.change(w.committee().epoch+1, 0, h.bringBack)
	default:
		h.bringBack()
	}
}

func (h *halfSent) skipped() bool { return h.w.restarts.skip > 0 }

// bringBack starts the holder. Before the restart's grace is over, one kept validator at least can reach one that has gone on.
func (h *halfSent) bringBack() {
	w := h.w
	if h.kept[0].start(); h.rough {
		h.roughen()
		return
	}
	w.after(w.between(0, restartGrace-2*callInterval), func() {
		if a, b := pick(w.dice, h.kept...), pick(w.dice, h.removed...); w.chance(0.5) {
			w.say("only the link between %s and %s heals", a.name, b.name)
			h.cut(func(from, to *validator) bool { return from == a && to == b || from == b && to == a }, 0)
		} else {
			h.cut(h.between, 0)
		}
	})
	if w.chance(0.5) { // it must not forget what it was shown
		w.after(restartGrace+w.between(0, time.Second), func() { w.crash(pick(w.dice, h.kept...), w.between(0, 300*ms)) })
	}
	w.after(restartGrace+w.between(2*time.Second, 7*time.Second), h.overrule)
}

// roughen heals every link, and strikes for a while. Some validator that has gone on is always in reach, so the restart must not begin.
func (h *halfSent) roughen() {
	w, lasts := h.w, 3*restartGrace
	h.cut(h.between, 0)
	for range 1 + w.IntN(6) {
		fault := pick(w.dice, (*world).crash, (*world).pause, (*world).pause, (*world).slowDisk, (*world).failDisk)
		victims := h.kept[:pick(w.dice, 1, len(h.kept))]
		if w.chance(0.2) {
			fault, victims = (*world).pause, h.removed[:1]
		}
		down := w.between(ms, pick(w.dice, 300*ms, restartGrace+2*time.Second))
		w.after(w.between(0, pick(w.dice, callInterval, restartGrace)), func() {
			for _, v := range victims {
				fault(w, v, down)
			}
		})
	}
	w.after(lasts, h.overrule)
}

// change begins an epoch with the same validators, and waits until all of the running ones have locked something in it.
func (h *halfSent) change(epoch, overrules chain.Epoch, then func()) {
	w, o := h.w, &h.w.operators
	c := o.newChange()
	c.next.epoch = epoch
	set := c.newDecision()
	set.Overrules = overrules
	o.sign(c, set)
	o.begin(c)
	w.when("their act to take effect", func() bool {
		return o.underWay == nil && !slices.ContainsFunc(h.removed, func(v *validator) bool {
			excused := slices.Contains(h.struck, v) && v.followsHalfSent()
			return v.locked.Term.Epoch() < epoch && !excused
		})
	}, then)
}

func (h *halfSent) overrule() {
	w, epoch := h.w, h.next.epoch
	if w.skipsOverruled {
		epoch++
	}
	h.change(epoch, h.next.epoch, func() {
		w.reached[Overruled]++
		h.cut(h.between, 0)
		h.kept[0].start()
		w.every(100*ms, 2*time.Second, h.tidyUp)
		w.healIn(w.between(2*time.Second, 5*time.Second))
	})
}

// tidyUp empties the folder of a validator that says that it is abandoned. Meanwhile somebody keeps showing the proof around.
func (h *halfSent) tidyUp() {
	w := h.w
	if v := pick(w.dice, h.removed...); v.replica != nil && h.proofs != nil {
		_ = v.replica.Learn(h.proofs...) // It may refuse them.
		v.actOnNews()
	}
	for _, v := range slices.Concat(h.kept, h.struck) { // An empty disk takes the restart from its holder.
		if v.followsHalfSent() && errors.Is(v.replica.Obstacle(), replica.ErrAbandoned) {
			w.say("the operator of %s sets its folder aside", v.name)
			v.stop(0, true)
			v.replaceDisk(newDisk(w), wiped)
			w.after(0, v.start)
		}
	}
}
