package election

import (
	"log/slog"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/chaintime"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/state/replica"
)

// onEmptyDisk returns the election of validator 0 of three, which has just started and has heard from nobody.
func onEmptyDisk(t *testing.T) *Election {
	t.Helper()
	node := chaintest.NewNetwork(3, 1, 0).NewNode(replica.Options{})
	shared := &env.Env{Network: node.Writer.Network(), Clock: chaintime.New(chaintime.Config{}, chaintime.Time{}), Logger: slog.New(slog.DiscardHandler)}
	log, err := chainlog.Open(shared, chainlog.Config{Store: node.Store, Replica: node.Writer}, func(chainlog.Disk) chainlog.Verdict { return chainlog.Verdict{} }, nil)
	if err != nil {
		t.Fatal(err)
	}
	e := New(log, chainlog.NewFollower(log), health.NewDetector(shared.Network, 0, 1), Host{})
	return e
}

// testify has validators 1 and up say that they vote in the round, and that their logs end at these indexes.
func (e *Election) testify(round chain.Round, lasts ...uint64) {
	for i, last := range lasts {
		e.detector.Peers[i+1].Live, e.knownTo[i+1] = true, true
		e.peers.states[i+1].HardState = chainlog.HardState{Term: round.Start(), Last: raftlog.Place{Index: last}, Trust: chainlog.DiskRejoined}
	}
	e.detector.Alive = 1 + len(lasts)
	e.Review()
}

func TestARejoiningValidatorSupportsOnlyLogsThatCoverItsWitnesses(t *testing.T) {
	t.Parallel()
	e := onEmptyDisk(t)
	findsFence := func(lasts ...uint64) bool {
		e.testify(7, lasts...)
		e.findFence()
		return e.fence != 0
	}
	if findsFence(5) || !findsFence(5, 6) || e.mayJoin(8) || !e.mayJoin(9) {
		t.Fatalf("its fence is %d, want 9 once there are two witnesses", e.fence)
	}
	supports := func(round chain.Round, candidate raftlog.Place) bool {
		e.testify(round, 5, 6)
		return e.maySupport(candidate)
	}
	short, long := raftlog.Place{Index: 5}, raftlog.Place{Index: 6}
	if supports(8, long) || supports(9, short) || !supports(9, long) {
		t.Error("it should support only the longer log, and only once its witnesses have passed the fence")
	}
}

// A start waits for several syncs before any link comes up.
func TestAValidatorThatStartsOnSlowDisksWaitsLongerToHearTheVoters(t *testing.T) {
	t.Parallel()
	e := onEmptyDisk(t)
	monitor := health.NewMonitor(e.Env)
	e.detector, e.peers.detector = monitor.Detector, monitor.Detector
	givesUpAt := func(now time.Duration) bool {
		e.Now, e.fence = now, 2
		status := health.Status{Heartbeat: health.Heartbeat{SentAt: now, Reach: 250 * time.Millisecond}}
		monitor.Hear(1, &status, &health.Ack{Echo: health.Echo{SentAt: now}}, health.Progress{}, now)
		e.testify(0, 5)
		e.detector.Review(now)
		return e.roundHasFailed(0)
	}
	if givesUpAt(700*time.Millisecond) || !givesUpAt(2*time.Second) {
		t.Error("it should open a round for want of voters, but only once they have had time to be heard")
	}
}
