package consensus

import "testing"

// A killed process leaves its last writes in the kernel's cache. The next process reads them, and
// tells its peers of them as if they were durable, so they must be before it says anything.
func TestWhatAValidatorReadsAtItsStartSurvivesAPowerCut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	follower := c.others(c.proposerAfter(1))[0]
	follower.diskHangs = true
	synced := follower.log.Raft.Last()
	c.until("it has written more than it has synced", func() bool { return follower.log.Raft.Last() != synced })

	afterKill := c.start(follower.Self, follower.memory)
	claimed := afterKill.log.Raft.Last()
	c.expect(claimed != synced, "the kill lost what was written, so this test shows nothing")

	afterPowerCut := c.restart(afterKill)
	c.expect(afterPowerCut.log.Raft.Last() == claimed, "its log ended at %v when it started, and at %v after a power cut", claimed, afterPowerCut.log.Raft.Last())
}
