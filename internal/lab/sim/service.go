package sim

import (
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

const (
	// recoveryLimit is how long after an overload or a shrinking has ended its refusals may go on.
	recoveryLimit = 2 * time.Second
	// settleTime is how long admission has to find the capacity, before its shares are judged.
	settleTime = 1500 * ms
	// nearlyFull is the share of the capacity from which refusals are in order. Arrivals are random, so bursts exceed it.
	nearlyFull = 0.8
	// servedFirst is the share of their payments that quiet lanes and shoppers must get in, beside a bulk payer.
	servedFirst = 0.95
	// sentElsewhere is the share of a thin validator's wallets that must be told to use another lane.
	sentElsewhere = 0.9
	// thinSlack is how much later other lanes' payments may be proposed on average, beside a few thin validators.
	thinSlack = 40 * ms
)

// The service judges promises 8 and 9 in a loaded weather, from what wallets are told and what is locked.
// It knows the scenario, and so the true capacity, but nothing of what admission measures.
type service struct {
	w *world
	// tallies are by phase, and leave out the first settleTime of each.
	tallies []tally
	// recent is only for the transcript.
	recent   tally
	failures []failure
	// Until floodedUntil, wallets that send again are an overload of their own.
	floodedUntil time.Duration
	// sends counts the answers in each of the last few beats, the latest first.
	sends [chain.PartialsPerBlock]int
}

// A failure is a fault other than a shrinking of links.
type failure struct {
	start, end time.Duration
	// struck are the validators that it kills, pauses or cuts off.
	struck []*validator
}

type tally struct {
	asked, refused [customers]int
	// thinAsked counts the payments for thin validators, and thinCutOff those that they sent elsewhere.
	thinAsked, thinCutOff int
	// finalized counts the payments accepted in the phase that were locked, on time or not.
	finalized int
	// waited adds up how long the timed payments, which are those of validators that are not thin, waited to be proposed.
	waited time.Duration
	timed  int
}

func (t *tally) meanWait() time.Duration { return t.waited / time.Duration(max(t.timed, 1)) }

func (t *tally) served(who customer) float64 {
	return 1 - float64(t.refused[who])/float64(max(t.asked[who], 1))
}

func newService(w *world) *service {
	s := &service{w: w, tallies: make([]tally, len(w.scenario.phases))}
	w.every(100*ms, 100*ms, s.narrate)
	return s
}

// tallyAt returns the tally for a time, or a spare one while a phase is settling.
func (s *service) tallyAt(at time.Duration) *tally {
	i := s.w.scenario.phaseAt(at)
	if p := &s.w.scenario.phases[i]; at < p.start+min(settleTime, p.lasts/2) || at >= p.end() {
		return new(tally)
	}
	return &s.tallies[i]
}

// lately reports whether a phase that matches is under way, or ended less than recoveryLimit ago.
func (s *service) lately(matches func(*phase) bool) bool {
	return slices.ContainsFunc(s.w.scenario.phases, func(p phase) bool {
		return s.w.now >= p.start && s.w.now < p.end()+recoveryLimit && matches(&p)
	})
}

// noteWaiting tells the judge, at each beat, how many purchases are being tried. More than the processors can check in a second
// is an overload, but only while their wallets really send. Otherwise needless refusals would pile up their own excuse.
func (s *service) noteWaiting(purchases int) {
	sent, checks := 0, s.w.scenario.limits.checks
	for _, count := range s.sends {
		sent += count
	}
	copy(s.sends[1:], s.sends[:])
	s.sends[0] = 0
	if float64(purchases) > checks && float64(sent) > nearlyFull*checks*chain.SlotDuration.Seconds() {
		s.floodedUntil = s.w.now + recoveryLimit
	}
}

func (s *service) overloaded() bool {
	return s.w.now < s.floodedUntil || s.lately(func(p *phase) bool {
		return p.capacity != 0 && s.w.scenario.demandAt(min(s.w.now, p.end()-1)).total() > nearlyFull*p.capacity
	})
}

// shrunk reports whether links have lately been shrunk, which is a fault.
func (s *service) shrunk() bool { return s.lately(func(p *phase) bool { return p.shrunk != 0 }) }

func (s *service) isThin(v chain.Validator) bool { return slices.Contains(s.w.scenario.thin, v) }

// failure tells the judge of a fault that strikes now. The struck validators are those that it kills, pauses or cuts off.
// Validators that only become slower, or lose packets, are not among them: they must go on accepting.
func (s *service) failure(lasts time.Duration, struck ...*validator) {
	s.failures = append(s.failures, failure{s.w.now, s.w.now + lasts, struck})
}

// failing reports whether a failure is under way, or ended less than recoveryLimit ago.
func (s *service) failing() bool {
	return slices.ContainsFunc(s.failures, func(f failure) bool { return s.w.now < f.end+recoveryLimit })
}

func (s *service) hadFault() bool {
	return len(s.failures) > 0 || slices.ContainsFunc(s.w.scenario.phases, func(p phase) bool { return p.shrunk != 0 && s.w.now >= p.start })
}

// isStruck reports whether a failure explains a validator's refusals. One that has come back may refuse while it says that it is stale, up to convergeLimit.
func (s *service) isStruck(p *process) bool {
	return s.lackedMajoritySince(s.w.now) || slices.ContainsFunc(s.failures, func(f failure) bool {
		return slices.Contains(f.struck, p.validator) && (s.w.now < f.end+recoveryLimit || s.w.now < f.end+convergeLimit && !p.callsItselfCurrent())
	})
}

// lackedMajoritySince reports whether, at some moment since then, too many validators were struck or still recovering to leave a majority.
func (s *service) lackedMajoritySince(since time.Duration) bool {
	return slices.ContainsFunc(s.failures, func(latest failure) bool {
		at := max(since, latest.start)
		struck := s.w.count(func(v *validator) bool {
			return slices.ContainsFunc(s.failures, func(f failure) bool {
				return f.start <= at && at < f.end+recoveryLimit && slices.Contains(f.struck, v)
			})
		})
		return s.w.size-struck < s.w.majority()
	})
}

// answered judges a validator's answer to a valid payment.
func (s *service) answered(owner *process, who customer, refusal *api.Error) {
	w, t, thin := s.w, s.tallyAt(s.w.now), s.isThin(owner.index)
	t.asked[who]++
	s.sends[0]++
	s.recent.asked[0]++
	if thin {
		t.thinAsked++
	}
	if refusal == nil || w.now <= warmUp {
		return
	}
	t.refused[who]++
	s.recent.refused[0]++
	w.reached[Refusal]++
	switch faulty := thin && s.shrunk() || s.isStruck(owner); {
	case faulty && refusal.Code == api.CodeCutOff:
		if thin {
			t.thinCutOff++
		}
	case !faulty && !s.overloaded():
		w.missAt(owner.index, NeedlessRefusal, 1, "%s refuses within capacity, in phase %q: %v", owner.name, w.scenario.phases[w.scenario.phaseAt(w.now)].name, refusal)
	case refusal.Code != api.CodeOverloaded:
		w.missAt(owner.index, WrongCode, 1, "%s refuses without a fault: %v", owner.name, refusal)
	}
}

// mayDrop reports whether a sub-block was accepted just as a failure struck, or its owner's link shrank.
func (s *service) mayDrop(b *subBlock) bool {
	return slices.ContainsFunc(s.failures, func(f failure) bool { return b.acceptedNear(f.start) }) ||
		s.isThin(b.lane) && slices.ContainsFunc(s.w.scenario.phases, func(p phase) bool { return p.shrunk != 0 && b.acceptedNear(p.start) })
}

// locked counts the payments of a partial block that has been locked.
func (s *service) locked(p *partial) {
	for _, b := range p.subBlocks {
		t := s.tallyAt(b.acceptedAt)
		t.finalized += len(b.sends)
		s.recent.finalized += len(b.sends)
		if !s.isThin(b.lane) {
			t.waited, t.timed = t.waited+time.Duration(len(b.sends))*(p.proposedAt-b.acceptedAt), t.timed+len(b.sends)
		}
	}
}

// review judges each phase as a whole, once every verdict is in.
func (s *service) review() {
	w := s.w
	for i, p := range w.scenario.phases {
		t := &s.tallies[i]
		carried := float64(t.finalized) / (p.lasts - min(settleTime, p.lasts/2)).Seconds()
		w.say("phase %q carried %.0f a second of %.0f, with a mean wait of %v", p.name, carried, p.capacity, t.meanWait().Round(ms))
		if p.share != 0 {
			w.measure(CarriedShare, 100*carried/p.capacity)
		}
		if carried < p.share*p.capacity {
			w.miss(TooLittle, "only %.0f payments a second were carried, of a capacity of %.0f", carried, p.capacity)
		}
		if p.bulkPayer != 0 {
			s.reviewBulkPayer(t)
		}
		if p.shrunk != 0 && p.capacity == 0 {
			s.reviewThinValidators(t, &s.tallies[1])
		}
	}
}

func (s *service) reviewBulkPayer(t *tally) {
	if t.served(shopper) < servedFirst {
		s.w.miss(Unfair, "quiet lanes got only %.0f%% of their payments in, beside a hot lane", 100*t.served(shopper))
	}
	if t.served(hotShopper) < servedFirst {
		s.w.miss(Unfair, "shoppers got only %.0f%% of their payments in, beside a bulk payer", 100*t.served(hotShopper))
	}
}

func (s *service) reviewThinValidators(t, usual *tally) {
	if !s.w.scenario.uplinksOnly && float64(t.thinCutOff) < sentElsewhere*float64(t.thinAsked) {
		s.w.miss(WrongCode, "thin validators sent only %d of %d wallets elsewhere", t.thinCutOff, t.thinAsked)
	}
	if t.meanWait() > usual.meanWait()+thinSlack {
		s.w.miss(Unfair, "thin validators made the others' payments wait %v instead of %v", t.meanWait().Round(ms), usual.meanWait().Round(ms))
	}
}

// narrate puts the last tenth of a second in the transcript.
func (s *service) narrate() {
	if s.w.transcript == nil {
		return
	}
	var links, limits, backlogs, received, sent []int
	for _, v := range s.w.validators {
		if p := v.process; p != nil {
			limits, backlogs = append(limits, int(p.door.Limit())), append(backlogs, int(p.view.Load.Backlog/ms))
			links = append(links, int(p.view.Load.LinkCapacity/1000))
			received, sent = append(received, int(p.view.Load.Received.Lateness/ms)), append(sent, int(p.view.Load.Sent.Lateness/ms))
		}
	}
	s.w.say("LOAD: %d asked, %d refused, %d locked; limits %v, backlogs %v, lateness received %v and sent %v; links in thousands a second %v; bytes by class %v",
		s.recent.asked[0], s.recent.refused[0], s.recent.finalized, limits, backlogs, received, sent, links, s.w.network.transport.recentBytes)
	s.recent = tally{}
	clear(s.w.network.transport.recentBytes[:])
}
