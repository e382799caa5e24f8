package seal

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
)

const (
	// slowestOffers is how often the votes of a handover that stays incomplete are sent in the end.
	slowestOffers = 2 * time.Second
	// fetchPatience is how long a validator asks in vain before it takes it that no peer has a handover.
	fetchPatience = 5 * slowestOffers
)

// A handoverState says when we next offer the incomplete handovers, and so ask for the votes that they lack.
type handoverState struct {
	offerAt, pause time.Duration
	// first is the epoch of the first of them. Peers may have it until awaitedUntil.
	first        chain.Epoch
	awaitedUntil time.Duration
}

// handOver sets out to sign each incomplete handover that we may, and offers them to the others.
func (s *Sealer) handOver() {
	incomplete := s.seals.Handovers.Incomplete()
	if len(incomplete) == 0 || s.stopped() {
		s.handover = handoverState{offerAt: s.now + Interval}
		s.seals.Handovers.Await(false)
		return
	}
	s.followFetch(incomplete[0].Epoch)
	for _, h := range incomplete {
		if a, signers, err := s.network.HandoverTo(h.Epoch); err == nil && s.memory.sure && h.Epoch > s.memory.note.Abstains && s.mayHandOver(a) && !s.awaitsDisk(a) {
			if seat, _, ok := s.signerIn(signers); ok && !h.Has(seat) {
				s.want(*a)
			}
		}
	}
	if h := &s.handover; s.now >= h.offerAt {
		h.pause = min(max(2*h.pause, Interval), slowestOffers)
		h.offerAt = s.now + h.pause
		s.broadcast(wire.Reliable, (&handovers{list: incomplete, asks: true}).encode())
	}
}

// followFetch takes the first epoch whose handover is incomplete. An empty disk must fetch all earlier ones, which retired keys cannot sign again.
func (s *Sealer) followFetch(first chain.Epoch) {
	h := &s.handover
	if first != h.first || !s.own.CaughtUp {
		h.awaitedUntil = s.now + fetchPatience
	}
	if first != h.first && h.first != 0 {
		h.pause, h.offerAt = 0, min(h.offerAt, s.now+Interval)
	}
	h.first = first
	s.seals.Handovers.Await(first < s.network.Epoch && s.now < h.awaitedUntil)
}

// mayHandOver reports whether all that we have ever pledged in an epoch comes before its end.
// A validator that has lost its seat can never catch up, and may have missed that end.
func (s *Sealer) mayHandOver(a *chain.Attestation) bool {
	if _, seated := s.seatIn(s.network.Committee); seated {
		return s.own.CaughtUp && s.seals.HasLocked(&a.Header)
	}
	return s.seals.Handovers.LeadsTo(&a.Header)
}

func (s *Sealer) awaitsDisk(a *chain.Attestation) bool {
	return slices.ContainsFunc(slices.Concat(s.wanted, s.syncing), func(other chain.Attestation) bool { return other.Next == a.Next })
}

// keepOwnHandover keeps our vote, and sends it at once: a validator that has been removed keeps its links for only a second.
func (s *Sealer) keepOwnHandover(a *chain.Attestation, vote chain.Vote) {
	for _, next := range s.network.NeedingHandovers() {
		if next.BegunBy() == a.Next {
			own := &chain.Handover{Epoch: next.Epoch, Votes: []chain.Vote{vote}}
			_ = s.seals.Handovers.Take(own) // A failure of the store stops the node.
			s.memory.unsaved = true         // The key may soon be retired, and could not sign again after a crash.
			s.broadcast(wire.Urgent, (&handovers{list: chain.Handovers{own}}).encode())
		}
	}
}

func (s *Sealer) hearHandovers(from chain.Validator, m *handovers) {
	if s.seals.Handovers.Take(m.list...) != nil || !m.asks {
		return
	}
	var answer handovers
	for _, theirs := range m.list {
		if news := s.seals.Handovers.To(theirs.Epoch).Without(theirs); len(news.Votes) > 0 || news.Waiver != nil {
			answer.list = append(answer.list, news)
		}
	}
	if len(answer.list) > 0 {
		s.sender.Send(from, wire.Reliable, answer.encode())
	}
}
