package consensus

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/wire"
)

// leaveBehind lets a validator hear only statuses for three seconds, as if it were too slow for the rest.
func (c *cluster) leaveBehind(n *node) {
	c.until("it is not about to propose", func() bool {
		return n.head().Proposer() != n.Self && n.head().Next != n.Self && n.head().Part == 1
	})
	c.lose = func(p packet) bool { return p.to == n.Self && p.data[0] != wire.KindStatus }
	c.run(3 * time.Second)
	c.expect(n.locked().Seq+25 < c.others(n)[0].locked().Seq, "it has kept up: %v", n)
}

func TestALaneStaysOpenWhileItsValidatorTrailsARunningChain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	n := c.nodes[0]
	c.leaveBehind(n)
	view := n.View()
	c.expect(view.Slow && view.FreshUntil < n.Now, "it does not warn its clients: %+v", view)
	id, acceptance := c.pay(n)
	c.expectVerdict(c.others(n), id, acceptance, api.StateFinal)

	_, refusal := n.Admit(c.Transfer(0, 0, 1, 1<<50))
	c.expect(refusal != nil && refusal.Code == api.CodeBehind, "by an old balance it says %v", refusal)

	c.lose = nil
	c.until("it is no longer slow", func() bool { return !n.View().Slow })
}

func TestATrailingLaneClosesWithTheOthersWhenTheChainHalts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	n := c.nodes[0]
	c.leaveBehind(n)
	for _, other := range c.others(n) {
		other.diskHangs = true
	}
	c.run(acceptFor + 2*chain.PartialInterval)
	c.expect(n.acceptUntil() < n.Now, "it is open for %v more", n.acceptUntil()-n.Now)
}

func TestNoWordFromThePeersDatesNoLock(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 3).nodes[0]
	index := readIndex{levelAt: -time.Minute} // as in a process that has just started on an old chain
	if date := index.chainDate(n.log); date != index.levelAt || index.trails(n.log) {
		t.Errorf("the chain is dated %v", date)
	}
}

func TestASlowValidatorTakesOnePartialBlockAStep(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]bool{"in an append each": false, "in one append": true} {
		c := newCluster(t, 5)
		proposer := c.proposerAfter(1)
		n, slow := c.nodes[(proposer.Self+3)%5], health.Meter{Memory: time.Second, Sample: 1}
		slow.Add(n.Now, chain.PartialInterval, 1)
		n.health.Measure(health.Work{Loop: &slow, Locked: n.locked().Seq, CaughtUp: true, Fresh: true})
		n.paused, c.lose = !lose, func(p packet) bool { return lose && p.to == n.Self }
		for range 2 {
			c.pay(proposer)
			c.run(chain.PartialInterval)
		}
		n.paused, c.lose = false, nil
		before := n.Counts.Work
		c.until("it has executed something", func() bool { return n.Counts.Work > before })
		c.expect(n.Counts.Work == before+1 && n.follower.Deferred(), "%s: it executed %d payments in one step", name, n.Counts.Work-before)
		c.step()
		c.expect(n.Counts.Work == before+2 && n.Counts.Fetched == 0, "%s: the next step did not take the other", name)
	}
}
