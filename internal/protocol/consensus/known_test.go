package consensus

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
)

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
