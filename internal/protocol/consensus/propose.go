package consensus

import (
	"fmt"
	"math"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/catchup"
)

const (
	// maxUnlocked is how far a proposer streams beyond the last certificate.
	maxUnlocked = catchup.RaftReach / 2
	// rescueSlots is how far back a block may be dated after an outage, so that
	// sub-blocks accepted meanwhile are included instead of dropped.
	rescueSlots = 2
	// rootPart is the part that signs the last block's state root. By then every
	// voter has had time to finalize that block and compute its root.
	rootPart = 4
	// After a halt, roots are put off for rootRespite, or until so many blocks have closed without one.
	rootRespite, mostOwedRoots = 2 * chain.SlotDuration, 3

	never = time.Duration(math.MaxInt64)
)

// mayPropose reports whether the next partial block is ours to cut.
func (c *Core) mayPropose() bool {
	head := c.head()
	// A lone validator wins without a sync, but it too must not pass a round that it could forget.
	return c.log.Leading() && c.disk.durable.term == c.log.Term() && (!head.Closes || head.Term < c.log.Term()) &&
		head.Marks != nil && !c.epochIsOver()
}

// propose cuts a partial block if one is due, and returns when to look again. It cuts only
// one, so that a proposer who has fallen behind hears the votes and its peers in between.
func (c *Core) propose() (wake time.Duration) {
	if !c.mayPropose() || !c.roster.hasMajorityUpTo(c.log.Term().Round()) || len(c.partials) > maxUnlocked {
		return never
	}
	head, header := c.head(), c.nextHeader()
	if due := c.steadyAt(header.Due()) + c.delay(); due > c.now.Steady {
		return due
	}
	// Each partial block makes every validator send a vote to every other. On full links, several at once would overflow the queues.
	if next := c.turn.progressAt + chain.PartialInterval/2; c.linksAreFull() && head.Term == c.log.Term() && next > c.now.Steady {
		return next
	}
	if header.Closes && (c.awaitsDueSubBlocks(header.Slot) || c.awaitsChecks(header.Slot)) {
		return c.now.Steady + pollInterval
	}
	if subs, ok := c.chooseSubBlocks(header); ok {
		c.cutPartial(header, subs)
	}
	return c.now.Steady
}

// nextHeader returns the numbering and slot of the next partial block.
func (c *Core) nextHeader() chain.Header {
	head, slot := c.head(), chain.SlotAt(c.chainTime().Add(-c.delay()))
	header := head.Child()
	if head.Closes && header.Slot < slot {
		header.Slot = c.pool.Deadline(head.Marks, max(header.Slot, slot-rescueSlots), slot)
	}
	header.Closes = header.Part == chain.PartialsPerBlock || header.Slot < slot
	return header
}

func (c *Core) cutPartial(header chain.Header, subs []*chain.SubBlock) {
	head := c.head()
	header.Term, header.Index = c.log.Term(), c.log.Last().Index+1
	if block := header.StateBlock + 1; c.rootIsDue(&header) && c.Replica.RootReady(block) {
		if root, ok := c.Replica.StateRoot(block); ok {
			header.StateBlock, header.StateRoot = block, root
		}
	}
	b, err := c.build(c.tip(head.Seq), header, subs)
	if err != nil {
		panic(fmt.Errorf("consensus: the pool selected what no block may hold: %w", err))
	}
	b.whole.Next = c.successor(b.executed.Ending())
	b.whole.Sign(c.Network.ID, c.Key)
	b.executed.Header = b.whole.Header
	c.log.Propose(encodeEntry(&b.whole.Partial))
	c.sendAppends() // before the work of storing it
	c.extend(b)     // but not shown: see onVote
	c.earnBallot(header.Term)
	c.noteProgress(c.log.Last())
	c.counts.Proposed++
}

// rootIsDue reports whether the voters have had time to compute the next state root. After a failure several may be owed, and all
// but the newest are old enough. But a halt may have ended because validators caught up, and those have most accounts to hash again.
func (c *Core) rootIsDue(header *chain.Header) bool {
	owed := header.Block - header.StateBlock - 1
	if (c.lockIsStale() || c.now.Steady < c.turn.resumedAt+rootRespite) && owed <= mostOwedRoots {
		return false
	}
	return header.Part >= rootPart || owed > 1
}
