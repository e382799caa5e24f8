package consensus

import (
	"time"

	"kestrel/internal/protocol/raftlog"
)

// reorderTime is how far a message may arrive behind the news of it, or an answer behind the round trip, without having been lost.
const reorderTime = 25 * time.Millisecond

// repeats makes sure that no progress depends on a single delivery of a vote request or an append.
// Raft would repeat them when it is ticked, but it never is, because its timeouts are not ours.
type repeats struct {
	// voteAt is when to ask for votes again.
	voteAt time.Duration
	// entriesAt is when to ask for the entries that we lack, or 0 if we lack none.
	entriesAt time.Duration
}

// repeatRequests asks again for whatever is overdue.
func (c *Core) repeatRequests() {
	now, term := c.now.Steady, c.log.Term()
	if c.log.Campaigning() && c.disk.durable.term == term && now >= c.repeats.voteAt {
		c.repeats.voteAt = now + 2*reorderTime + c.roster.SendQueue
		for v, p := range c.roster.living() {
			if p.term <= term {
				c.log.RepeatCampaign(v)
			}
		}
	}
	leaderTerm := max(term, c.turn.newest.Term)
	leader := leaderTerm.Proposer()
	switch {
	case leader == c.Self || !c.Network.Has(leader) || !c.rejoin.mayJoin(leaderTerm.Round()) || !c.lacksEntries():
		c.repeats.entriesAt = 0
	case c.repeats.entriesAt == 0:
		c.repeats.entriesAt = now + reorderTime + max(c.roster.Queue, c.roster.peers[leader].Queue)
	case now >= c.repeats.entriesAt:
		c.repeats.entriesAt = now + c.roster.peers[leader].Distance() + 2*reorderTime + c.roster.Queue
		c.Host.Send(leader, Urgent, (&wantEntries{last: c.log.Last(), locked: c.locked().Index}).encode())
	}
}

// lacksEntries reports whether others have entries that are neither in our log nor waiting to join it.
// If we are far behind, history must bring us closer first.
func (c *Core) lacksEntries() bool {
	reach := c.inbox.reach(c.log)
	ahead := func(p raftlog.Place) bool { return p.Compare(reach) > 0 && p.Index <= reach.Index+maxUnlocked }
	for _, p := range c.roster.living() {
		if ahead(p.last) {
			return true
		}
	}
	return ahead(c.turn.newest)
}
