package consensus

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/lane"
)

const (
	// longestPartial is how long a partial block should take to execute, at most.
	longestPartial = 100 * time.Millisecond
	// longestWait is how long a block may be kept open for late sub-blocks. That leaves as long again to lock it,
	// before the verdict is due on a payment that was accepted as the slot before began.
	longestWait = chain.SlotDuration / 2
	// leastRisk is how many payments that most validators lack may always enter a block at their last chance.
	leastRisk = 64
)

// selection says which sub-blocks may enter our next partial block.
//
// Normally a sub-block is at every validator by the time that they hear of the partial block. On full links some
// lane is always late somewhere, and each partial block would wait for the latest. The chain would then lose
// its beat, and every lane would suffer for one. So a late lane's sub-blocks are named only once they have been acknowledged.
func (c *Core) selection(header *chain.Header) lane.Selection {
	// At their last chance, as many others may enter as the links carry in about a beat.
	spare := leastRisk + int(c.loads.chain.Received.Rate*chain.PartialInterval.Seconds())
	withhold := func(sub *chain.SubBlock, lastChance bool) bool {
		switch {
		case !lastChance:
			return c.isLate(sub.Lane) && c.countHolders(sub.Ref()) < c.loads.Needed()
		case !c.linksAreFull() || c.countHolders(sub.Ref()) >= c.Network.Quorum():
			return false
		}
		spare -= len(sub.Payments)
		return spare < 0
	}
	mayCome := func(owner chain.Validator) bool { return c.roster.peers[owner].Live || c.linksAreFull() }
	return lane.Selection{Slot: header.Slot, Closes: header.Closes, Enough: c.partialRoom(), Withhold: withhold, MayCome: mayCome}
}

// isLate reports whether a lane's sub-blocks may reach the others well after a partial block that names them.
func (c *Core) isLate(owner chain.Validator) bool {
	l, reported := &c.loads, c.roster.peers[owner].load.LaneDelay
	if owner == c.Self {
		reported = l.own.LaneDelay
	}
	return c.now.Steady < l.shortUntil || max(l.chain.Received.Lateness, l.Lateness(c.now.Steady, owner), reported) > admission.FullLink
}

// countHolders returns how many validators are known to have a sub-block that we have.
func (c *Core) countHolders(ref chain.Ref) int { return 1 + c.exchange.holders(ref).Len() }

// partialRoom returns how many payments to put in a partial block, if more are waiting. A validator hears and says nothing
// while it executes one, and the proposer does that before anyone else can start. So a large one would silence all in turn.
func (c *Core) partialRoom() int {
	if c.loads.speed == 0 {
		return chain.MaxPartialPayments
	}
	return int(c.loads.speed * longestPartial.Seconds())
}

// awaitsDueSubBlocks reports whether to keep a block open, because sub-blocks for which it is the last chance are still
// on their way. That delays everyone, so it is only for when all links are full, and not for one lane's thin link.
func (c *Core) awaitsDueSubBlocks(slot chain.Slot) bool {
	if !c.linksAreFull() || c.now.Steady >= c.steadyAt((slot+1).Start())+longestWait {
		return false
	}
	for v, included := range c.head().Marks {
		owner, end := chain.Validator(v), c.roster.peers[v].lane
		if owner == c.Self {
			end = c.own.sent
		}
		due := chain.Ref{Lane: owner, Mark: end.dueBy(slot)}
		if due.Mark.Number == 0 || due.Mark.Compare(included) <= 0 {
			continue
		}
		if len(c.pool.Missing(owner, c.pool.Lapsed(owner, included, slot), due.Mark)) > 0 || c.countHolders(due) < c.Network.Quorum() {
			return true
		}
	}
	return false
}
