package catchup

import (
	"log/slog"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chaintime"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/wire"
)

func TestAPeerThatShedsIsFedEachLockInBriefAlthoughItReadsLate(t *testing.T) {
	s := newServing(t, 500)
	s.reports[1].Sheds = true
	s.pass(0)
	s.server.Hear(s.now, 1, &Request{Seq: 1}, true)
	next := uint64(1 + s.served()[1])
	for range 10 {
		s.now += time.Millisecond
		s.hear(1, s.now-5*time.Millisecond, health.Echo{Boot: 1, SentAt: s.now - 50*time.Millisecond, Queued: 40 * time.Millisecond})
	}
	s.server.Hear(s.now, 1, &Request{Seq: next, Onward: true}, true)
	if s.server.Step(s.now); len(s.sent) == 0 || !s.sent[0].message.(*StoredHistory).Brief {
		t.Errorf("it sent %v", s.sent)
	}
}

func TestASourceThatShedsIsLeftAndNotWaitedFor(t *testing.T) {
	f := newFetching(t, 200)
	f.expectRequest(0, 1, 101)
	f.reports[1].Sheds, f.reports[2].Sheds = true, true
	f.expectSilence(0)
	f.expectRequest(0, 3, 101)
}

func TestAPeerThatShedsIsKeptAheadAlthoughItsWordIsLate(t *testing.T) {
	for sheds, want := range map[bool]int{false: 1, true: sheddingAnswers} {
		s := newServing(t, 500)
		s.reports[1].Sheds = sheds
		s.server.briefFrom = 0
		s.pass(0)
		s.server.Hear(s.now, 1, &Request{Seq: 1}, true)
		for range 3 {
			s.served()
			unheard := s.server.feeds[1].unheard
			if len(unheard) != want {
				t.Fatalf("sheds is %v, and %d answers are on their way", sheds, len(unheard))
			}
			s.pass(2 * slowAnswer)
			s.server.Hear(s.now, 1, &Request{Seq: unheard[0].last + 1, Onward: true}, true)
		}
	}
}

type nowhere struct{}

func (nowhere) Send(chain.Validator, wire.Class, []byte) {}

// shedding returns a validator on a host that stalls, which has just had seq 101 from peer 1. Its peers have locked seq 104.
func shedding(t *testing.T) *fetching {
	f := newFetching(t, 104)
	f.env.Sender, f.env.Logger, f.env.Clock = nowhere{}, slog.New(slog.DiscardHandler), chaintime.New(chaintime.Config{}, chaintime.Time{})
	for v := range f.reports {
		f.reports[v].Throughput = 50_000
	}
	for f.progress.Locked = 100; !f.follows(); f.progress.Locked++ {
		f.monitor.Stalled(health.Stall{From: f.now, To: f.now + chain.PartialInterval})
		f.pass(chain.PartialInterval)
		f.env.Now = f.now
		f.monitor.Measure(health.Work{Head: 100, Locked: 100, Loop: &health.Meter{Sample: 1}})
		if f.progress.Locked > 120 {
			t.Fatal("it does not shed")
		}
	}
	f.expectRequest(0, 1, 101)
	f.answer(1, 101, 101)
	f.expectRequest(0, 1, 102)
	return f
}

func TestTheFeedOfAValidatorThatShedsStaysOpenAtTheHead(t *testing.T) {
	f := shedding(t)
	f.answer(1, 102, 104)
	if to, want := f.after(0); to != 1 || want.Seq != 105 || !want.Onward {
		t.Errorf("it asked validator %d for %+v", to, want)
	}
}

func TestAValidatorThatShedsKeepsItsSourceThroughItsOwnStalls(t *testing.T) {
	f := shedding(t)
	f.answer(1, 102, 102)
	f.answer(1, 103, 103)
	for range 3 { // Nobody is heard, with answers waiting and without.
		f.now += health.SilenceLimit
		f.monitor.Review(f.now)
		f.TakeAnswer(f.now)
		f.Step(f.now)
	}
	if f.after(AnswerTimeout); !f.asking || f.source != 1 || f.locked != 103 {
		t.Fatalf("it has locked %d, and asking is %v, of validator %d", f.locked, f.asking, f.source)
	}
	f.after(idleTimeout)
	f.expectRequest(0, 2, 104)
}

func TestAValidatorThatShedsLeavesASourceThatAloneFallsSilent(t *testing.T) {
	f := shedding(t)
	f.fallSilent(1, health.SilenceLimit)
	f.expectRequest(0, 2, 102)
}
