package consensus

import (
	"testing"
	"time"

	"kestrel/internal/protocol/admission"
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

// A proposer shows its own partial block only once it has another's vote, and sends are judged by what it shows.
// Here one peer locks at once but is heard late, and the other is heard at once but votes late.
func TestAProposerShowsAllThatWasLockedWhenItSaysThatItKnows(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	n := c.proposerAfter(1)
	far, slow := c.others(n)[0], c.others(n)[1]
	far.delay, slow.syncTime = 200*time.Millisecond, 250*time.Millisecond
	lockedAt, hidALock := map[time.Duration]uint64{}, false
	for end := c.now + 4*time.Second; c.now < end; {
		c.step()
		lockedAt[c.now] = max(n.locked().Seq, far.locked().Seq, slow.locked().Seq)
		hidALock = hidALock || n.shown() < lockedAt[c.now] && n.head().Seq >= lockedAt[c.now]
		known := n.View().KnownAt
		c.expect(n.shown() >= lockedAt[known-known%tick], "it knows the chain as of %v, and does not show partial block %d", known, lockedAt[known-known%tick])
		c.expect(c.now-known < admission.LongestHold, "it knows the chain only as of %v", known)
	}
	c.expect(hidALock, "it never had a lock that it did not show")
}
