package consensus

import (
	"cmp"

	"kestrel/chain"
	"kestrel/internal/protocol/raftlog"
)

// A roundPoll sums up what the validators that have reached a round say about it.
type roundPoll struct {
	round            chain.Round
	present, stalled int
	// Of those present, needLater can take part only in a later round, and unfenced in none until more witnesses answer them.
	voters, needLater, unfenced int
}

func (p *roundPoll) add(s *stance) {
	if s.term.Round() < p.round || s.term.Epoch() > p.round.Epoch() {
		return
	}
	if p.present++; s.stalled {
		p.stalled++
	}
	switch {
	case s.fence > p.round || s.term.Round() > p.round+maxRoundLead: // We do not jump to such a round, but may need its validator.
		p.needLater++
	case s.trust == diskRejoined:
		p.voters++
	case s.fence == 0:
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

// An election finds one validator's place among the candidates of a failover's round.
// Every validator holds its own, from the same stances, so that only one of them campaigns.
type election struct {
	round chain.Round
	seats int
	self  chain.Validator
	own   stance

	// peers counts the others that may vote in the round, and ahead those of them that are better candidates.
	peers, ahead int
	// shortest is the end of the shortest log among them.
	shortest raftlog.Place
}

// add takes the stance of a peer that has opened the round. One that is not wellLinked may vote, but is no candidate.
func (e *election) add(v chain.Validator, s *stance, wellLinked bool) {
	if s.fence == 0 || s.fence > e.round {
		return
	}
	if e.peers++; s.last.Compare(e.shortest) < 0 {
		e.shortest = s.last
	}
	if wellLinked && e.outranksUs(v, s) {
		e.ahead++
	}
}

// outranksUs orders the candidates: the longest log, then the fit, then the rotation.
// The round turns the rotation too, so that one bad candidate cannot fail for ever.
func (e *election) outranksUs(v chain.Validator, s *stance) bool {
	first := int(s.last.Term.Proposer()) + int((e.round-s.last.Term.Round())%chain.Round(e.seats))
	rank := func(v chain.Validator, fit bool) int {
		place := (int(v) + e.seats - first%e.seats) % e.seats
		if !fit {
			place += e.seats
		}
		return place
	}
	return cmp.Or(s.last.Compare(e.own.last), rank(e.self, e.own.fit)-rank(v, s.fit)) > 0
}

// isOurs reports whether we should campaign, given the last round that went well. The best candidate may win and then reach
// nobody, and has the longest log again afterwards. So after some tries every other round goes to the runner-up.
func (e *election) isOurs(quorum int, lastGood chain.Round) bool {
	passedOver := 0
	if e.round >= lastGood+triesForTheBest {
		passedOver = int(e.round % 2)
	}
	return e.ahead == passedOver && 1+e.peers >= quorum
}
