package catchup

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

// A serving stage has a server of a real chain.
type serving struct {
	*stage
	server *Server
	node   *chaintest.Node
	source *chaintest.Node
}

func newServing(t *testing.T, blocks int) *serving {
	network := chaintest.NewNetwork(6, 2, 3_600_000_000)
	s := &serving{stage: newStage(t), node: network.NewNode(replica.Options{}), source: network.NewNode(replica.Options{})}
	s.server = NewServer(s.node.Writer, s.node.Store, s.monitor, s.send, 0)
	s.grow(blocks)
	return s
}

// grow adds blocks of one partial block each.
func (s *serving) grow(blocks int) {
	for range blocks {
		s.source.LockAt(s.source.Seal(true, nil).Seq)
		s.node.FollowSealed(s.source)
	}
}

// served runs the server for a moment, and returns how many partial blocks each peer was sent.
func (s *serving) served() map[chain.Validator]int {
	for range 20 {
		s.pass(time.Millisecond)
		s.server.Step(s.now)
	}
	counts := map[chain.Validator]int{}
	for _, answer := range s.sent {
		counts[answer.to] += len(answer.message.(*StoredHistory).Wholes)
	}
	s.sent = nil
	return counts
}

func TestAnOpenFeedPassesOnNewLocksUntilItIsEnded(t *testing.T) {
	s := newServing(t, 5)
	s.server.Hear(s.now, 1, &Request{Seq: 3}, true)
	first := s.served()[1]
	s.grow(2)
	second := s.served()[1]
	s.server.Hear(s.now, 1, new(Request), true)
	s.grow(1)
	if third := s.served()[1]; first != 3 || second != 2 || third != 0 {
		t.Errorf("it sent %d, %d and %d partial blocks, want 3, 2 and 0", first, second, third)
	}
}

func TestAnOpenFeedGoesBackOnlyForARequestThatIsNotOnward(t *testing.T) {
	s := newServing(t, 5)
	s.server.Hear(s.now, 1, &Request{Seq: 1}, true)
	s.served()
	s.server.Hear(s.now, 1, &Request{Seq: 3, Onward: true}, true)
	onward := s.served()[1]
	s.server.Hear(s.now, 1, &Request{Seq: 3}, true)
	if rewound := s.served()[1]; onward != 0 || rewound != 3 {
		t.Errorf("it sent %d and %d partial blocks again, want 0 and 3", onward, rewound)
	}
}

func TestAFullServerTurnsAnAskerAwayButNotForEver(t *testing.T) {
	s, late := newServing(t, 5), chain.Validator(FanOut+1)
	askAll := func() (count int, answered bool) {
		for v := chain.Validator(1); v <= late; v++ {
			s.server.Hear(s.now, v, &Request{Seq: 1, Onward: v != late}, true)
		}
		count, answered = s.served()[late]
		return count, answered
	}
	if count, answered := askAll(); count != 0 || !answered {
		t.Fatalf("the late asker got %d partial blocks, and answered is %v", count, answered)
	}
	s.pass(AnswerTimeout)
	if count, _ := askAll(); count != 5 {
		t.Errorf("after its wait it got %d partial blocks", count)
	}
}

func TestQueuesShrinkTheWindowOnlyWhileTheChainRuns(t *testing.T) {
	for _, running := range []bool{true, false} {
		s := newServing(t, 1)
		s.server.Hear(s.now, 1, &Request{Seq: 1}, running)
		exchange := func(lateness time.Duration) (window int) {
			s.reports[1].Lateness = lateness
			for range 10 {
				s.served()
				s.grow(1)
				s.server.Hear(s.now, 1, &Request{Seq: s.server.locked(), Onward: true}, running)
			}
			return s.server.feeds[1].window
		}
		widest, window := exchange(0), exchange(time.Second)
		if widest <= leastWindow || running && window != leastWindow || !running && window <= widest {
			t.Errorf("running is %v: the window grew to %d, and then was %d", running, widest, window)
		}
	}
}

func TestOneQueueHalvesTheWindowOnce(t *testing.T) {
	f := feed{next: 9, window: windowBytes, askedAt: time.Second}
	for seq := range uint64(8) {
		f.unheard = append(f.unheard, sentAnswer{last: seq + 1, size: ChunkSize, at: time.Second})
	}
	for seq := range uint64(8) {
		f.hear(time.Second+2*slowAnswer, &Request{Seq: seq + 2, Onward: true}, 0, 1)
	}
	if f.window != windowBytes/2 || len(f.unheard) != 0 {
		t.Errorf("the window is %d, with %d answers unheard", f.window, len(f.unheard))
	}
}

func TestARunThatBeginsBetweenCertificatesEndsAtTheFirst(t *testing.T) {
	s := newServing(t, 0)
	for seq := uint64(1); seq <= 5; seq++ {
		if s.source.Propose(); seq >= 3 {
			s.source.LockAt(seq)
		}
	}
	s.node.FollowSealed(s.source)
	for from, want := range map[uint64]uint64{1: 5, 2: 3, 4: 5} {
		if got := s.server.Read(from, ChunkSize).Certificate.Seq; got != want {
			t.Errorf("the run from %d ends at %d, want %d", from, got, want)
		}
	}
}

func TestPromptAnswersWidenTheWindowToItsBoundAndNoFurther(t *testing.T) {
	for _, running := range []bool{true, false} {
		s := newServing(t, 1)
		s.server.Hear(s.now, 1, &Request{Seq: 1}, running)
		s.served()
		f := &s.server.feeds[1]
		for range 10 { // In each round trip a whole window is sent and heard.
			f.unheard = []sentAnswer{{last: 1, size: f.window, at: s.now}}
			s.server.Hear(s.now, 1, &Request{Seq: 2, Onward: true}, running)
		}
		if f.window != windowBytes {
			t.Errorf("running is %v: the window grew to %d", running, f.window)
		}
	}
}

func TestAFeedSkipsWhatAnEarlierOneHasBrought(t *testing.T) {
	s := newServing(t, 5)
	s.server.Hear(s.now, 1, &Request{Seq: 1}, true)
	s.served()
	s.grow(5)
	s.server.Hear(s.now, 1, &Request{Seq: 9, Onward: true}, true)
	if sent := s.served()[1]; sent != 2 {
		t.Errorf("it sent %d partial blocks to a peer that lacks 2", sent)
	}
}
