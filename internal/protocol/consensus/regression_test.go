package consensus

import (
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/mempool"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/protocol/wire"
)

// Each of these stages the cause of a failure that a sweep of the simulator once found. See journal/recorded-cases.md.

// A follower that is far behind does not ask for the entries before an append, so it would wait for them in vain.
// The leader learns where to begin only from its refusal. While that was held back, a healthy proposer was deposed.
func TestAFollowerThatIsFarBehindRefusesAnAppendAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	follower := c.nodes[0]
	c.lose = func(p packet) bool { return p.to == follower.Self && p.data[0] != kindStatus }
	c.run(3 * env.MaxUnlocked * chain.PartialInterval)
	var leader *node
	c.until("a block is under way", func() bool {
		leader = c.nodes[c.nodes[1].head().Proposer()]
		return leader.head().Part == 2
	})
	refused := false
	c.lose = func(p packet) bool {
		refused = refused || p.from == follower.Self && p.isRaft(raftlog.KindAppendReply)
		return p.to == follower.Self && p.data[0] != kindStatus
	}
	head := leader.head()
	entries := []raftlog.Entry{{Term: head.Term, Data: chainlog.EncodeEntry(head)}}
	follower.receive(leader.Self, chainlog.EncodeRaft(&raftlog.Message{Term: head.Term, Place: raftlog.Place{Term: head.Term, Index: head.Index - 1}, Entries: entries}))
	c.within(5*tick, "the follower refuses the append", func() bool { return refused })
}

// Until a candidate has synced its campaign, its statuses still say that nobody leads the round.
// When they also said that it had become unfit, the runner-up took itself for the best, and the two split the vote.
func TestACandidateStaysAsFitAsItWasUntilItsCampaignIsSynced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.proposerAfter(2).dead = true
	var candidate *node
	c.until("somebody campaigns", func() bool {
		if i := slices.IndexFunc(c.running(), func(n *node) bool { return n.log.Raft.Campaigning() }); i >= 0 {
			candidate = c.running()[i]
		}
		return candidate != nil
	})
	before := candidate.election.State()
	c.expect(before.Fit && before.Term == before.Term.Round().Start(), "the story does not begin as it should: %+v", before)

	candidate.health.Slow = true
	candidate.election.Step()
	c.expect(candidate.election.State().Fit, "its fitness changed while the others were ranking it")
}

// The runner-up once waited a fixed 200 ms for the others to join a round. On long
// links it gave up just before the best candidate's status came, in every round.
func TestTheRunnerUpWaitsForTheBestCandidateHoweverFarAwayItIs(t *testing.T) {
	t.Parallel()
	const oneWay, slowSync = 120 * time.Millisecond, 100 * time.Millisecond
	for place := 1; place < 5; place++ { // One of these is the best candidate's.
		c := newCluster(t, 5)
		for _, n := range c.nodes {
			n.delay = oneWay
		}
		c.run(15 * time.Second) // They learn that this is distance, and not a queue.
		c.until("a block is under way", func() bool { return c.nodes[0].head().Part == 1 })
		proposer, before := c.nodes[c.nodes[0].head().Proposer()], c.total(failovers)
		proposer.dead = true
		late := c.nodes[(int(proposer.Self)+place)%len(c.nodes)]
		c.until("it opens a round", func() bool { return late.log.Raft.Term() == late.log.Raft.Term().Round().Start() })
		late.diskHangs = true
		c.run(slowSync)
		late.diskHangs = false
		c.run(3 * oneWay)
		c.expect(c.total(failovers) == before+1, "%d candidates stood when validator %d was late", c.total(failovers)-before, late.Self)
		c.expectProgress()
	}
}

// An owner's statuses keep coming through a queue, so it does not seem silent. But its sub-blocks once
// missed their last block that way. The proposer has two ways to learn of them sooner, and either must do.
func TestAProposerGetsFromOthersWhatIsQueuedOnItsLinkFromTheOwner(t *testing.T) {
	t.Parallel()
	const queue = 300 * time.Millisecond
	for name, hide := range map[string]func(Message, packet) (data []byte){
		"by its peers' acknowledgements": func(m Message, p packet) []byte {
			if _, ok := m.(*mempool.WantBodies); ok && p.data[patientByte] == 0 { // a guess
				return nil
			}
			return p.data
		},
		"by guessing": func(m Message, p packet) []byte {
			if s, ok := m.(*status); ok {
				s.holdings = nil
				return s.encode(s.encodeShared())
			}
			return p.data
		},
	} {
		c := newCluster(t, 5)
		owner := c.nodes[(c.proposerAfter(1).Self+4)%5]
		c.pay(owner) // only a lane that has sent something can be guessed at
		proposer := c.nodes[(owner.Self+3)%5]
		c.lose = func(p packet) bool {
			if p.from == owner.Self && p.to == proposer.Self {
				p.due += queue
			}
			message, _, _ := Decode(c.Network.Network, p.from, p.data)
			if p.data = hide(message, p); p.data != nil {
				c.wire = append(c.wire, p)
			}
			return true
		}
		c.until("it is the proposer's turn", proposer.log.MayPropose)
		_, acceptance := c.pay(owner)
		c.until("the sub-block is sent", func() bool { return owner.mempool.LaneEnd().Mark == acceptance.Mark })
		c.within(queue/2, "the proposer has the sub-block "+name, func() bool { return proposer.has(acceptance) })
	}
}

// A follower leaves the sub-blocks of a partial block far beyond its head to history. But history holds only what
// is locked. When a new leader inherited a long tail that nobody had locked, the chain stood still for good.
func TestAFollowerAsksForTheSubBlocksOfALongTailThatNobodyHasLocked(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	leader := c.corruptProposer(1)
	follower, sub := leader.honest[0], leader.subBlock(nil)
	var tail []raftlog.Entry
	for parent := leader.head().Header; len(tail) <= env.MaxUnlocked; {
		whole := leader.draft()
		if len(tail) == env.MaxUnlocked {
			whole = leader.draft(sub)
		}
		whole.Seq, whole.Index, whole.Parent = parent.Seq+1, parent.Index+1, parent.Hash
		tail, parent = append(tail, leader.entry(whole)), whole.Header
	}
	asked := false
	c.lose = func(p packet) bool {
		message, _, _ := Decode(c.Network.Network, p.from, p.data)
		if want, ok := message.(*mempool.WantBodies); ok && p.from == follower.Self {
			asked = asked || slices.ContainsFunc(want.Refs, func(ref chain.Ref) bool { return ref.Lane == sub.Lane && ref.Mark == sub.Mark })
		}
		return p.from == leader.Self && p.isRaft(raftlog.KindAppend)
	}
	leader.tellAppend([]*node{follower}, leader.log.Raft.Last(), tail...)
	c.within(chain.PartialInterval, "the follower asks for the last partial block's sub-block", func() bool { return asked })
}

// A validator that is still in an earlier epoch is no witness, however well it is linked.
func TestAPeerInAnEarlierEpochCountsAsAbsent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	behind := c.nodes[2]
	c.isolate(behind)
	c.expectProgress(c.nodes[:2]...)
	c.expect(c.propose(c.nodes[0], 1, chain.Edit{Kind: chain.MoveValidator, Validator: 1, Address: "h:1"}) == nil, "the act was refused")
	c.until("the new epoch has a lock", func() bool { return c.nodes[0].locked().Term.Epoch() == 1 })
	c.expectProgress(c.nodes[:2]...)
	rebooted := []*node{c.restart(c.nodes[0]), c.restart(c.nodes[1])}
	c.wire, c.lose = nil, func(p packet) bool { return p.to == behind.Self && p.data[0] != kindStatus }
	c.expectHalt(rebooted...)
	c.expect(rebooted[0].View().Live[behind.Self] && behind.Network.Epoch == 0, "the story does not begin as it should")

	wait := rebooted[0].View().Wait
	c.expect(wait.Missing > 0 && slices.Equal(wait.Absent, []chain.Validator{behind.Self}), "it waits for %+v", wait)
	c.lose = nil
	c.resume()
	c.expectProgress()
}

// Chain time once resumed wherever the wall clocks put it, even before an acceptance. The payment's last slot
// then lay in the future again, and validators called themselves current while it had no verdict.
func TestAfterAColdStartACurrentValidatorHasEveryOverdueVerdict(t *testing.T) {
	t.Parallel()
	const outage = 5 * time.Second
	for _, behind := range []time.Duration{time.Hour, outage, outage - time.Second} {
		for part := uint8(1); part <= chain.PartialsPerBlock; part++ {
			c := newCluster(t, 3)
			c.attended = true
			c.proposerAfter(part)
			c.lose = func(p packet) bool { return p.data[0] != kindStatus && p.data[0] != wire.KindPulse }
			c.until("the lane is about to close", func() bool { return c.now+2*tick >= c.nodes[0].View().AcceptUntil })
			_, acceptance := c.pay(c.nodes[0])

			c.now, c.skew, c.wire, c.lose = c.now+outage, -behind, nil, nil
			for _, n := range c.nodes {
				c.restart(n)
			}
			current := func(n *node) bool { return c.now < n.View().FreshUntil }
			c.until("a validator is current", func() bool { return slices.ContainsFunc(c.nodes, current) })
			final := c.nodes[slices.IndexFunc(c.nodes, current)].Replica.Tips().Final
			c.expect(final.Slot >= acceptance.LastSlot, "with clocks %v behind, its final block is %d slots short of a verdict", behind, acceptance.LastSlot-final.Slot)
		}
	}
}
