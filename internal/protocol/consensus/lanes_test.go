package consensus

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/wire"
	"kestrel/internal/state/store"
)

func TestEveryLaneReachesTheVeryNextBlock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	sent := map[chain.ID]api.Acceptance{}
	for range 12 {
		for _, n := range c.nodes {
			id, acceptance := c.pay(n)
			c.expect(acceptance.LastSlot == c.slot()+1, "last slot %d in slot %d", acceptance.LastSlot, c.slot())
			sent[id] = acceptance
		}
		c.run(62 * time.Millisecond)
	}
	for id, acceptance := range sent {
		c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
	}
}

func TestALateSubBlockGoesInUntilItsLastSlot(t *testing.T) {
	t.Parallel()
	for late, want := range map[time.Duration]api.State{
		450 * time.Millisecond:  api.StateFinal, // though its parent is stale by then
		1100 * time.Millisecond: api.StateDropped,
	} {
		c := newCluster(t, 5)
		owner := c.nodes[(c.proposerAfter(1).Self+4)%5]
		arrival := c.now + late
		c.lose = func(p packet) bool {
			if p.data[0] == kindSubBlock && p.due < arrival {
				p.due = arrival
				c.wire = append(c.wire, p)
				return true
			}
			return false
		}
		id, acceptance := c.pay(owner)
		c.run(late - tick)
		c.expect(!c.nodes[owner.head().Proposer()].has(acceptance), "the sub-block was not late")
		c.run(time.Second)
		c.expectVerdict(c.nodes, id, acceptance, want)
	}
}

// The lane's last sub-block before the cut has expired, and nobody holds it any more.
func TestALaneThatReturnsIsNotKeptWaitingForWhatItDropped(t *testing.T) {
	c := newCluster(t, 5)
	owner := c.nodes[(c.proposerAfter(1).Self+4)%5]
	c.pay(owner)
	c.run(time.Second)
	c.isolate(owner)
	lost, lostAcceptance := c.pay(owner)
	c.run(5 * time.Second)
	c.lose = nil
	c.expectProgress()
	c.expectVerdict(c.nodes, lost, lostAcceptance, api.StateDropped)

	proposer, repairs := c.proposerAfter(1), func(c env.Counts) uint64 { return c.Repairs }
	before := c.total(repairs)
	id, acceptance := c.pay(owner)
	c.within(2*chain.PartialInterval, "the payment is in a partial block", func() bool { return proposer.head().Marks[owner.Self] == acceptance.Mark })
	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
	c.expect(c.total(repairs) == before, "%d repairs", c.total(repairs)-before)

	// A later run of the validator must not sign anything else under that mark.
	owner = c.start(owner.Self, new(store.Memory))
	c.expectProgress()
	_, later := c.pay(owner)
	c.expect(later.Mark.Compare(acceptance.Mark) > 0, "mark %v follows %v", later.Mark, acceptance.Mark)
}

func TestBodiesAreFetchedFromWhoeverNamedThem(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	proposer, before := c.proposerAfter(1), c.total(failovers)
	owner := c.nodes[(proposer.Self+4)%5]
	c.lose = func(p packet) bool { return p.from == owner.Self && p.to != proposer.Self }
	id, acceptance := c.pay(owner)
	c.until("the proposer has the sub-block", func() bool { return proposer.has(acceptance) })
	owner.dead = true

	c.expectVerdict(c.running(), id, acceptance, api.StateFinal)
	c.expect(c.total(failovers) == before, "it took a failover")
}

func TestAProposerAsksForALostSubBlock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	owner := c.nodes[(c.proposerAfter(1).Self+4)%5]
	c.lose = func(p packet) bool { return p.data[0] == kindSubBlock }
	lost, acceptance := c.pay(owner)
	c.until("it is cut", func() bool { return owner.mempool.LaneEnd().Mark == acceptance.Mark })
	c.lose = nil
	next, nextAcceptance := c.pay(owner)

	c.expectVerdict(c.nodes, lost, acceptance, api.StateFinal)
	c.expectVerdict(c.nodes, next, nextAcceptance, api.StateFinal)
}

func TestOnePurchaseThroughTwoLanesIsPaidOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	purchase := c.payment(0).Purchase
	for _, n := range c.nodes[:2] {
		_, refusal := n.Admit(new(purchase.Sign(n.Network.ID, n.Self, 1, c.AccountKeys[0])))
		c.expect(refusal == nil, "refused: %v", refusal)
	}
	before, _ := c.nodes[3].Replica.Balance(purchase.Payee, chain.Final)
	c.run(2 * time.Second)
	after, _ := c.nodes[3].Replica.Balance(purchase.Payee, chain.Final)
	c.expect(after == before+purchase.Amount, "the payee got %v", after-before)
}

func TestAProposerGetsFromOthersWhatAStalledLinkHolds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	for _, n := range c.nodes {
		c.pay(n) // only a lane that has sent something can be guessed at
	}
	c.run(time.Second)
	proposer := c.proposerAfter(4)
	owner, next := c.nodes[(proposer.Self+3)%5], proposer.head().Next
	c.lose = func(p packet) bool { return p.from == owner.Self && (p.to == proposer.Self || p.to == next) }
	id, acceptance := c.pay(owner)
	c.until("its last slot is over", func() bool { return c.slot() > acceptance.LastSlot })
	c.lose = nil

	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
}

// A lane is numbered afresh at each start, so the proposer cannot guess its marks.
func TestAProposerFindsALaneThatHasStartedAgainOutOfItsHearing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	for _, n := range c.nodes {
		n.syncTime = 250 * time.Millisecond // so that the proposer stays
		c.pay(n)
	}
	c.run(10 * time.Second)
	owner := c.restart(c.others(c.nodes[c.nodes[0].head().Proposer()])[0])
	owner.syncTime = 250 * time.Millisecond
	c.run(10 * time.Second)
	proposer := c.nodes[c.nodes[0].head().Proposer()]
	if proposer == owner {
		t.Fatal("the owner has become the proposer")
	}
	c.lose = func(p packet) bool { return p.from == owner.Self && p.to == proposer.Self }
	_, acceptance := c.pay(owner)
	c.until("its last slot is over", func() bool { return proposer.head().Slot > acceptance.LastSlot })
	c.expect(proposer.hasNamed(acceptance), "the payment was dropped")
}

func TestALastingCutBetweenAnOwnerAndSomeProposersDropsNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	owner := c.nodes[0]
	c.pay(owner)
	c.run(time.Second)
	c.lose = func(p packet) bool { return min(p.from, p.to) == owner.Self && max(p.from, p.to) >= 4 }
	for range 12 {
		c.run(300 * time.Millisecond)
		id, acceptance := c.pay(owner)
		c.expectVerdict(c.nodes[1:], id, acceptance, api.StateFinal)
	}
}

func TestAFrozenProposerIsNotAskedForSubBlocksWhileItStillCountsAsLive(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	proposer := c.proposerAfter(1)
	asker, asked := c.others(proposer)[2], map[chain.Validator]int{}
	var latest []byte
	c.lose = func(p packet) bool {
		if p.from == asker.Self && p.data[0] == wire.KindWantBodies {
			asked[p.to]++
		}
		lost := p.to == asker.Self && p.data[0] == kindSubBlock
		if lost {
			latest = p.data
		}
		return lost
	}
	for range 2 {
		c.pay(proposer)
		proposer.mempool.Flush()
	}
	proposer.paused = true
	c.until("the proposer is silent", func() bool { return asker.health.Silent(proposer.Self, asker.Now) })
	asker.receive(proposer.Self, latest) // which shows the gap
	c.until("it is no longer live", func() bool { return !asker.health.Peers[proposer.Self].Live })
	c.expect(len(asked) > 0 && asked[proposer.Self] == 0, "the proposer is %d, and the requests went to %v", proposer.Self, asked)
}
