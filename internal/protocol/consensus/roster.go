package consensus

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/membership"
)

// A roster joins what package membership has measured of each peer with what that peer last said about the chain.
type roster struct {
	*membership.Roster
	quorum int
	peers  []peer
	// round is the median of the live peers' rounds, which no one of several can move.
	round chain.Round
}

type peer struct {
	*membership.Peer
	status
	shunnedUntil time.Duration
	// resentUntil is when the entries that we last repeated to it should have arrived.
	resentUntil time.Duration
	// absentAt is when we were last out of touch. What was sent before that, either way, is late because of the outage and not the load.
	absentAt time.Duration
}

func newRoster(network *chain.Network, self chain.Validator, boot uint64) *roster {
	r := &roster{Roster: membership.NewRoster(network, self, boot)}
	r.fit(network)
	return r
}

// fit adapts the roster to the latest committee. A vacant seat is like a validator that is never live.
func (r *roster) fit(network *chain.Network) {
	r.Fit(network.Committee)
	r.quorum, r.peers = network.Quorum(), resized(r.peers, network.Size())
	for v := range r.peers {
		r.peers[v].Peer = &r.Peers[v]
	}
}

// others yields every validator but ourselves.
func (r *roster) others() iter.Seq2[chain.Validator, *peer] {
	return func(yield func(chain.Validator, *peer) bool) {
		for i := range r.peers {
			if v := chain.Validator(i); v != r.Self && !yield(v, &r.peers[i]) {
				return
			}
		}
	}
}

// living yields the others that are live.
func (r *roster) living() iter.Seq2[chain.Validator, *peer] {
	return func(yield func(chain.Validator, *peer) bool) {
		for i := range r.peers {
			if r.peers[i].Live && !yield(chain.Validator(i), &r.peers[i]) {
				return
			}
		}
	}
}

// hasMajorityUpTo reports whether we and the live peers that have not passed the round are a
// majority. When a partition heals, those who have gone on without us are live before we follow them.
func (r *roster) hasMajorityUpTo(round chain.Round) bool {
	count := 1
	for _, p := range r.living() {
		if p.term.Round() <= round {
			count++
		}
	}
	return count >= r.quorum
}

// excess returns how much longer a live peer's round trip has become in the last few seconds.
func (p *peer) excess() time.Duration { return p.RoundTrip() - p.Distance() }

// usualExcess returns the median excess of the live peers.
func (r *roster) usualExcess() time.Duration {
	return median(r, 0, (*peer).excess)
}

// median returns the median of a figure of ours and of the live peers, which no minority of them can move.
func median[T cmp.Ordered](r *roster, own T, figure func(*peer) T) T {
	figures := append(make([]T, 0, chain.MaxValidators), own)
	for _, p := range r.living() {
		figures = append(figures, figure(p))
	}
	slices.Sort(figures)
	return figures[len(figures)/2]
}

func (r *roster) review(now, syncTime time.Duration) {
	r.Review(now, syncTime)
	rounds := make([]chain.Round, 0, chain.MaxValidators)
	for _, p := range r.living() {
		rounds = append(rounds, p.term.Round())
	}
	if r.HasMajority() && len(rounds) > 0 {
		slices.Sort(rounds)
		r.round = rounds[(len(rounds)-1)/2]
	}
}
