package consensus

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/spread"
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
	// At their last chance, validators may lack as many payments as the links carry in about a beat.
	spare, lacking := leastRisk+int(c.loads.chain.Received.Rate*chain.PartialInterval.Seconds()), make(shortfalls, c.Network.Size())
	withhold := func(sub *chain.SubBlock, lastChance bool) bool {
		switch {
		case lastChance && c.linksAreFull():
			return !lacking.add(c.holders(sub.Ref()), len(sub.Payments), spare, c.Network.Quorum())
		case !lastChance && c.isLate(sub.Lane):
			return !lacking.add(c.holders(sub.Ref()), len(sub.Payments), 0, c.loads.Needed())
		}
		return false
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

// holders returns the validators that are known to have a sub-block that we have.
func (c *Core) holders(ref chain.Ref) spread.Set { return c.exchange.holders(ref).With(c.Self) }

// shortfalls counts, for each validator, the payments of a partial block that it is not known to have.
// A validator votes only once it has them all, so it is not enough that each sub-block is at some majority.
type shortfalls []int

// add counts a sub-block in, unless fewer than needed validators would then be at most spare payments short.
func (s shortfalls) add(holders spread.Set, payments, spare, needed int) bool {
	after := slices.Clone(s)
	for v := range after {
		if !holders.Has(chain.Validator(v)) {
			after[v] += max(payments, 1)
		}
		if after[v] <= spare {
			needed--
		}
	}
	if needed <= 0 {
		copy(s, after)
	}
	return needed <= 0
}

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
		if len(c.pool.Missing(owner, c.pool.Lapsed(owner, included, slot), due.Mark)) > 0 || c.holders(due).Len() < c.Network.Quorum() {
			return true
		}
	}
	return false
}
