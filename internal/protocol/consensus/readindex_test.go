package consensus

import (
	"testing"
	"time"
)

// Statuses that have waited in a queue arrive late, and say nothing of what was locked meanwhile.
func TestAValidatorHasAllThatWasLockedWhenItSaysThatItKnows(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	n := c.others(c.nodes[c.nodes[0].head().Proposer()])[0]
	lockedAt := map[time.Duration]uint64{}
	run := func(lasts time.Duration) {
		for end := c.now + lasts; c.now < end; {
			c.step()
			lockedAt[c.now] = uint64(len(c.locked))
			known := n.View().KnownAt
			c.expect(n.head().Seq >= lockedAt[known-known%tick], "it knows the chain as of %v, and lacks partial block %d", known, lockedAt[known-known%tick])
		}
	}
	run(time.Second)
	c.expect(c.now-n.View().KnownAt <= 100*time.Millisecond, "it knows the chain only as of %v", n.View().KnownAt)
	c.lose = func(p packet) bool {
		if p.to == n.Self {
			p.due += 400 * time.Millisecond
			c.wire = append(c.wire, p)
		}
		return p.to == n.Self
	}
	run(2 * time.Second)
	c.expect(c.now-n.View().KnownAt <= time.Second, "behind a queue it knows the chain only as of %v", n.View().KnownAt)
}
