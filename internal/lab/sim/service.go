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
	// shrinkWindow is how long before or after a sudden shrinking a payment may be accepted, and yet dropped.
	shrinkWindow = 500 * ms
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
	recent tally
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

// start sets the scenario going.
func (s *service) start() {
	w, script := s.w, s.w.scenario
	s.tallies = make([]tally, len(script.phases))
	for _, p := range script.phases {
		w.after(p.start, func() {
			w.say("PHASE: %s, %.0f payments a second", p.name, p.total())
			w.network.transport.shrink(p.shrunk)
		})
	}
	w.every(crowdTick, crowdTick, (&crowd{w: w}).act)
	w.every(100*ms, 100*ms, s.narrate)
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

func (s *service) overloaded() bool {
	return s.lately(func(p *phase) bool {
		return p.capacity != 0 && s.w.scenario.demandAt(min(s.w.now, p.end()-1)).total() > nearlyFull*p.capacity
	})
}

// shrunk reports whether links have lately been shrunk, which is a fault.
func (s *service) shrunk() bool { return s.lately(func(p *phase) bool { return p.shrunk != 0 }) }

func (s *service) isThin(v chain.Validator) bool { return slices.Contains(s.w.scenario.thin, v) }

// answered judges a validator's answer to a valid payment.
func (s *service) answered(owner *process, who customer, refusal *api.Error) {
	w, t, thin := s.w, s.tallyAt(s.w.now), s.isThin(owner.index)
	t.asked[who]++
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
	switch faulty := thin && s.shrunk(); {
	case faulty && refusal.Code == api.CodeCutOff:
		t.thinCutOff++
	case !faulty && !s.overloaded():
		w.fail("%s refuses within capacity, in phase %q: %v", owner.name, w.scenario.phases[w.scenario.phaseAt(w.now)].name, refusal)
	case refusal.Code != api.CodeOverloaded:
		w.fail("%s refuses without a fault: %v", owner.name, refusal)
	}
}

// mayDrop reports whether a sub-block was accepted just as its owner's link shrank.
func (s *service) mayDrop(b *subBlock) bool {
	return s.isThin(b.lane) && slices.ContainsFunc(s.w.scenario.phases, func(p phase) bool {
		return p.shrunk != 0 && (b.acceptedAt-p.start).Abs() <= shrinkWindow
	})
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
		t, usual := &s.tallies[i], &s.tallies[1]
		carried := float64(t.finalized) / (p.lasts - min(settleTime, p.lasts/2)).Seconds()
		w.say("phase %q carried %.0f a second of %.0f, with a mean wait of %v", p.name, carried, p.capacity, t.meanWait().Round(ms))
		fewThin := p.shrunk != 0 && p.capacity == 0
		switch {
		case carried < p.share*p.capacity:
			w.fail("only %.0f payments a second were carried, of a capacity of %.0f", carried, p.capacity)
		case p.bulkPayer != 0 && t.served(shopper) < servedFirst:
			w.fail("quiet lanes got only %.0f%% of their payments in, beside a hot lane", 100*t.served(shopper))
		case p.bulkPayer != 0 && t.served(hotShopper) < servedFirst:
			w.fail("shoppers got only %.0f%% of their payments in, beside a bulk payer", 100*t.served(hotShopper))
		case fewThin && !w.scenario.uplinksOnly && float64(t.thinCutOff) < sentElsewhere*float64(t.thinAsked):
			w.fail("thin validators sent only %d of %d wallets elsewhere", t.thinCutOff, t.thinAsked)
		case fewThin && t.meanWait() > usual.meanWait()+thinSlack:
			w.fail("thin validators made the others' payments wait %v instead of %v", t.meanWait().Round(ms), usual.meanWait().Round(ms))
		}
	}
}

// narrate puts the last tenth of a second in the transcript.
func (s *service) narrate() {
	if s.w.transcript == nil {
		return
	}
	var limits, backlogs, received, sent []int
	for _, v := range s.w.validators {
		if p := v.process; p != nil {
			limits, backlogs = append(limits, int(p.door.limiter.Limit())), append(backlogs, int(p.view.Load.Backlog/ms))
			received, sent = append(received, int(p.view.Load.Received.Lateness/ms)), append(sent, int(p.view.Load.Sent.Lateness/ms))
		}
	}
	s.w.say("LOAD: %d asked, %d refused, %d locked; limits %v, backlogs %v, lateness received %v and sent %v; bytes by class %v",
		s.recent.asked[0], s.recent.refused[0], s.recent.finalized, limits, backlogs, received, sent, s.w.network.transport.recentBytes)
	s.recent = tally{}
	clear(s.w.network.transport.recentBytes[:])
}
