package catchup

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/health"
	"kestrel/internal/state/replica"
)

// A stage is validator 0 of six in virtual time, with a record of what it sends. Peer v is 10·v ms away.
type stage struct {
	t       *testing.T
	now     time.Duration
	env     *env.Env
	monitor *health.Monitor
	// reports are what the peers say of their load, and progress of their logs.
	reports  [6]health.Report
	progress health.Progress
	sent     []sent
}

type sent struct {
	to      chain.Validator
	message Message
}

func newStage(t *testing.T) *stage {
	s := &stage{t: t, now: time.Minute, env: &env.Env{Network: chaintest.NewNetwork(6, 1, 0).Genesis.Network, Boot: 1}}
	s.monitor = health.NewMonitor(s.env)
	s.pass(0)
	return s
}

// pass moves time on, and delivers a heartbeat from every peer.
func (s *stage) pass(d time.Duration) {
	s.now += d
	for v := chain.Validator(1); int(v) < len(s.monitor.Peers); v++ {
		way := time.Duration(v) * 5 * time.Millisecond
		s.hear(v, s.now-way, health.Echo{Boot: 1, SentAt: s.now - 2*way})
	}
	s.monitor.Review(s.now)
}

func (s *stage) hear(from chain.Validator, sentAt time.Duration, echo health.Echo) {
	status := health.Status{Heartbeat: health.Heartbeat{SentAt: sentAt}, Load: s.reports[from]}
	s.monitor.Hear(from, &status, &health.Ack{Echo: echo}, s.progress, s.now)
}

func (s *stage) send(to chain.Validator, m Message) []byte {
	s.sent = append(s.sent, sent{to, m})
	return m.Append(nil)
}

// A fetching stage has a fetcher, and is its Chain.
type fetching struct {
	*stage
	*Fetcher
	locked      uint64
	tail        uint64 // how many partial blocks follow the locked one
	raftTimeout time.Duration
	// refusal is what the chain answers to history and snapshots.
	refusal  error
	download Download
}

// newFetching returns a validator that has locked seq 100, and whose peers have locked the given one.
func newFetching(t *testing.T, theirs uint64) *fetching {
	f := &fetching{stage: newStage(t), locked: 100, download: wholeDownload{}}
	f.Fetcher = NewFetcher(f, f.monitor, f.stage.send, slog.New(slog.DiscardHandler))
	f.LockedByVotes(f.now)
	f.offer(theirs)
	return f
}

func (f *fetching) Locked() uint64                { return f.locked }
func (f *fetching) Head() uint64                  { return f.locked + f.tail }
func (f *fetching) Holds(uint64, chain.Hash) bool { return false }
func (f *fetching) RaftTimeout() time.Duration    { return f.raftTimeout }
func (f *fetching) Restore(*chain.Ancestor) error { return f.refusal }
func (f *fetching) Download() Download            { return f.download }

// A wholeDownload takes any chunk for a whole snapshot.
type wholeDownload struct{ Download }

func (wholeDownload) Resume() replica.SnapshotCursor           { return replica.SnapshotCursor{} }
func (wholeDownload) Add(replica.SnapshotCursor, []byte) error { return nil }
func (wholeDownload) Position() (chain.Position, bool)         { return chain.Position{}, false }
func (wholeDownload) Discard()                                 {}
func (wholeDownload) Complete() bool                           { return true }

func (f *fetching) Apply(_ []chainlog.Fetched, certificate *chain.Certificate) error {
	if f.refusal == nil {
		f.locked = certificate.Seq
	}
	return f.refusal
}

func (f *fetching) offer(locked uint64) {
	for v := range f.monitor.Living() {
		f.HearStatus(v, locked)
	}
}

// after lets time pass and takes a step. It returns the last request for history since the call before, or a zero one.
func (f *fetching) after(d time.Duration) (to chain.Validator, want Request) {
	f.pass(d)
	f.TakeAnswer(f.now)
	f.Step(f.now)
	for _, s := range f.sent {
		if request := s.message.(*Request); request.Seq != 0 {
			to, want = s.to, *request
		}
	}
	f.sent = nil
	return to, want
}

func (f *fetching) expectRequest(d time.Duration, to chain.Validator, seq uint64) {
	f.t.Helper()
	if asked, want := f.after(d); asked != to || want.Seq != seq {
		f.t.Fatalf("it asked validator %d for seq %d, want validator %d and seq %d", asked, want.Seq, to, seq)
	}
}

func (f *fetching) expectSilence(d time.Duration) { f.t.Helper(); f.expectRequest(d, 0, 0) }

// answer delivers a certified run.
func (f *fetching) answer(from chain.Validator, first, last uint64) {
	h := &History{Wholes: make([]chain.Whole, last+1-first), Certificate: &chain.Certificate{Ballot: chain.Ballot{Seq: last}}}
	for i := range h.Wholes {
		h.Wholes[i].Seq = first + uint64(i)
	}
	f.HearHistory(f.now, from, h)
}

func TestRaftGetsItsTimeFromWhenWeBeganToFallBehind(t *testing.T) {
	for behind, left := range map[uint64]time.Duration{1: 300 * time.Millisecond, 3: 100 * time.Millisecond} {
		f := newFetching(t, 100+behind)
		f.raftTimeout = 300 * time.Millisecond
		f.expectSilence(0)
		f.expectSilence(left - time.Millisecond)
		f.expectRequest(time.Millisecond, 1, 101)
	}
}

func TestRaftIsNotWaitedForBeyondItsReach(t *testing.T) {
	near, far := newFetching(t, 100+RaftReach), newFetching(t, 101+RaftReach)
	near.raftTimeout, far.raftTimeout = time.Hour, time.Hour
	near.expectSilence(0)
	far.expectRequest(0, 1, 101)
}

func TestARequestIsRepeatedOnANewConnectionToItsSource(t *testing.T) {
	f := newFetching(t, 300)
	f.pass(20 * time.Second)
	f.expectRequest(0, 1, 101)
	f.answer(1, 101, 110)
	f.expectRequest(0, 1, 111)
	f.Reconnected(2, false)
	f.expectSilence(idleTimeout)
	f.Reconnected(1, false)
	if to, want := f.after(0); to != 1 || want.Seq != 111 || want.Onward {
		t.Errorf("it asked validator %d for %+v", to, want)
	}
}

// Its statuses still come by datagram, and the timeout has grown for as long as we have been behind.
func TestASourceWithoutAConnectionIsLeftForOneThatHasOne(t *testing.T) {
	f := newFetching(t, 300)
	f.pass(20 * time.Second)
	f.expectRequest(0, 1, 101)
	f.answer(1, 101, 110)
	f.expectRequest(0, 1, 111)
	for v := range chain.Validator(6) {
		f.Unlinked(v)
	}
	f.expectSilence(time.Second)
	f.Reconnected(2, false) // History does not come over a live connection.
	f.expectSilence(time.Second)
	f.Reconnected(3, true)
	f.Step(f.now)
	f.expectRequest(0, 3, 111)
}

// longBehind returns a validator that has been behind for 20 s, and has had one answer from peer 1.
func longBehind(t *testing.T) *fetching {
	f := newFetching(t, 300)
	f.pass(20 * time.Second)
	f.expectRequest(0, 1, 101)
	f.answer(1, 101, 110)
	f.expectRequest(0, 1, 111)
	return f
}

func TestALaggardAsksAnotherIfNothingIsOnItsWay(t *testing.T) {
	f := longBehind(t)
	f.expectSilence(idleTimeout)
	f.expectSilence(time.Millisecond)
	f.expectRequest(0, 2, 111)

	// The first was only slow after all, so it is kept, and given twice as long.
	f.pass(time.Second)
	f.answer(1, 111, 160)
	f.expectRequest(0, 1, 161)
	f.expectSilence(2 * idleTimeout)
	f.expectSilence(0)
}

func TestALaggardWaitsForAnAnswerThatHoldsUpItsSourcesStatuses(t *testing.T) {
	f := longBehind(t)
	for range 20 {
		f.expectSilence(400 * time.Millisecond)
		f.now += 100 * time.Millisecond
		f.hear(1, f.now-35*time.Millisecond, health.Echo{Boot: 1, SentAt: f.now - 40*time.Millisecond})
	}
}

func TestTheSourceIsTheNearestThatIsAheadAndNotBusy(t *testing.T) {
	f := newFetching(t, 200)
	f.HearStatus(1, 100)
	f.reports[2].Backlog = time.Second
	f.expectRequest(0, 3, 101)
}

// behindWithNeighbours returns a validator whose peers 1 to 4 have locked no more than it has. Only 1 and 2 are less than half as far as 5.
func behindWithNeighbours(t *testing.T, self chain.Validator) *fetching {
	f := newFetching(t, 100)
	f.monitor.Self = self
	f.HearStatus(5, 300)
	return f
}

func TestOnlyTheFirstOfSomeNeighboursFetchesFromAfar(t *testing.T) {
	behindWithNeighbours(t, 0).expectRequest(0, 5, 101)

	f := behindWithNeighbours(t, 9)
	f.expectSilence(0)
	f.HearStatus(2, 101)
	f.expectRequest(drySpell, 2, 101)
	f.HearHistory(f.now, 2, new(History)) // It feeds enough others, who will soon have something to give.
	f.expectSilence(0)
	f.HearStatus(1, 101)
	f.expectRequest(0, 1, 101)
}

func TestANeighbourThatFetchesNothingIsNotWaitedForLong(t *testing.T) {
	f := behindWithNeighbours(t, 9)
	f.expectSilence(0)
	f.expectRequest(drySpell+4*50*time.Millisecond, 5, 101)
}

func TestAFeedIsKeptGoingUntilWeAreLevel(t *testing.T) {
	f := newFetching(t, 200)
	f.expectRequest(0, 1, 101)
	f.answer(1, 101, 150)
	f.expectRequest(0, 1, 151)
	f.answer(1, 151, 200)
	if f.expectSilence(0); f.locked != 200 || f.Busy() {
		t.Errorf("it has locked %d, and busy is %v", f.locked, f.Busy())
	}
}

// A validator that was cut off usually has such a tail.
func TestAFeedGoesOnPastAnUnlockedTail(t *testing.T) {
	f := newFetching(t, 200)
	f.tail = 4
	f.expectRequest(0, 1, 101)
	f.answer(1, 101, 101)
	if _, want := f.after(0); !want.Onward {
		t.Errorf("it began again with %+v", want)
	}
}

func TestAnAnswerThatOverlapsWhatWeHaveIsTaken(t *testing.T) {
	f := newFetching(t, 200)
	f.expectRequest(0, 1, 101)
	f.answer(1, 101, 110)
	f.expectRequest(0, 1, 111)
	f.answer(1, 107, 114)
	f.expectRequest(0, 1, 115)
}

// After a cut, the neighbours are heard before those who have gone on.
func TestAFeedFromANeighbourStaysOpenOnceWeLearnHowFarBehindWeBothAre(t *testing.T) {
	f := newFetching(t, 104)
	f.expectRequest(0, 1, 101)
	f.HearStatus(5, 300)
	f.expectSilence(0)
	f.answer(1, 101, 104)
	if to, want := f.after(0); to != 1 || !want.Onward {
		t.Errorf("it asked validator %d for %+v", to, want)
	}
}

func TestALostAnswerIsAskedForOnce(t *testing.T) {
	f := newFetching(t, 200)
	f.expectRequest(0, 1, 101)
	f.answer(1, 111, 120)
	f.expectRequest(0, 1, 101)
	f.answer(1, 121, 130)
	f.expectSilence(0)
}

func TestAFeedThatWasRewoundGoesOnAndCanBeRewoundAgain(t *testing.T) {
	f := newFetching(t, 200)
	f.expectRequest(0, 1, 101)
	for first := uint64(101); first < 160; first += 20 {
		f.answer(1, first+10, first+19) // It has overtaken the answer before it.
		if _, want := f.after(0); want.Seq != first || want.Onward {
			t.Fatalf("it asked for %+v, which does not send the source back to seq %d", want, first)
		}
		f.answer(1, first, first+19)
		f.expectRequest(0, 1, first+20)
		f.answer(1, first, first+9) // An answer that comes twice leaves no gap.
		f.expectSilence(0)
	}
}

// The last answer of a full window has none after it to show that it is missing. Its source waits for our word, and we once waited for the timeout.
func TestAnAnswerThatOvertakesAnotherAfterARewindIsKept(t *testing.T) {
	f := newFetching(t, 200)
	f.expectRequest(0, 1, 101)
	f.answer(1, 111, 120)
	f.expectRequest(0, 1, 101) // The source goes back, and its two answers change places again.
	f.answer(1, 111, 120)
	f.expectSilence(0)
	f.answer(1, 101, 110)
	f.expectRequest(0, 1, 111)
	f.expectRequest(0, 1, 121)
}

func TestEarlyAnswersAreForgottenWithTheirSource(t *testing.T) {
	f := newFetching(t, 200)
	f.expectRequest(0, 1, 101)
	f.answer(1, 111, 120)
	f.expectRequest(0, 1, 101)
	f.expectSilence(AnswerTimeout + time.Millisecond)
	f.expectRequest(0, 2, 101)
	f.answer(2, 101, 110)
	f.expectRequest(0, 2, 111)
	f.expectSilence(0)
}

func TestRewindingAFeedGivesItsSourceNoMoreTime(t *testing.T) {
	f := newFetching(t, 200)
	f.expectRequest(0, 1, 101)
	f.answer(1, 111, 120)
	f.expectRequest(AnswerTimeout, 1, 101)
	f.expectSilence(time.Millisecond)
	f.expectRequest(0, 2, 101)
}

func TestASourceThatFailsIsReplaced(t *testing.T) {
	for name, fail := range map[string]func(*fetching){
		"it never answers":     func(f *fetching) { f.pass(AnswerTimeout + time.Millisecond) },
		"it turns us away":     func(f *fetching) { f.HearHistory(f.now, 1, new(History)) },
		"its history is false": func(f *fetching) { f.refusal = errors.New("false"); f.answer(1, 101, 110) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFetching(t, 200)
			f.expectRequest(0, 1, 101)
			fail(f)
			f.TakeAnswer(f.now)
			f.Step(f.now)
			f.expectRequest(0, 2, 101)
		})
	}
}

func TestOnlyAFalseSnapshotIsALie(t *testing.T) {
	for refusal, isLie := range map[error]bool{replica.ErrFalseSnapshot: true, replica.ErrUnprovenSnapshot: false, nil: false} {
		f := newFetching(t, 2000)
		f.refusal = refusal
		f.expectRequest(0, 1, 101)
		if lie := f.HearChunk(f.now, 1, &SnapshotChunk{Proof: new(chain.Ancestor), Data: []byte{1}}); (lie != nil) != isLie {
			t.Errorf("when the chain says %v, the lie is %v", refusal, lie)
		}
	}
}

// After a one-way cut, a peer stays live for a second although no request reaches it.
func TestASourceThatDoesNotHearUsIsLeftAndNotAskedWhileOthersDo(t *testing.T) {
	f := newFetching(t, 200)
	f.expectRequest(0, 1, 101)
	deafen := func(peers ...chain.Validator) {
		for _, v := range peers {
			echo := health.Echo{Boot: 1, SentAt: f.now - health.SilenceLimit, Held: health.SilenceLimit}
			f.stage.hear(v, f.now, echo)
		}
		f.Step(f.now)
		f.Step(f.now)
	}
	if deafen(1, 2); !f.asking || f.source != 3 {
		t.Fatalf("its source is validator %d, and asking is %v", f.source, f.asking)
	}
	if deafen(3, 4, 5); !f.asking || f.source != 3 {
		t.Errorf("it moved to validator %d, although nobody hears it", f.source)
	}
}

// fallSilent lets time pass in which one peer is not heard, and takes the steps in which it could be replaced.
func (f *fetching) fallSilent(v chain.Validator, d time.Duration) {
	peer := f.monitor.Peers[v]
	f.pass(d)
	f.monitor.Peers[v] = peer
	f.monitor.Review(f.now)
	f.Step(f.now)
	f.Step(f.now)
}

// leftForDead returns a validator that asked peer 1 400 ms ago, and peer 2 100 ms ago because peer 1 had fallen silent.
func leftForDead(t *testing.T) *fetching {
	f := newFetching(t, 200)
	f.expectRequest(0, 1, 101)
	f.fallSilent(1, health.SilenceLimit)
	f.expectRequest(100*time.Millisecond, 2, 101)
	return f
}

func TestASourceThatAnswersLateIsKeptAndGivenTwiceAsLong(t *testing.T) {
	f := leftForDead(t)
	f.answer(1, 101, 110)
	f.expectRequest(0, 1, 111)
	if f.fallSilent(1, 799*time.Millisecond); f.locked != 110 || f.source != 1 {
		t.Fatalf("it has locked %d, and its source is validator %d", f.locked, f.source)
	}
	f.fallSilent(1, time.Millisecond)
	f.expectRequest(0, 2, 111)
}

func TestQuickAnswersEndThePatienceWithASilentSource(t *testing.T) {
	f := leftForDead(t)
	f.answer(1, 101, 110)
	f.expectRequest(0, 1, 111)
	f.answer(1, 111, 120)
	f.expectRequest(0, 1, 121)
	f.fallSilent(1, health.SilenceLimit)
	f.expectRequest(0, 2, 121)
}

func TestALateAnswerIsIgnoredOnceAnotherSourceHasAnswered(t *testing.T) {
	f := leftForDead(t)
	f.answer(2, 101, 110)
	f.answer(1, 101, 150)
	f.expectRequest(0, 2, 111)
	f.expectSilence(0)
}

func TestALatePartOfASnapshotIsTaken(t *testing.T) {
	f := leftForDead(t)
	f.refusal = replica.ErrFalseSnapshot // That shows that it was loaded.
	if f.HearChunk(f.now, 1, &SnapshotChunk{Proof: new(chain.Ancestor), Data: []byte{1}}) == nil {
		t.Error("it was ignored")
	}
}

func TestLateAnswersCannotKeepAUselessSourceForEver(t *testing.T) {
	for name, seq := range map[string]func(*fetching) uint64{
		"nothing new":       func(*fetching) uint64 { return 1 },
		"one partial block": func(f *fetching) uint64 { return f.locked + 1 },
	} {
		f := newFetching(t, 10_000)
		f.expectRequest(0, 1, 101)
		for began := f.now; f.source == 1; {
			if f.now-began > 3*longestTimeout {
				t.Fatalf("it still asks a source that is silent until another is asked, and then sends %s", name)
			}
			if f.fallSilent(1, 100*time.Millisecond); f.source != 1 {
				f.answer(1, seq(f), seq(f))
				f.TakeAnswer(f.now)
			}
		}
	}
}

// A feed runs on after an answer is lost. All later answers were once ignored until the source timed out.
func TestASourceIsToldOnceToGoBackToAnAnswerThatWasLost(t *testing.T) {
	f := newFetching(t, 200)
	f.expectRequest(0, 1, 101)
	f.answer(1, 111, 120)
	f.expectRequest(0, 1, 101)
	f.answer(1, 121, 130)
	f.expectSilence(0)
}

func TestASourceThatAnswersLateIsAskedFirstAgain(t *testing.T) {
	f := leftForDead(t)
	f.answer(1, 101, 200)
	f.expectSilence(0)
	f.offer(300)
	f.expectRequest(0, 1, 201)
}
