package consensus

import (
	"testing"
	"time"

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

func TestKnownIssueAFailoverOnSlowDisksMakesVerdictsLate(t *testing.T) {
	t.Parallel()
	c := slowDisks(t, 400*time.Millisecond)
	proposer := c.nodes[c.nodes[0].head().Proposer()]
	proposer.dead = true
	knownissue.Expect(t, "a verdict takes over three slots", c.slowestVerdict(c.others(proposer)[0]) > 3*chain.SlotDuration)
}
