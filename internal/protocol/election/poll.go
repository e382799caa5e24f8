package election

import (
	"cmp"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/raftlog"
)

// A roundPoll sums up what the validators that have reached a round say about it.
type roundPoll struct {
	round            chain.Round
	present, stalled int
	// Of those present, needLater can take part only in a later round, and unfenced in none until more witnesses answer them.
	voters, needLater, unfenced int
}

func (p *roundPoll) add(s *State) {
	if s.Term.Round() < p.round || s.Term.Epoch() > p.round.Epoch() {
		return
	}
	if p.present++; s.Stalled {
		p.stalled++
	}
	switch {
	case s.Fence > p.round || s.Term.Round() > p.round+maxRoundLead: // We do not jump to such a round, but may need its validator.
		p.needLater++
	case s.Trust == chainlog.DiskRejoined:
		p.voters++
	case s.Fence == 0:
		p.unfenced++
	}
}

// hopeless reports whether a majority has stalled, or needs validators that can take part only in a later round.
// heardAll says that no more voters can be expected to turn up.
//
// While too few know their fence to hold an election, the next round would be no better. Opening one
// after another would only take these validators far ahead of the absent ones whom they wait for.
func (p *roundPoll) hopeless(quorum int, heardAll bool) bool {
	if p.needLater == 0 {
		return p.stalled >= quorum && p.present-p.unfenced >= quorum
	}
	return p.stalled >= quorum || p.present >= quorum && p.voters < quorum && heardAll
}

// A ranking finds one validator's place among the candidates of a failover's round.
// Every validator makes its own, from the same states, so that only one of them campaigns.
type ranking struct {
	round chain.Round
	seats int
	self  chain.Validator
	own   State

	// peers counts the others that may vote in the round, and ahead those of them that are better candidates.
	peers, ahead int
	// chokedAhead counts those of the better candidates that owe their place to entries which nobody else can complete.
	chokedAhead int
	// longer and asLong count those whose logs go beyond ours, and as far.
	longer, asLong int
	// shortest is the end of the shortest log among them.
	shortest raftlog.Place
}

// add takes the State of a peer that has opened the round. One that is not wellLinked may vote, but is no candidate.
func (r *ranking) add(v chain.Validator, s *State, wellLinked bool) {
	if s.Fence == 0 || s.Fence > r.round {
		return
	}
	if r.peers++; s.Last.Compare(r.shortest) < 0 {
		r.shortest = s.Last
	}
	if order := s.Last.Compare(r.own.Last); order > 0 {
		r.longer++
	} else if order == 0 {
		r.asLong++
	}
	if wellLinked && r.outranksUs(v, s) {
		if r.ahead++; s.endsChoked(v) {
			r.chokedAhead++
		}
	}
}

// endsChoked reports whether the sender is choked, and its log ends in an entry of its own.
func (s *State) endsChoked(sender chain.Validator) bool {
	return s.Choked && s.Last.Term.Proposer() == sender
}

// outranksUs orders the candidates: the longest log, then the fit, then the rotation.
// The round turns the rotation too, so that one bad candidate cannot fail for ever.
func (r *ranking) outranksUs(v chain.Validator, s *State) bool {
	first := int(s.Last.Term.Proposer()) + int((r.round-s.Last.Term.Round())%chain.Round(r.seats))
	rank := func(v chain.Validator, fit bool) int {
		place := (int(v) + r.seats - first%r.seats) % r.seats
		if !fit {
			place += r.seats
		}
		return place
	}
	return cmp.Or(s.Last.Compare(r.own.Last), rank(r.self, r.own.Fit)-rank(v, s.Fit)) > 0
}

// isOurs reports whether we should campaign, given the last round that went well. The best candidate may win and then reach
// nobody, and has the longest log again afterwards. So after some tries every other round goes to the runner-up.
// One that says itself that it is choked is passed over at once, if the others are a majority without it.
func (r *ranking) isOurs(quorum int, lastGood chain.Round) bool {
	// While every vote is needed, only one with the longest log can win.
	runnerUpCanWin := r.peers >= quorum || r.longer == 0 && r.asLong > 0
	passedOver := 0
	if r.round >= lastGood+triesForTheBest && runnerUpCanWin {
		passedOver = int(r.round % 2)
	} else if r.peers >= quorum {
		return r.ahead == r.chokedAhead && !r.own.endsChoked(r.self)
	}
	return r.ahead == passedOver && 1+r.peers >= quorum
}
