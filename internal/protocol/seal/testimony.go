package seal

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
)

// testifyEvery is how often a validator that a fork has stopped shows the others what was signed for its side.
const testifyEvery = 2 * time.Second

func (s *Sealer) testify() {
	if s.now < s.testifyAt || s.replica.Forks().Stopping() == nil {
		return
	}
	if s.testifyAt == 0 {
		_ = s.seals.KeepTestimony(s.latestPledges()) // A failure of the store stops the node.
	}
	s.testifyAt = s.now + testifyEvery
	s.broadcast(wire.Reliable, (&testimony{s.seals.Testimony(), s.seals.Equivocations()}).encode())
}

// latestPledges returns each validator's last pledge for our chain. On the smaller side of a fork those are all that there is.
func (s *Sealer) latestPledges() (all chain.Attestations) {
	var listed [chain.MaxValidators]bool
	for _, b := range slices.Backward(s.recent(0)) {
		pledges := &chain.Attestation{Stage: chain.StagePledge, Header: b.Header}
		if !s.tally.fill(pledges, s.network, 1, chain.MaxValidators, s.ban) {
			continue
		}
		if pledges.Votes = slices.DeleteFunc(pledges.Votes, func(v chain.Vote) bool { return listed[v.Voter] }); len(pledges.Votes) > 0 {
			all = append(all, pledges)
		}
		for _, vote := range pledges.Votes {
			listed[vote.Voter] = true
		}
	}
	return all
}

// hearTestimony gives up at the first piece that is false, or of an epoch that we do not share.
func (s *Sealer) hearTestimony(m *testimony) {
	for _, e := range m.evidence {
		if s.seals.Accuse(e) != nil {
			return
		}
	}
	for _, theirs := range m.signed {
		if s.replica.Forks().Stopping() == nil || s.seals.Compare(theirs) != nil {
			return
		}
	}
}
