package seal

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
)

const (
	// testifyEvery is how often a validator that a fork has stopped shows the others what was signed for its side.
	testifyEvery = 2 * time.Second
	// usualLag is how many final blocks wait for their seals while all is well.
	usualLag = 2
)

// testify keeps the single pledges while they make no seal, since on the smaller side of a fork those are all that there is.
func (s *Sealer) testify() {
	if s.testified != s.final && (s.stopped() || s.seals.Unsealed() > usualLag) {
		s.testified = s.final
		_ = s.seals.KeepTestimony(s.latestPledges()) // A failure of the store stops the node.
	}
	if s.now >= s.testifyAt && s.replica.Forks().Stopping() != nil {
		s.testifyAt = s.now + testifyEvery
		s.broadcast(wire.Reliable, (&testimony{s.seals.Testimony(), s.seals.Equivocations()}).encode())
	}
}

func (s *Sealer) latestPledges() (all chain.Attestations) {
	for _, b := range slices.Backward(s.recent(0)) {
		if pledges := s.collected(chain.StagePledge, b); len(pledges.Votes) > 0 {
			all = append(all, pledges)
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
