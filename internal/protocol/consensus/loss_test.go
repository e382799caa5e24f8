package consensus

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/mempool"
	"kestrel/internal/protocol/raftlog"
)

// loseFirst loses the first copy of each matching message to each validator.
func (c *cluster) loseFirst(matches func(packet) bool) {
	type copyTo struct {
		to   chain.Validator
		data string
	}
	seen := map[copyTo]bool{}
	c.lose = func(p packet) bool {
		key := copyTo{p.to, string(p.data)}
		first := matches(p) && !seen[key]
		seen[key] = true
		return first
	}
}

func TestNoProgressDependsOnOneDelivery(t *testing.T) {
	t.Parallel()
	for name, matches := range map[string]func(packet) bool{
		"appends":        func(p packet) bool { return p.isRaft(raftlog.KindAppend) },
		"vote requests":  func(p packet) bool { return p.isRaft(raftlog.KindVoteRequest) },
		"their answers":  func(p packet) bool { return p.isRaft(raftlog.KindVoteReply) },
		"sub-blocks":     func(p packet) bool { return p.data[0] == kindSubBlock },
		"asking for one": func(p packet) bool { return p.data[0] == kindSubBlock || p.data[0] == kindWantBodies },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 5)
			c.run(time.Second)
			before, block := c.total(failovers), c.nodes[0].finalBlock()
			c.loseFirst(matches)
			for _, n := range c.nodes {
				id, acceptance := c.pay(n)
				c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
			}
			c.expect(c.total(failovers) == before && c.nodes[0].finalBlock() > block, "it took a failover")
		})
	}
}

// busyOwner returns a validator whose lane is so busy that it sends through relays.
func busyOwner(c *cluster) *node {
	c.run(2 * distanceInterval)
	owner := c.nodes[(int(c.proposerAfter(1).Self)+len(c.nodes)-1)%len(c.nodes)]
	owner.measure(health.Work{Lane: health.LaneState{Admitting: 10_000}})
	return owner
}

func TestABusyLaneReachesEveryoneThroughRelays(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 16)
	owner, copies := busyOwner(c), 0
	c.lose = func(p packet) bool {
		if p.from == owner.Self && (p.data[0] == kindSubBlock || p.data[0] == kindRelayed) {
			copies++
		}
		return false
	}
	id, acceptance := c.pay(owner)
	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
	repairs := uint64(0)
	for _, n := range c.nodes {
		repairs += n.View().Counts.Repairs
	}
	c.expect(copies <= 5 && repairs == 0, "the owner sent %d copies, and %d more were asked for", copies, repairs)
}

func TestRelaysThatPassNothingOnCostOnlyTime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 16)
	owner, before := busyOwner(c), c.total(failovers)
	c.lose = func(p packet) bool { return p.data[0] == kindRelayed }
	id, acceptance := c.pay(owner)
	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
	c.expect(c.total(failovers) == before, "it took a failover")
}

func TestARelayIsNotBlamedForItsOwnersLies(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(*liar) *chain.SubBlock{
		"a forged payment": func(l *liar) *chain.SubBlock {
			return l.subBlock(func(s *chain.SubBlock) { s.Payments[0].Signature[0]++ })
		},
		"a false signature of its own": func(l *liar) *chain.SubBlock {
			sub := l.subBlock(nil)
			sub.Signature[0]++
			return sub
		},
		"another lane's, edited": func(l *liar) *chain.SubBlock {
			return l.tamper(func(s *chain.SubBlock) { s.Payments = s.Payments[:1] })
		},
	} {
		c := newCluster(t, 4)
		l := c.corruptFollower()
		relay, target := l.honest[1], l.honest[2]
		l.tell([]*node{relay}, mempool.EncodeRelayed([]chain.Validator{target.Self}, mempool.EncodeSubBlock(forge(l))))
		c.run(5 * tick)
		c.expect(relay.Banned(l.Self) && !target.Banned(relay.Self), "%s: the wrong one is banned", name)
	}
}

func TestAnOwnerWhoSignsTwoSubBlocksWithOneMarkStopsNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	l, before := c.corruptFollower(), c.total(failovers)
	proposer := c.nodes[l.head().Proposer()]
	first := l.subBlock(func(s *chain.SubBlock) { s.Mark.Epoch = 1 << 20 })
	second := l.subBlock(func(s *chain.SubBlock) { s.Mark = first.Mark })
	l.tell([]*node{proposer}, mempool.EncodeSubBlock(first))
	l.tell(c.others(proposer), mempool.EncodeSubBlock(second))

	c.expectVerdict(c.nodes, first.Payments[0].ID, api.Acceptance{LastSlot: first.LastSlot}, api.StateFinal)
	c.expect(c.total(failovers) == before && c.total(rejections) == 0, "the proposer was blamed")
	c.expect(len(c.others(proposer)[0].Evidence()) == 1, "no evidence was kept")
}

func TestAValidatorThatIsFarBehindIsSentNoSubBlocks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	behind, owner, pushed := c.nodes[0], c.nodes[1], 0
	c.lose = func(p packet) bool { return p.to == behind.Self && p.data[0] != kindStatus }
	c.run(3 * time.Second)
	c.lose = func(p packet) bool {
		if p.to == behind.Self && p.data[0] == kindSubBlock {
			pushed++
		}
		return p.to == behind.Self && p.data[0] != kindStatus
	}
	c.pay(owner)
	c.run(time.Second)
	c.expect(pushed == 0, "its link, which may be what holds it back, was sent %d", pushed)
	c.lose = nil
	c.expectProgress()
}

// One append then holds both the end of a block and the partial block that signs its state root.
func TestAFollowerThatMissedTheEndOfABlockCatchesUpFromOneAppend(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.run(time.Second)
	proposer := c.proposerAfter(chain.PartialsPerBlock - 1)
	follower := c.nodes[(int(proposer.Self)+3)%len(c.nodes)]
	c.until("the follower is level", func() bool { return follower.head().Seq == proposer.head().Seq })
	withRoot := proposer.head().Seq + 1 + rootPart
	c.lose = func(p packet) bool {
		return p.to == follower.Self && (p.data[0] == kindHistory || p.isRaft(raftlog.KindAppend) && proposer.head().Seq < withRoot)
	}
	c.until("the root is signed", func() bool { return proposer.head().Seq >= withRoot })
	c.within(3*chain.PartialInterval, "the follower has caught up", func() bool { return follower.head().Seq >= withRoot })
}
