package seal

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
)

// A cut link keeps a signature from those at its other end. So while a block is not sealed, each
// validator offers one peer all that it has collected, and a peer that then has more answers with that.

// liveFor is how long after its latest signature a peer is worth an offer.
const liveFor = 4 * Interval

// A partner is the peer that gets our offers. It stays that for as long as it has news for us.
type partner struct {
	seat   chain.Validator
	helped bool
}

func (s *Sealer) choosePartner() {
	p := &s.partner
	for tries := s.network.Size(); !p.helped && tries > 0; tries-- {
		if p.seat = chain.Validator((int(p.seat) + 1) % s.network.Size()); s.now < s.peers[p.seat].liveUntil {
			break
		}
	}
	p.helped = false
}

func (s *Sealer) offer(stage chain.Stage, b *block) {
	if to := s.partner.seat; s.now < s.peers[to].liveUntil && stage == b.stage {
		s.sendAttestation(to, s.collected(stage, b))
	}
}

// A reminder says who was last sent our latest seal during a pause, and when the next is due.
type reminder struct {
	turn  int
	dueAt time.Duration
}

// remind sends the latest seal to each peer in turn while sealing is paused. One that was away signs none of the blocks that it covers, and so never asks for it.
func (s *Sealer) remind(self chain.Validator) {
	r := &s.reminder
	if s.now < r.dueAt || s.seals.Latest() == nil || s.seals.Paused() == "" {
		return
	}
	r.turn, r.dueAt = r.turn+1, s.now+slowestOffers
	voters := s.network.Voters()
	if to := voters[(int(self)+r.turn)%len(voters)]; to != self {
		s.sendAttestation(to, s.seals.Latest())
	}
}

func (s *Sealer) sendAttestation(to chain.Validator, a *chain.Attestation) {
	s.sender.Send(to, wire.Reliable, a.Append([]byte{Kind, kindSeal}))
}

// collected returns all the true signatures that we have of one round.
func (s *Sealer) collected(stage chain.Stage, b *block) *chain.Attestation {
	a := &chain.Attestation{Stage: stage, Header: b.Header}
	if !s.tally.fill(a, s.network, 1, chain.MaxValidators, s.ban) {
		a.Votes = nil
	}
	return a
}

// hearAttestation takes a seal, an offer, or the answer to one.
func (s *Sealer) hearAttestation(from chain.Validator, theirs *chain.Attestation) {
	if theirs.Stage == chain.StageSeal && len(theirs.Votes) >= s.network.Until(theirs.Epoch()).Supermajority() {
		_ = s.seals.Take(theirs)
		return
	}
	unsealed := s.unsealed()
	at := slices.IndexFunc(unsealed, func(b *block) bool { return b.Hash == theirs.Header.Hash })
	if at < 0 || theirs.Stage == chain.StageHandover {
		return
	}
	if !s.collect(from, theirs.Stage, unsealed[at], theirs.Votes) {
		s.ban(from)
	} else if ours := s.collected(theirs.Stage, unsealed[at]); len(ours.Votes) > len(theirs.Votes) && len(theirs.Votes) < s.network.Supermajority() {
		s.sendAttestation(from, ours)
	}
}

// collect adds the others' signatures that we lack to the tally, and reports whether they were true. A false one is no fault of its voter's.
func (s *Sealer) collect(from chain.Validator, stage chain.Stage, b *block, votes []chain.Vote) bool {
	digest := (&chain.Attestation{Stage: stage, Header: b.Header}).Digest(s.network.ID, s.network.Committee)
	self, seated := s.seatIn(s.network.Committee)
	for _, vote := range votes {
		switch {
		case !s.network.Has(vote.Voter):
			return false
		case seated && vote.Voter == self, s.tally.hasPlaced(stage, b.Block, vote.Voter):
		case !s.network.Key(vote.Voter).Verify(digest, vote.Signature):
			return false
		default:
			s.tally.add(vote.Voter, &signature{stage: stage, block: b.Block, hash: b.Hash, signature: vote.Signature})
			s.tally.find(stage, &b.Header, vote.Voter).verified = true
			s.partner = partner{from, true}
		}
	}
	return true
}
