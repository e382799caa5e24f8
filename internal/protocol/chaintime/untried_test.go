package chaintime

import (
	"testing"
	"time"
)

// failedColdStart returns three clocks, of which the last has led a cold start that locked nothing.
func failedColdStart(t *testing.T) *group {
	g := newGroup(t, Config{}, 0, 0, 0)
	g.floor = epoch - time.Minute
	for _, h := range g.hosts {
		h.resuming = true
	}
	g.run(tick)
	g.hosts[2].Start()
	return g
}

func TestNoClockStepsBackToThatOfAFailedColdStart(t *testing.T) {
	g := failedColdStart(t)
	gone, voter, firstLeader := g.hosts[0], g.hosts[1], g.hosts[2]
	firstLeader.absent, gone.resuming, voter.resuming = true, false, false
	g.setWalls(time.Second)
	g.start()
	g.run(tick)
	g.expect(time.Second, time.Millisecond)
	if firstLeader.Tried() || !voter.Tried() {
		t.Error("the wrong time would be handed on to the next process")
	}
	gone.absent, firstLeader.absent = true, false
	g.run(tick)
	g.expect(time.Second, readingError)
}

func TestATimeBorrowedFromAFailedColdStartEndsWithIt(t *testing.T) {
	g := failedColdStart(t)
	g.run(tick)
	if g.hosts[0].Guessing() {
		t.Fatal("it has not borrowed the time")
	}
	g.reboot(g.hosts[2])
	if g.run(tick); !g.hosts[0].Guessing() {
		t.Error("it would rejoin without hearing the next leader's time")
	}
}
