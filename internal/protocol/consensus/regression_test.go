package consensus

import (
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/raftlog"
)

// Each of these stages the cause of a failure that a sweep of the simulator once found. See journal/recorded-cases.md.

// A follower that is far behind does not ask for the entries before an append, so it would wait for them in vain.
// The leader learns where to begin only from its refusal. While that was held back, a healthy proposer was deposed.
func TestAFollowerThatIsFarBehindRefusesAnAppendAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	follower := c.nodes[0]
	c.lose = func(p packet) bool { return p.to == follower.Self && p.data[0] != kindStatus }
	c.run(3 * maxUnlocked * chain.PartialInterval)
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
	entries := []raftlog.Entry{{Term: head.Term, Data: encodeEntry(head)}}
	follower.receive(leader.Self, encodeRaft(&raftlog.Message{Term: head.Term, Place: raftlog.Place{Term: head.Term, Index: head.Index - 1}, Entries: entries}))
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
		if i := slices.IndexFunc(c.running(), func(n *node) bool { return n.log.Campaigning() }); i >= 0 {
			candidate = c.running()[i]
		}
		return candidate != nil
	})
	before := candidate.stance()
	c.expect(before.fit && before.term == before.term.Round().Start(), "the story does not begin as it should: %+v", before)

	candidate.roster.Slow = true
	candidate.rotate()
	c.expect(candidate.stance().fit, "its fitness changed while the others were ranking it")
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
		c.until("it opens a round", func() bool { return late.log.Term() == late.log.Term().Round().Start() })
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
			if want, ok := m.(*wantBodies); ok && !want.patient { // a guess
				return nil
			}
			return p.data
		},
		"by guessing": func(m Message, p packet) []byte {
			if s, ok := m.(*status); ok {
				s.echo.allReceived = nil
				return s.echo.append(s.encode())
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
		c.until("it is the proposer's turn", proposer.mayPropose)
		_, acceptance := c.pay(owner)
		c.until("the sub-block is sent", func() bool { return owner.own.sent.mark == acceptance.Mark })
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
	for parent := leader.head().Header; len(tail) <= maxUnlocked; {
		whole := leader.draft()
		if len(tail) == maxUnlocked {
			whole = leader.draft(sub)
		}
		whole.Seq, whole.Index, whole.Parent = parent.Seq+1, parent.Index+1, parent.Hash
		tail, parent = append(tail, leader.entry(whole)), whole.Header
	}
	asked := false
	c.lose = func(p packet) bool {
		message, _, _ := Decode(c.Network.Network, p.from, p.data)
		if want, ok := message.(*wantBodies); ok && p.from == follower.Self {
			asked = asked || slices.ContainsFunc(want.refs, func(ref chain.Ref) bool { return ref.Lane == sub.Lane && ref.Mark == sub.Mark })
		}
		return p.from == leader.Self && p.isRaft(raftlog.KindAppend)
	}
	leader.tellAppend([]*node{follower}, leader.log.Last(), tail...)
	c.within(chain.PartialInterval, "the follower asks for the last partial block's sub-block", func() bool { return asked })
}
