package consensus

import (
	"errors"
	"iter"
	"time"

	"kestrel/chain"
)

const (
	// shunFor is how long we ignore a peer that has lied. Not for ever, because
	// the cause may be a fault that passes, and the majority may need that peer.
	shunFor = 2 * time.Second
	// maxRoundLead is how far a peer's round may be ahead of the majority's. No honest
	// one leads by more than a round, but our news of the majority may be late.
	maxRoundLead = 8
)

// Reject notes that a peer sent what no honest validator does, and shuns it for a while.
// So lies are not worth repeating, and a lying proposer is replaced like a dead one.
// A message of another epoch than ours is no lie.
func (c *Core) Reject(from chain.Validator, err error) {
	if !c.hears(from) || errors.Is(err, chain.ErrEpoch) {
		return
	}
	c.roster.peers[from].shunnedUntil = c.now.Steady + shunFor
	c.roster.Disconnect(from)
	c.counts.Rejected++
	if c.counts.Rejected&(c.counts.Rejected-1) == 0 { // a flood must not fill the log
		c.Log.Warn("rejected a peer's message", "peer", from, "error", err, "total", c.counts.Rejected)
	}
}

func (c *Core) shuns(v chain.Validator) bool { return c.now.Steady < c.roster.peers[v].shunnedUntil }

// plausible keeps one dishonest validator from using up the terms. The lead is not counted
// from our own round, or a liar could walk us, step by step, to where no other will follow.
func (c *Core) plausible(term chain.Term) bool {
	known := max(c.roster.round, c.locked().Term.Round(), c.Network.Epoch.FirstRound())
	return term.Epoch() <= c.Network.Epoch && term.Round() <= max(c.log.Term().Round(), known+maxRoundLead)
}

// credible yields the live peers whose terms are plausible. It is always safe to overlook a peer.
func (c *Core) credible() iter.Seq2[chain.Validator, *peer] {
	return func(yield func(chain.Validator, *peer) bool) {
		for v, p := range c.roster.living() {
			if c.plausible(p.term) && !yield(v, p) {
				return
			}
		}
	}
}
