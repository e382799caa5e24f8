package consensus

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/mempool"
	"kestrel/internal/protocol/wire"
)

// fillLinks makes every validator take the links for full from now on.
func (c *cluster) fillLinks() {
	c.t.Helper()
	c.settleLoad()
	c.fullLinks = true
	c.until("all take the links for full", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.health.Congested() })
	})
}

// measureFullLinks tells a core that every lane is arriving late, and that the lanes ask for more than the links can carry.
// The lateness is below health.FullLink, so it is not enough by itself to make a lane count as late.
func (n *node) measureFullLinks() {
	for v := range n.health.Others() {
		n.health.Arrived(v, v, n.Now-tick-70*time.Millisecond, n.Now)
	}
	n.measure(health.Work{LinksShort: true})
}

// holdingsOf returns the holdings of a validator that has each lane up to a number, and beyond that those whose bits are set.
func (c *cluster) holdingsOf(numbers []uint16, beyond uint64) mempool.Holdings {
	data := []byte{byte(len(numbers))}
	for _, number := range numbers {
		data = wire.AppendVarints(binary.BigEndian.AppendUint16(data, number), beyond)
	}
	holdings, err := chain.Decode[mempool.Holdings](data)
	c.check(err)
	return *holdings
}

// payToProposerAlone has a lane send a payment whose sub-block reaches only the proposer, until c.lose changes.
func (c *cluster) payToProposerAlone() (proposer *node, id chain.ID, acceptance api.Acceptance) {
	c.t.Helper()
	proposer = c.proposerAfter(1)
	c.lose = func(p packet) bool { return p.data[0] == kindSubBlock && p.to != proposer.Self }
	id, acceptance = c.pay(c.nodes[(int(proposer.Self)+len(c.nodes)-1)%len(c.nodes)])
	c.until("the proposer has the sub-block", func() bool { return proposer.has(acceptance) })
	return proposer, id, acceptance
}

func (n *node) hasNamed(a api.Acceptance) bool { return n.head().Marks[a.Lane].Compare(a.Mark) >= 0 }

func TestOnlyOnFullLinksDoesAProposerWaitForAcknowledgements(t *testing.T) {
	t.Parallel()
	for _, full := range []bool{false, true} {
		c := newCluster(t, 5)
		if full {
			c.fillLinks()
		}
		proposer, id, acceptance := c.payToProposerAlone()
		seq := proposer.head().Seq
		c.until("it has cut a partial block", func() bool { return proposer.head().Seq > seq })
		c.expect(proposer.hasNamed(acceptance) != full, "with full links: %v, it named the sub-block: %v", full, proposer.hasNamed(acceptance))

		c.lose = nil
		c.until("the sub-block is named", func() bool { return slices.ContainsFunc(c.nodes, func(n *node) bool { return n.hasNamed(acceptance) }) })
		c.expect(c.slot() < acceptance.LastSlot, "it was left until its last slot")
		c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
	}
}

func TestHowManyMustHoldASubBlockOnFullLinks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 8) // five are a majority, and six must keep up
	c.fillLinks()
	n := c.nodes[0]
	for name, test := range map[string]struct {
		holders    int // the proposer included
		number     uint64
		lastChance bool
		payments   int
		withheld   bool
	}{
		"three quarters have it":                  {6, 7, false, 1, false},
		"only a majority has it":                  {5, 7, false, 1, true},
		"a last chance, for a small one":          {1, 7, true, leastRisk, false},
		"a last chance, and a majority has it":    {5, 7, true, leastRisk + 1, false},
		"a last chance, but a minority has it":    {4, 7, true, leastRisk + 1, true},
		"the low bits wrap after it":              {6, 1<<20 - 1, false, 0, false},
		"the low bits wrap before it, for others": {5, 1 << 20, false, 0, true},
	} {
		// The sub-block is the next of its lane, and alone in a new mempool.
		sub := &chain.SubBlock{Lane: 3, Mark: chain.Mark{Number: test.number}, LastSlot: c.slot(), Payments: make([]chain.Payment, test.payments)}
		n.log.Pool, n.head().Marks[sub.Lane] = lane.NewPool(len(c.nodes)), chain.Mark{Number: test.number - 1}
		n.log.Pool.Add(lane.Recalled(sub), c.now)
		pool := mempool.New(n.log, n.follower, n.health)
		for v := range n.health.Others() {
			numbers := make([]uint16, len(c.nodes))
			if numbers[sub.Lane] = uint16(test.number - 1); int(v) < test.holders {
				numbers[sub.Lane] = uint16(test.number + uint64(v%2)) // some have the next one too
			}
			pool.Hear(v, mempool.LaneEnd{}, c.holdingsOf(numbers, 0))
		}
		header := &chain.Header{Slot: sub.LastSlot - 1}
		if test.lastChance {
			header.Slot, header.Closes = sub.LastSlot, true
		}
		if got := !slices.Contains(pool.Select(header), sub); got != test.withheld {
			t.Errorf("%s: withheld is %v", name, got)
		}
	}
}

func TestOnFullLinksEveryoneIsToldWhatHasArrivedAfterAGap(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.fillLinks()
	proposer := c.proposerAfter(1)
	owner, holder, asker := c.nodes[(int(proposer.Self)+4)%5], c.nodes[(int(proposer.Self)+3)%5], c.nodes[(int(proposer.Self)+2)%5]
	c.pay(owner)
	c.run(chain.PartialInterval)
	c.lose = func(p packet) bool {
		return p.data[0] == kindSubBlock || p.data[0] == kindRelayed || p.data[0] == kindWantBodies
	}
	_, lost := c.pay(owner)
	c.run(chain.PartialInterval)
	c.lose = func(p packet) bool { return p.data[0] == kindWantBodies }
	_, next := c.pay(owner)
	second := c.holdingsOf([]uint16{uint16(lost.Mark.Number - 1)}, 1<<(next.Mark.Number-lost.Mark.Number))[0]
	c.until("it is told of the second, and not of the lost one", func() bool {
		told := asker.heard[holder.Self].holdings
		return told != nil && told[owner.Self] == second
	})
	c.expect(holder.head().Next != asker.Self, "it was told only as the next proposer")
}

func TestOnlyProposersAreToldHowFarEveryLaneHasArrived(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	numbers := make([]uint16, len(c.nodes))
	for _, n := range c.nodes {
		for range n.Self + 1 {
			_, acceptance := c.pay(n)
			numbers[n.Self] = uint16(acceptance.Mark.Number)
			c.run(chain.PartialInterval)
		}
	}
	c.run(time.Second)
	proposer, want := c.proposerAfter(3), c.holdingsOf(numbers, 0)
	for _, n := range c.nodes {
		for v := range n.health.Others() {
			if got := n.heard[v].holdings; n == proposer || n.Self == proposer.head().Next {
				c.expect(slices.Equal(got, want), "validator %d told the proposer %d of %v, want %v", v, n.Self, got, want)
			} else {
				c.expect(got == nil, "validator %d told the follower %d of %v", v, n.Self, got)
			}
		}
	}
}

func TestOnFullLinksABlockStaysOpenForSubBlocksThatAreDueButNotForEver(t *testing.T) {
	t.Parallel()
	for _, arrives := range []bool{true, false} {
		c := newCluster(t, 5)
		c.fillLinks()
		owner := c.nodes[(int(c.proposerAfter(1).Self)+4)%5]
		c.lose = func(p packet) bool { return p.data[0] == kindSubBlock }
		id, acceptance := c.pay(owner)
		end := (acceptance.LastSlot + 1).Start()
		c.until("its last slot is well over", func() bool { return owner.ChainTime().After(end.Add(longestWait / 3)) })
		want := api.StateDropped
		if arrives {
			c.lose, want = nil, api.StateFinal
		}
		c.until("the block is final", func() bool { return owner.Replica.Tips().Final.Slot >= acceptance.LastSlot })
		c.expect(owner.ChainTime().Before(end.Add(chain.SlotDuration)), "the verdict was late")
		c.expectVerdict(c.nodes, id, acceptance, want)
	}
}

// The owner's statuses wait in the same queue as its sub-block, so only the others can tell a proposer of it.
func TestABlockStaysOpenForASubBlockOfWhichOnlyOthersHaveTold(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.fillLinks()
	for _, n := range c.nodes {
		c.pay(n)
	}
	c.run(time.Second)
	proposer := c.proposerAfter(4)
	owner, next := c.nodes[(int(proposer.Self)+4)%5], proposer.head().Next
	c.run(chain.PartialInterval * 4 / 5) // too late for this block
	c.lose = func(p packet) bool {
		return p.to == next && (p.from == owner.Self || p.data[0] == kindSubBlock || p.data[0] == kindRelayed)
	}
	id, acceptance := c.pay(owner)
	end := (acceptance.LastSlot + 1).Start()
	c.until("its last slot is over", func() bool { return owner.ChainTime().After(end.Add(longestWait / 5)) })
	c.lose = nil
	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
}

// A status describes only the latest two last slots of its lane, and a payment that is accepted while the block is overdue opens a third.
func TestABlockStaysOpenForADueSubBlockThoughItsLaneHasGoneOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.fillLinks()
	owner := c.nodes[(int(c.proposerAfter(1).Self)+4)%5]
	c.lose = func(p packet) bool { return p.data[0] == kindSubBlock }
	id, acceptance := c.pay(owner)
	for end := (acceptance.LastSlot + 1).Start().Add(longestWait * 3 / 4); owner.ChainTime().Before(end); c.step() {
		c.pay(owner)
	}
	c.lose = nil
	c.until("the block is final", func() bool { return owner.Replica.Tips().Final.Slot >= acceptance.LastSlot })
	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
}

// If it kept its turn, it would close another block without the sub-blocks that cannot reach it, and so drop them.
func TestAProposerWhoseOwnLinkIsFullHandsOverThoughAllSeemSilent(t *testing.T) {
	t.Parallel()
	for _, full := range []bool{false, true} {
		c := newCluster(t, 5)
		c.settleLoad()
		proposer := c.proposerAfter(2)
		c.run(50 * time.Millisecond)
		c.lose = func(p packet) bool { return p.to == proposer.Self }
		c.until("it has closed its block", func() bool {
			if full {
				proposer.measureFullLinks()
			}
			return proposer.head().Closes
		})
		stays := proposer.head().Next == proposer.Self
		c.expect(stays != full, "with a full link: %v, it named itself: %v", full, stays)
	}
}

func TestOnlyThePeerThatWasSilentGetsAStatusAheadOfTime(t *testing.T) {
	c := newCluster(t, 5)
	const listener, silent, other = 0, 1, 2
	c.lose = func(p packet) bool { return p.from == silent && p.to == listener }
	c.run(health.SilenceLimit + 50*time.Millisecond)
	var statuses [5]int
	c.lose = func(p packet) bool {
		if p.from == listener && p.data[0] == wire.KindStatus {
			statuses[p.to]++
		}
		return false
	}
	c.run(2 * health.HeartbeatInterval)
	c.expect(statuses[silent] == statuses[other]+1, "the peers got %v statuses", statuses)
}

func TestASuccessorThatWasLeftBehindStopsAskingForSubBlocks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	proposer := c.proposerAfter(2)
	c.run(20 * time.Millisecond)
	laggard, asked := c.nodes[proposer.head().Next], 0
	silent := c.others(laggard)[0]
	c.lose = func(p packet) bool {
		if p.from == laggard.Self && p.data[0] == kindWantBodies {
			asked++
		}
		return p.to == laggard.Self && (p.data[0] != kindStatus || p.from == silent.Self)
	}
	c.run(3 * time.Second)
	c.expect(laggard.head().Next == laggard.Self && asked > 0, "it never guessed as the successor")
	asked = 0
	c.run(time.Second)
	c.expect(asked == 0, "it asked for sub-blocks %d times, long after its turn", asked)
}
