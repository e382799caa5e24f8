package health

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/chaintime"
)

const ourBoot = 7

// A listener is validator 0 of five, in virtual time. Its peers' steady clocks equal its own.
type listener struct {
	*Detector
	now time.Duration
}

func newListener() *listener {
	return &listener{NewDetector(chaintest.NewNetwork(5, 1, 0).Genesis.Network, 0, ourBoot), time.Minute}
}

// hear delivers a heartbeat from a peer with this round trip, which has also waited in a queue.
func (l *listener) hear(from chain.Validator, roundTrip, queue, reach time.Duration) {
	sentAt := l.now - roundTrip/2 - queue
	l.Detector.hear(from, Heartbeat{Boot: 1, SentAt: sentAt, Reach: reach}, Echo{Boot: ourBoot, SentAt: sentAt - roundTrip/2}, l.now)
}

// run reviews the detector for a while, and calls beat about every 100 ms.
func (l *listener) run(d time.Duration, beat func()) {
	for end := l.now + d; l.now < end; {
		if l.now += ReviewInterval; l.now%(4*ReviewInterval) == 0 {
			beat()
		}
		l.Review(l.now)
	}
}

func TestOnlyARecentEchoMakesAPeerLive(t *testing.T) {
	for name, test := range map[string]struct {
		boot uint64
		age  time.Duration
		live bool
	}{
		"a recent echo":                 {ourBoot, 50 * time.Millisecond, true},
		"an echo of our earlier run":    {ourBoot + 1, 50 * time.Millisecond, false},
		"it has not heard us for long":  {ourBoot, EchoLimit, false},
		"an echo of what we never sent": {ourBoot, -time.Millisecond, false},
	} {
		l := newListener()
		l.Detector.hear(1, Heartbeat{Boot: 1, SentAt: l.now}, Echo{Boot: test.boot, SentAt: l.now - test.age}, l.now)
		if l.Peers[1].Live != test.live {
			t.Errorf("%s: live is %v", name, l.Peers[1].Live)
		}
	}
}

func TestAnOvertakenHeartbeatIsIgnoredUnlessThePeerHasRestarted(t *testing.T) {
	l := newListener()
	l.hear(1, 0, 0, 0)
	if l.Detector.hear(1, Heartbeat{Boot: 1, SentAt: l.now - time.Millisecond}, Echo{}, l.now) || !l.Peers[1].Live {
		t.Error("an older heartbeat counted")
	}
	if !l.Detector.hear(1, Heartbeat{Boot: 2}, Echo{}, l.now) || l.Peers[1].Live {
		t.Error("the first heartbeat of a new run did not count")
	}
}

func TestSilenceAndAClosedLinkBothEndAMajority(t *testing.T) {
	l := newListener()
	both := func() { l.hear(1, 0, 0, 0); l.hear(2, 0, 0, 0) }
	if l.run(time.Second, both); !l.HasMajority() {
		t.Fatal("three of five are no majority")
	}
	if l.Disconnect(2); !l.ReviewDue(l.now) {
		t.Error("a closed link waits for the next review")
	}
	if l.Review(l.now); l.HasMajority() || l.reach != Unreachable {
		t.Errorf("after a link closed, %d are alive", l.Alive)
	}
	l.run(time.Second, both)
	if l.run(SilenceLimit, func() { l.hear(1, 0, 0, 0) }); l.Alive != 2 {
		t.Errorf("after one fell silent, %d are alive", l.Alive)
	}
}

func TestAQueueIsNotTakenForDistance(t *testing.T) {
	const roundTrip, queue = 40 * time.Millisecond, 60 * time.Millisecond
	l := newListener()
	all := func(queue time.Duration) func() {
		return func() {
			for v := range chain.Validator(4) {
				l.hear(v+1, roundTrip, queue, 0)
			}
		}
	}
	l.run(time.Second, all(0))
	l.run(500*time.Millisecond, all(queue))
	if l.queue != queue || !l.Queueing() || l.Peers[1].Distance() != roundTrip {
		t.Errorf("the queue is %v, and the distance %v", l.queue, l.Peers[1].Distance())
	}
	l.run(2*distanceMemory, all(queue))
	if l.Queueing() || l.Peers[1].Distance() != roundTrip+queue {
		t.Errorf("a lasting delay gives a queue of %v, and a distance of %v", l.queue, l.Peers[1].Distance())
	}
}

func TestAValidatorIsSlowOnlyIfMostReachAMajoritySooner(t *testing.T) {
	const ours = 100 * time.Millisecond
	for theirs, slow := range map[time.Duration]bool{ours - slowMargin: false, ours - 2*slowMargin: true} {
		l := newListener()
		l.run(time.Second, func() {
			for v := range chain.Validator(4) {
				l.hear(v+1, time.Duration(v+1)*ours/2, 0, theirs)
			}
		})
		if l.reach != ours || l.Slow != slow {
			t.Errorf("against %v, our reach is %v and slow is %v", theirs, l.reach, l.Slow)
		}
	}
}

func TestCreditRunsOutAndComesBack(t *testing.T) {
	var credit Credit
	if credit.Charge(time.Minute, make([]byte, 1<<20)); credit.Overdrawn(time.Minute) {
		t.Error("one answer used up the burst")
	}
	if credit.Charge(time.Minute, make([]byte, 8<<20)); !credit.Overdrawn(time.Minute) || credit.Overdrawn(time.Minute+ServedBurst) {
		t.Errorf("9 MiB are paid for after %v", credit.PaidUpAt-time.Minute)
	}
}

// pulses runs for a while in which validator 1 sends heartbeats, and all pulses but those that are lost.
func (l *listener) pulses(d time.Duration, lost func(n int) bool) (everSilent bool) {
	for n := range int(d / PulseInterval) {
		l.run(PulseInterval, func() {})
		everSilent = everSilent || l.Peers[1].Live && l.Silent(1, l.now)
		if lost(n) {
			continue
		}
		if l.HearPulse(1, l.now); n%4 == 0 {
			l.hear(1, 0, 0, 0)
		}
	}
	return everSilent
}

// untilSilent returns how long it takes from now until validator 1 is suspected.
func (l *listener) untilSilent() time.Duration {
	start := l.now
	for ; !l.Silent(1, l.now); l.now += time.Millisecond {
		l.Review(l.now)
	}
	return l.now - start - time.Millisecond
}

func TestAPeerThatPulsesIsMissedSoonerThanOneThatDoesNot(t *testing.T) {
	pulsing, other := newListener(), newListener()
	pulsing.pulses(time.Second, func(int) bool { return false })
	other.run(time.Second, func() { other.hear(1, 0, 0, 0) })
	if a, b := pulsing.untilSilent(), other.untilSilent(); a != PulseInterval+leastTolerance || b != HeartbeatInterval+leastTolerance {
		t.Errorf("they were missed after %v and %v", a, b)
	}
}

func TestTheToleranceFollowsTheLatenessOfPulses(t *testing.T) {
	l := newListener()
	if l.pulses(time.Second, func(n int) bool { return n%8 > 4 }) {
		t.Error("three lost pulses made the peer a suspect")
	}
	if l.pulses(time.Second, func(n int) bool { return n%8 > 2 && n%8 < 7 }) {
		t.Error("on a network that was known to be bad, four did")
	}
	if l.pulses(3*distanceMemory, func(int) bool { return false }); l.tolerance() != leastTolerance {
		t.Errorf("on a good network again, the tolerance stays at %v", l.tolerance())
	}
}

func TestOurOwnPauseMakesNobodyASuspect(t *testing.T) {
	l := newListener()
	l.pulses(time.Second, func(int) bool { return false })
	l.now += 200 * time.Millisecond
	before := l.Silent(1, l.now)
	if l.Review(l.now); before || l.Silent(1, l.now) {
		t.Error("the peer is a suspect before we have read its pulses")
	}
}

func TestTheWayToAPeerIsMeasuredInThatDirectionAlone(t *testing.T) {
	const there, back, held, chainAhead = 100 * time.Millisecond, 20 * time.Millisecond, 7 * time.Millisecond, time.Hour
	l := newListener()
	sentAt := l.now - back
	l.Detector.hear(1, Heartbeat{Boot: 1, SentAt: sentAt, Clock: chaintime.Report{Chain: sentAt + chainAhead}}, Echo{Boot: ourBoot, SentAt: sentAt - held - there, Held: held}, l.now)
	if lead := l.now - l.Peers[1].SendBy(time.Unix(0, int64(l.now+chainAhead))); lead != there {
		t.Errorf("it would send %v ahead", lead)
	}
}

func TestAShortSilenceMeansNothingWhileManyPeersLoseHeartbeats(t *testing.T) {
	for lossy, suspected := range map[chain.Validator]bool{0: true, 1: true, 2: false} {
		l, beats := newListener(), 0
		beat := func(peers chain.Validator) func() {
			return func() {
				beats++
				for v := chain.Validator(1); v <= peers; v++ {
					if v > lossy || beats%4 != 0 {
						l.hear(v, 0, 0, 0)
					}
				}
			}
		}
		l.run(time.Second, beat(4))
		l.run(250*time.Millisecond, beat(3))
		if l.Silent(4, l.now) != suspected || (l.Slack() == 0) != suspected {
			t.Errorf("with %d lossy peers, the silent one is suspected: %v, and the slack is %v", lossy, l.Silent(4, l.now), l.Slack())
		}
		if l.run(100*time.Millisecond, beat(3)); !l.Silent(4, l.now) {
			t.Errorf("with %d lossy peers, a long silence does not count", lossy)
		}
	}
}

func TestOnePeersChokedLinkDoesNotRaiseTheTolerance(t *testing.T) {
	l := newListener()
	beat := func(queue time.Duration) {
		for v := range chain.Validator(3) {
			l.hear(v+1, time.Millisecond, 0, 0)
		}
		l.hear(4, time.Millisecond, queue, 0)
	}
	l.run(time.Second, func() { beat(0) })
	l.now += 200 * time.Millisecond
	beat(150 * time.Millisecond)
	l.HearPulse(4, l.now)
	if l.HearPulse(4, l.now+200*time.Millisecond); l.Slack() > 0 {
		t.Errorf("the slack is %v", l.Slack())
	}
}

// The late pulse comes before any heartbeat has shown the queue. If the heartbeats stay prompt, its sender was only busy.
func TestALatePulseIsForgottenOnceItsLinkTurnsOutToBeChoked(t *testing.T) {
	for name, test := range map[string]struct {
		queue             time.Duration
		silent, forgotten bool
	}{"busy": {}, "queueing": {queue: 150 * time.Millisecond, forgotten: true}, "silent": {silent: true, forgotten: true}} {
		l, queue, silent := newListener(), time.Duration(0), false
		beat := func() {
			for v := range chain.Validator(3) {
				l.hear(v+1, time.Millisecond, 0, 0)
			}
			if !silent {
				l.hear(4, time.Millisecond, queue, 0)
			}
		}
		l.run(time.Second, beat)
		l.HearPulse(4, l.now)
		l.HearPulse(4, l.now+200*time.Millisecond)
		queue, silent = test.queue, test.silent
		if l.run(400*time.Millisecond, beat); (l.Slack() == 0) != test.forgotten {
			t.Errorf("%s: the slack is %v", name, l.Slack())
		}
	}
}
