package consensus

import (
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/membership"
	"kestrel/internal/protocol/spread"
)

// fillLinks makes every validator take the links for full.
func (c *cluster) fillLinks() {
	for _, n := range c.nodes {
		n.loads.fullUntil, n.loads.shortUntil = never, never
	}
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
	c.settleLoad()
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
		sub := &chain.SubBlock{Lane: 3, Mark: chain.Mark{Number: test.number}, Payments: make([]chain.Payment, test.payments)}
		for v, p := range n.roster.others() {
			p.echo.allReceived = make([]holding, len(c.nodes))
			if p.echo.allReceived[sub.Lane].number = uint16(test.number - 1); int(v) < test.holders {
				p.echo.allReceived[sub.Lane].number = uint16(test.number + uint64(v%2)) // some have the next one too
			}
		}
		if got := n.selection(new(chain.Header)).Withhold(sub, test.lastChance); got != test.withheld {
			t.Errorf("%s: withheld is %v", name, got)
		}
	}
}

// Each of two sub-blocks is at a majority, but only a minority has both, so a partial block with both could not be locked.
func TestAPartialBlockMustBeWholeAtOneMajority(t *testing.T) {
	t.Parallel()
	first, second := spread.Set{}.With(0).With(1).With(2), spread.Set{}.With(0).With(3).With(4)
	for spare, fits := range map[int]bool{9: false, 10: true} {
		lacking := make(shortfalls, 5)
		if !lacking.add(first, 10, spare, 3) || lacking.add(second, 10, spare, 3) != fits || !fits && !lacking.add(first, 10, spare, 3) {
			t.Errorf("with %d payments to spare, the validators lack %v", spare, lacking)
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
	told := &asker.roster.peers[holder.Self].echo
	c.until("it is told of the second", func() bool { return told.has(chain.Ref{Lane: owner.Self, Mark: next.Mark}) })
	c.expect(!told.has(chain.Ref{Lane: owner.Self, Mark: lost.Mark}), "it is told of the lost one too")
}

func TestAValidatorThatFallsBehindReportsABacklog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.run(time.Second)
	n := c.nodes[0]
	for ahead, want := range []time.Duration{0, 0, 0, 3 * chain.PartialInterval, 3 * chain.PartialInterval} {
		for v, p := range n.roster.others() {
			if p.locked = n.locked().Seq; int(v) <= ahead {
				p.locked += maxUnlocked + 3
			}
		}
		c.expect(n.lag() == want, "with %d peers ahead, its lag is %v", ahead, n.lag())
	}
}

func TestOnlyProposersAreToldHowFarEveryLaneHasArrived(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	want := make([]holding, len(c.nodes))
	for _, n := range c.nodes {
		for range n.Self + 1 {
			_, acceptance := c.pay(n)
			want[n.Self].number = uint16(acceptance.Mark.Number)
			c.run(chain.PartialInterval)
		}
	}
	c.run(time.Second)
	proposer := c.proposerAfter(3)
	for _, n := range c.nodes {
		for v, p := range n.roster.others() {
			if got := p.echo.allReceived; n == proposer || n.Self == proposer.head().Next {
				c.expect(slices.Equal(got, want), "validator %d told the proposer %d of %v, want %v", v, n.Self, got, want)
			} else {
				c.expect(got == nil, "validator %d told the follower %d of %v", v, n.Self, got)
			}
		}
	}
}

func TestWhoCanRelay(t *testing.T) {
	t.Parallel()
	const slow = 3 * membership.SlowMargin
	for name, test := range map[string]struct {
		change            func(n *node, p *peer)
		usually, whenFull bool
	}{
		"a peer that keeps up":     {func(*node, *peer) {}, true, true},
		"its messages queue":       {func(_ *node, p *peer) { p.Queue = slow }, false, false},
		"sub-blocks reach it late": {func(_ *node, p *peer) { p.load.Lateness = slow }, false, false},
		"all messages queue":       {func(n *node, p *peer) { n.roster.Queue, p.Queue = slow, slow }, true, true},
		"it has a backlog":         {func(_ *node, p *peer) { p.load.Backlog = slow }, false, false},
		"all have a backlog":       {func(n *node, p *peer) { n.loads.chain.Backlog, p.load.Backlog = slow, slow }, true, true},
		"our lane is late there": {func(n *node, _ *peer) {
			n.loads.Sent(&chain.SubBlock{Mark: chain.Mark{Number: 1}}, n.chainTime().Add(-slow))
		}, false, true},
		"its own lane is late":       {func(_ *node, p *peer) { p.load.LaneDelay = slow }, false, false},
		"it has not locked for long": {func(_ *node, p *peer) { p.locked -= maxUnlocked + 1 }, true, false},
	} {
		c := newCluster(t, 3)
		c.run(time.Second)
		c.proposerAfter(1)
		n, p := c.nodes[0], &c.nodes[0].roster.peers[1]
		p.locked = n.locked().Seq
		test.change(n, p)
		n.loads.Hear(1, p.load, admission.Acknowledgement{Due: n.chainTime()})
		usually := n.canRelay(1)
		c.fillLinks()
		if whenFull := n.canRelay(1); usually != test.usually || whenFull != test.whenFull {
			t.Errorf("%s: usually %v, and on full links %v", name, usually, whenFull)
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
		c.until("its last slot is well over", func() bool { return owner.chainTime().After(end.Add(longestWait / 3)) })
		want := api.StateDropped
		if arrives {
			c.lose, want = nil, api.StateFinal
		}
		c.until("the block is final", func() bool { return owner.Replica.Tips().Final.Slot >= acceptance.LastSlot })
		c.expect(owner.chainTime().Before(end.Add(chain.SlotDuration)), "the verdict was late")
		c.expectVerdict(c.nodes, id, acceptance, want)
	}
}
