package consensus

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/mempool"
	"kestrel/internal/protocol/wire"
)

// newPlanningCluster returns validators that think a single payment worth a plan.
func newPlanningCluster(t failer, size int) *cluster {
	c := unstartedCluster(t, size)
	c.leastPlanned = 1
	c.begin()
	c.expectProgress()
	return c
}

// payAtOnce sends a payment in a sub-block of its own.
func (c *cluster) payAtOnce(n *node) (chain.ID, api.Acceptance) {
	defer n.mempool.Flush()
	return c.pay(n)
}

func (c *cluster) untilAllHaveSpeculated(payments int) {
	c.within(chain.PartialInterval/2, "all have executed the plan", func() bool {
		return !slices.ContainsFunc(c.running(), func(n *node) bool { return n.speculated != payments })
	})
}

func (l *liar) tellPlan(subs ...*chain.SubBlock) {
	p := plan{parent: l.head().Hash, slot: l.head().Slot}
	for _, sub := range subs {
		p.names = append(p.names, sub.Ref())
		l.tell(l.honest, mempool.EncodeSubBlock(sub))
	}
	l.tell(l.honest, p.encode())
	l.c.run(2 * tick)
}

// corruptPlanner returns a proposer whose own plans and appends are lost.
func (c *cluster) corruptPlanner() *liar {
	l := c.corruptProposer(1)
	appends := c.lose
	c.lose = func(p packet) bool { return appends(p) || p.data[0] == wire.KindPlan }
	return l
}

func TestAllExecuteDuringTheBeatAndShowNothingBeforeIt(t *testing.T) {
	c := newPlanningCluster(t, 4)
	for part := range uint8(chain.PartialsPerBlock) {
		proposer := c.proposerAfter(part + 1)
		for _, n := range c.nodes {
			n.speculated, n.Counts.Ahead = 0, 0
		}
		head, balance := proposer.head().Seq, func(n *node) chain.Amount {
			account, _, _ := n.Replica.Account(c.AccountKeys[1].Public().Address(), chain.Provisional)
			return account.Balance
		}
		before := balance(proposer)
		for i, n := range c.nodes[:2] {
			c.payAtOnce(n)
			c.untilAllHaveSpeculated(i + 1)
		}
		for _, n := range c.nodes {
			c.expect(n.head().Seq == head && balance(n) == before, "validator %d shows what is only planned", n.Self)
		}
		c.proposerAfter((part+1)%chain.PartialsPerBlock + 1)
		for _, n := range c.nodes {
			c.expect(n.Counts.Ahead == 2 && n.Counts.Work == 0, "after part %d, validator %d executed %+v", part+1, n.Self, n.Counts)
			c.expect(balance(n) == before+2*chain.Unit, "validator %d has another balance", n.Self)
		}
	}
}

func TestAFewPaymentsGetNoPlan(t *testing.T) {
	c := newCluster(t, 3)
	c.lose = func(p packet) bool {
		c.expect(p.data[0] != wire.KindPlan, "a plan was sent")
		return false
	}
	id, acceptance := c.payAtOnce(c.proposerAfter(1))
	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
}

func TestAnEarlierBuildIsSentNoPlan(t *testing.T) {
	c := newPlanningCluster(t, 3)
	proposer := c.proposerAfter(1)
	old, told := c.others(proposer)[0], map[chain.Validator]bool{}
	c.lose = func(p packet) bool {
		told[p.to] = told[p.to] || p.data[0] == wire.KindPlan
		return p.from == old.Self && p.data[0] == kindStatus
	}
	c.run(2 * tick)
	proposer.heard[old.Self].protocol = 4
	c.payAtOnce(proposer)
	c.run(chain.PartialInterval / 2)
	c.expect(!told[old.Self] && told[c.others(proposer)[1].Self], "plans went to %v, and validator %d is old", told, old.Self)
}

func TestThePlanOfAProposerThatDiesLosesNoPayment(t *testing.T) {
	c := newPlanningCluster(t, 4)
	proposer := c.proposerAfter(2)
	id, acceptance := c.payAtOnce(c.others(proposer)[0])
	c.untilAllHaveSpeculated(1)
	proposer.dead = true
	c.expectVerdict(c.running(), id, acceptance, api.StateFinal)
}

func TestAProposerThatGoesBackOnItsPlanCostsOnlyThatWork(t *testing.T) {
	c := newPlanningCluster(t, 4)
	l := c.corruptPlanner()
	first, second, third := l.subBlock(nil), l.subBlock(nil), l.subBlock(nil)
	l.tellPlan(first)
	l.tellPlan(second, third)
	l.tellPlan(first, second, third)
	whole := l.draft(second, third)
	l.stream(l.honest, whole)
	for _, n := range l.honest {
		c.expect(n.speculated == 2, "validator %d executed %d payments ahead", n.Self, n.speculated)
		c.expect(n.head().Hash == whole.Hash && n.Counts.Ahead == 0 && n.Counts.Work == 4, "validator %d did not execute what was signed: %+v", n.Self, n.Counts)
	}
}

func TestATruePlanDoesNotExcuseAFalsePartialBlock(t *testing.T) {
	c := newPlanningCluster(t, 4)
	l := c.corruptPlanner()
	sub := l.subBlock(nil)
	l.tellPlan(sub)
	whole := l.draft(sub)
	whole.Receipts[0]++
	l.stream(l.honest, whole)
	for _, n := range l.honest {
		c.expect(n.speculated == 2 && n.head().Hash != whole.Hash && n.Banned(l.Self), "validator %d took a false partial block", n.Self)
	}
}

func TestNobodyExecutesAPlanThatNoPartialBlockCouldFulfil(t *testing.T) {
	for name, lie := range map[string]func(l *liar){
		"a repeat":        func(l *liar) { sub := l.subBlock(nil); l.tellPlan(sub, sub) },
		"out of order":    func(l *liar) { sub := l.subBlock(nil); l.tellPlan(l.subBlock(nil), sub) },
		"past its slot":   func(l *liar) { l.tellPlan(l.subBlock(func(s *chain.SubBlock) { s.LastSlot = l.head().Slot - 1 })) },
		"from a follower": func(l *liar) { (&liar{node: l.honest[0], c: l.c, honest: l.honest[1:]}).tellPlan(l.c.subBlockOf(l)) },
		"in another slot": func(l *liar) {
			l.tell(l.honest, (&plan{l.head().Hash, l.head().Slot + 1, []chain.Ref{l.c.subBlockOf(l).Ref()}}).encode())
		},
		"on another parent": func(l *liar) {
			l.tell(l.honest, (&plan{l.head().Parent, l.head().Slot, []chain.Ref{l.c.subBlockOf(l).Ref()}}).encode())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newPlanningCluster(t, 4)
			l := c.corruptPlanner()
			lie(l)
			c.run(5 * tick)
			for _, n := range l.honest {
				c.expect(n.speculated == 0, "validator %d executed it", n.Self)
			}
		})
	}
}

// subBlockOf returns a liar's next sub-block, which it has sent to all.
func (c *cluster) subBlockOf(l *liar) *chain.SubBlock {
	sub := l.subBlock(nil)
	l.tell(l.honest, mempool.EncodeSubBlock(sub))
	return sub
}

func TestAPartialBlockThatWaitsForASubBlockIsExecutedUpToIt(t *testing.T) {
	c := newPlanningCluster(t, 4)
	l := c.corruptPlanner()
	late := []*chain.SubBlock{c.subBlockOf(l), l.subBlock(nil)}
	whole := l.draft(late...)
	whole.SubBlocks = nil
	l.stream(l.honest, whole)
	l.tell(l.honest, mempool.EncodeSubBlock(late[1]))
	c.run(tick)
	for _, n := range l.honest {
		c.expect(n.head().Hash == whole.Hash && n.Counts.Ahead == 2 && n.Counts.Work == 2, "validator %d executed %+v", n.Self, n.Counts)
	}
}

// TestHostilePlans has a proposer plan anything, and then sign anything that is valid.
func TestHostilePlans(t *testing.T) {
	t.Parallel()
	rapid.Check(t, hostilePlans)
}

func FuzzHostilePlans(f *testing.F) { f.Fuzz(rapid.MakeFuzz(hostilePlans)) }

func hostilePlans(t *rapid.T) {
	c := newPlanningCluster(t, 3)
	l := c.corruptPlanner()
	h, subs := hostile{t, l}, []*chain.SubBlock{c.subBlockOf(l), c.subBlockOf(l), c.subBlockOf(l), c.subBlockOf(l)}
	for range rapid.IntRange(1, 6).Draw(t, "plans") {
		p := plan{parent: l.head().Hash, slot: chain.Slot(h.near(uint64(l.head().Slot), "slot"))}
		for _, sub := range subs[:rapid.IntRange(0, len(subs)).Draw(t, "names")] {
			lane := chain.Validator(h.near(uint64(sub.Lane), "lane") % chain.MaxValidators)
			p.names = append(p.names, chain.Ref{Lane: lane, Mark: chain.Mark{Epoch: 1, Number: h.near(sub.Mark.Number, "mark")}})
		}
		l.tell(l.honest, p.encode())
		c.step()
	}
	whole := l.draft(slices.DeleteFunc(slices.Clone(subs), func(*chain.SubBlock) bool { return rapid.IntRange(0, 3).Draw(t, "left out") == 3 })...)
	l.stream(l.honest, whole)
	for _, n := range l.honest {
		c.expect(n.head().Hash == whole.Hash, "validator %d refused a true partial block", n.Self)
		c.expect(n.speculated <= chain.CountPayments(subs), "validator %d executed %d payments ahead", n.Self, n.speculated)
	}
}
