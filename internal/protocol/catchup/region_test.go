package catchup

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/health"
)

func TestAFarSourceIsLeftForANeighbourThatIsAhead(t *testing.T) {
	f := behindWithNeighbours(t, 0)
	f.expectRequest(0, 5, 101)
	f.HearStatus(2, 101)
	f.expectSilence(0)
	f.expectRequest(0, 2, 101)
}

func TestEvenALittleHistoryCrossesTheDistanceOnce(t *testing.T) {
	f := behindWithNeighbours(t, 9)
	f.HearStatus(5, 102)
	f.expectSilence(0)
}

func TestANeighbourIsWaitedForLongerOnceWeHaveLongBeenBehind(t *testing.T) {
	f := behindWithNeighbours(t, 9)
	f.HearStatus(2, 101)
	f.expectRequest(10*time.Second, 2, 101)
	f.answer(2, 101, 101)
	f.expectRequest(0, 2, 102)
	f.expectSilence(time.Second)
	f.expectSilence(longestWait - time.Second)
	f.expectRequest(time.Second, 5, 102)
}

func TestASlowSourceIsSoonLeftHoweverLongWeHaveBeenBehind(t *testing.T) {
	f := newFetching(t, 1000)
	f.expectRequest(20*time.Second, 1, 101)
	for began := f.now; f.source == 1; f.after(0) {
		if f.now-began > 3*AnswerTimeout {
			t.Fatal("it stays with a source that only keeps the chain's pace")
		}
		f.answer(1, f.locked+1, f.locked+1)
		f.after(100 * time.Millisecond)
	}
}

// Every connection has lost packets. Each starts at a fifth of the chain's pace, and gains speed only while it is the source's.
func TestASourceThatIsSpeedingUpIsKept(t *testing.T) {
	const step = 10 * time.Millisecond
	for _, rise := range []float64{0.4, 0.8} { // in the chain's paces a second
		f := newFetching(t, 260)
		f.expectRequest(16*time.Second, 1, 101)
		began, source, usedFrom, arrived := f.now, f.source, f.now, 0.0
		for f.Furthest() > f.locked+RaftReach {
			if f.now-began > 15*time.Second {
				t.Fatalf("with a rise of %v it is still %d partial blocks behind", rise, f.Furthest()-f.locked)
			}
			if f.source != source {
				source, usedFrom, arrived = f.source, f.now, 0
			}
			if arrived += (0.2 + rise*(f.now-usedFrom).Seconds()) * float64(step) / float64(chain.PartialInterval); arrived >= 1 {
				arrived--
				f.answer(source, f.locked+1, f.locked+1)
			}
			f.offer(260 + uint64((f.now-began)/chain.PartialInterval))
			f.after(step)
		}
	}
}

func TestHistoryRestsWhileTheLinkStaysFull(t *testing.T) {
	for _, running := range []bool{true, false} {
		s := newServing(t, 200)
		s.server.Hear(s.now, 1, &Request{Seq: 1}, running)
		next := uint64(1 + s.served()[1])
		for range 10 { // Only the round trip shows it: the queue is older than any heartbeat's transit that is remembered.
			s.now += time.Millisecond
			s.hear(1, s.now-5*time.Millisecond, health.Echo{Boot: 1, SentAt: s.now - 50*time.Millisecond})
		}
		s.server.Hear(s.now, 1, &Request{Seq: next, Onward: true}, running)
		if sent := s.served()[1]; running != (sent == 0) {
			t.Errorf("running is %v, and it sent %d partial blocks at once", running, sent)
		}
		if s.pass(fullLinkRest); running && s.served()[1] == 0 {
			t.Error("it sent nothing after its rest")
		}
	}
}

func TestHistoryGoesInBriefOverACrowdedLink(t *testing.T) {
	for _, c := range []struct{ queue, running bool }{{true, true}, {true, false}, {false, true}} {
		s := newServing(t, 5)
		for i := 0; c.queue && i < 10; i++ {
			s.now += time.Millisecond
			s.hear(1, s.now-5*time.Millisecond, health.Echo{Boot: 1, SentAt: s.now - 50*time.Millisecond})
		}
		s.server.Hear(s.now, 1, &Request{Seq: 1}, c.running)
		s.server.Step(s.now)
		if brief := s.sent[0].message.(*StoredHistory).Brief; brief != (c.queue && c.running) {
			t.Errorf("with %+v, brief is %v", c, brief)
		}
	}
}

func TestSourcesThatFailUnansweredAreNotAskedEverFaster(t *testing.T) {
	f, asked := newFetching(t, 200), 0
	for range 100 {
		if _, want := f.after(50 * time.Millisecond); want.Seq != 0 {
			asked++
			f.monitor.Disconnect(f.source) // as when a full link has dropped its heartbeats
			f.Step(f.now)
		}
	}
	if asked != 6 {
		t.Errorf("it asked %d sources in 5 s", asked)
	}
}

func TestAValidatorAsksAtOnceWhenItsCutEnds(t *testing.T) {
	f := newFetching(t, 200)
	for f.unanswered < 4 {
		if _, want := f.after(50 * time.Millisecond); want.Seq != 0 {
			f.monitor.Disconnect(f.source)
			f.Step(f.now)
		}
	}
	for range 2 {
		f.now += 400 * time.Millisecond
		f.monitor.Review(f.now)
		f.Step(f.now)
	}
	f.expectRequest(0, 1, 101)
}

func TestASourceIsKeptWhileItsAnswersWaitForUs(t *testing.T) {
	f := newFetching(t, 1000)
	f.expectRequest(20*time.Second, 1, 101)
	f.answer(1, 101, 101)
	for next := uint64(102); next < 200; next++ { // We take only the chain's pace.
		f.answer(1, next, next)
		f.expectRequest(chain.PartialInterval, 1, next)
	}
}

func TestNeighboursThatHaveAllFailedUsAreNotWaitedFor(t *testing.T) {
	f := behindWithNeighbours(t, 9)
	for v := chain.Validator(1); v <= 2; v++ {
		f.HearStatus(v, 300)
		f.expectRequest(time.Millisecond, v, 101)
		f.HearHistory(f.now, v, new(History))
	}
	f.expectRequest(drySpell, 5, 101)
}
