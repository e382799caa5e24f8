package chaintime

import (
	"testing"
	"time"

	"kestrel/internal/lab/knownissue"
)

// The first leader of a cold start has started its clock, and locked nothing. The others then chose a later time.
func TestKnownIssueAClockStepsBackToThatOfAFailedColdStart(t *testing.T) {
	g := newGroup(t, Config{}, 0, 0, 0)
	gone, voter, firstLeader := g.hosts[0], g.hosts[1], g.hosts[2]
	g.run(tick)
	firstLeader.Start()
	firstLeader.absent = true
	g.setWalls(time.Second)
	g.start()
	g.expect(time.Second, time.Millisecond)

	gone.absent, firstLeader.absent = true, false
	before := voter.At(g.now)
	g.run(tick)
	knownissue.Expect(t, "the voter's chain time goes back", voter.At(g.now).Before(before))
}
