package consensus

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/state/store"
)

// secondChain rebuilds three founders without anchors whose chain has reached epoch 1, and begins them again. It returns one of the first chain's nodes.
func secondChain(t *testing.T) (*cluster, *node) {
	c := latestCluster(t, 3)
	c.expect(c.offerMove(c.nodes[0]) == nil, "the change is refused")
	c.untilEpoch(1)
	c.payFinally(c.nodes[0])
	first := c.nodes[0]
	c.wire = nil
	clear(c.locked)
	for v := range chain.Validator(3) {
		c.start(v, new(store.Memory))
	}
	c.run(3 * time.Second)
	knownissue.Expect(t, "a second first start is obeyed", c.nodes[0].Resume(recovery.Order{First: true}) == nil)
	c.expectProgress()
	return c, first
}

func TestKnownIssueRebuiltFoundersBeginASecondChainAndRefillEachOther(t *testing.T) {
	t.Parallel()
	c, first := secondChain(t)
	emptied := c.start(0, new(store.Memory))
	emptied.AwaitCalls(c.now + 2*time.Second)
	c.run(4 * time.Second)
	knownissue.Expect(t, "it fetches the second chain", emptied.locked().Seq > 0 && c.header(emptied, 1).Hash != c.header(first, 1).Hash)
}

func TestKnownIssueAnOldDisksGuessCostsAProofWithoutAnchors(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	backup := c.backUpAGuess()
	c.nodes[3].dead, c.nodes[4].dead = true, true
	c.start(1, backup)
	sound := c.restartProcess(c.nodes[0])
	c.run(time.Second)
	c.expect(sound.election.Sure(), "its marker has not proven its disk")
	c.run(2 * time.Second)
	knownissue.Expect(t, "a sound disk counts as an old copy", !sound.election.Sure())
}

func TestKnownIssueARejoinOnSlowDisksMakesVerdictsLate(t *testing.T) {
	t.Parallel()
	const syncTime = 400 * time.Millisecond
	c := slowDisks(t, syncTime)
	n := c.nodes[c.nodes[0].head().Proposer()]
	before := c.slowestVerdict(n)
	c.expect(before <= 3*chain.SlotDuration, "a verdict took %v without a rejoin", before)
	c.restart(c.others(n)[0]).syncTime = syncTime
	after := c.slowestVerdict(n)
	t.Log("the slowest verdict took", before, "and then", after)
	knownissue.Expect(t, "a verdict takes over three slots", after > 3*chain.SlotDuration)
}

// slowestVerdict pays through a lane for ten seconds, whenever that is open.
func (c *cluster) slowestVerdict(n *node) (slowest time.Duration) {
	type send struct {
		lastSlot chain.Slot
		at       time.Duration
	}
	open := map[chain.ID]send{}
	for range 200 {
		if c.run(50 * time.Millisecond); n.Now < n.acceptUntil() {
			id, acceptance := c.pay(n)
			open[id] = send{acceptance.LastSlot, c.now}
		}
		for id, s := range open {
			payment, err := n.Replica.Payments.Payment(id, s.lastSlot, false)
			if c.check(err); payment.State == api.StateFinal || payment.State == api.StateDropped {
				delete(open, id)
			} else {
				slowest = max(slowest, c.now-s.at)
			}
		}
	}
	return slowest
}
