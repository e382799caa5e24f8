package health

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/chaintime"
	"kestrel/internal/protocol/env"
)

// ourLock is the seq that a test's validator has locked.
const ourLock = 100

// calmMonitor returns validator 0's monitor in a network of this size, whose peers are all live, idle and level with it.
func calmMonitor(size int) *Monitor {
	m := NewMonitor(&env.Env{Network: chaintest.NewNetwork(size, 1, 0).Genesis.Network, Boot: ourBoot, Now: time.Minute})
	m.prober.sender = addressees{}
	now := m.env.Now
	for v := range m.Others() {
		m.Hear(v, &Status{Heartbeat: Heartbeat{SentAt: now}}, &Ack{Echo: Echo{Boot: ourBoot, SentAt: now}}, Progress{Locked: ourLock}, now)
	}
	m.Review(now)
	return m
}

func TestAValidatorThatFallsBehindReportsABacklog(t *testing.T) {
	m := calmMonitor(5)
	for ahead, want := range []time.Duration{0, 0, 0, 3 * chain.PartialInterval, 3 * chain.PartialInterval} {
		for v := range m.Others() {
			if m.progress[v].Locked = ourLock; int(v) <= ahead {
				m.progress[v].Locked += env.MaxUnlocked + 3
			}
		}
		if lag := m.lag(ourLock); lag != want {
			t.Errorf("with %d peers ahead, its lag is %v", ahead, lag)
		}
	}
}

func TestAValidatorKnowsHowFarItTrailsEvenAfterAnAbsence(t *testing.T) {
	m := calmMonitor(5)
	m.env.Clock = chaintime.New(chaintime.Config{}, chaintime.Time{})
	if load := m.Measure(Work{Head: ourLock - 90, Locked: ourLock - 90, Loop: new(Meter{Sample: 1})}); !load.Recovering || load.Behind != 9*time.Second {
		t.Errorf("it measured %+v", load)
	}
}

func TestWhoCanRelay(t *testing.T) {
	const slow = 3 * slowMargin
	for name, test := range map[string]struct {
		change func(m *Monitor, said *Report)
		able   bool
	}{
		"a peer that keeps up":     {func(*Monitor, *Report) {}, true},
		"its messages queue":       {func(m *Monitor, _ *Report) { m.Peers[1].queue = slow }, false},
		"sub-blocks reach it late": {func(_ *Monitor, said *Report) { said.Lateness = slow }, false},
		"all messages queue":       {func(m *Monitor, _ *Report) { m.queue, m.Peers[1].queue = slow, slow }, true},
		"it has a backlog":         {func(_ *Monitor, said *Report) { said.Backlog = slow }, false},
		"all have a backlog":       {func(m *Monitor, said *Report) { m.load.Backlog, said.Backlog = slow, slow }, true},
		"our lane is late there": {func(m *Monitor, _ *Report) {
			m.flows.noteSent(&chain.SubBlock{Mark: chain.Mark{Number: 1}}, noon-slow)
		}, false},
		"its pulses have stopped": {func(m *Monitor, _ *Report) {
			m.stalledAt, m.Peers[1].HeardAt = 0, m.env.Now-5*PulseInterval
			m.Peers[1].pulseAt = m.Peers[1].HeardAt
		}, false},
		"its own lane is late":       {func(_ *Monitor, said *Report) { said.LaneDelay = slow }, false},
		"it has not locked for long": {func(m *Monitor, _ *Report) { m.progress[1].Locked -= env.MaxUnlocked + 1 }, true},
	} {
		m := calmMonitor(3)
		var said Report
		test.change(m, &said)
		m.flows.hear(1, said, acknowledgement{Due: noon})
		usually := m.Relays()[1]
		m.congestedUntil, m.shortUntil = env.Never, env.Never
		if whenFull := m.Relays()[1]; usually != test.able || whenFull != test.able {
			t.Errorf("%s: usually %v, and on full links %v", name, usually, whenFull)
		}
	}
}

// hearAck has a peer say how our lane arrives, in a status that echoes a heartbeat which we sent a round trip of 20 ms ago.
func hearAck(m *Monitor, from chain.Validator, ack Ack) {
	now := m.env.Now
	ack.Boot, ack.SentAt = ourBoot, now-20*ms-ack.Queued
	m.Hear(from, &Status{Heartbeat: Heartbeat{SentAt: now}}, &ack, Progress{Locked: ourLock}, now)
}

func TestAWayOnWhichSubBlocksHaveQueuedIsRemembered(t *testing.T) {
	m := calmMonitor(3)
	hearAck(m, 1, Ack{Lateness: 40 * ms})
	hearAck(m, 2, Ack{Lateness: 10 * ms})
	m.env.Now += busyMemory / 2
	if hearAck(m, 1, Ack{}); !m.QueuedLately(1) || m.QueuedLately(2) {
		t.Errorf("the busy way is remembered: %v, and the calm one: %v", m.QueuedLately(1), m.QueuedLately(2))
	}
	if m.env.Now += busyMemory; m.QueuedLately(1) {
		t.Error("it is never forgotten")
	}
}

func TestALaneIsLateAlsoIfItsHeartbeatsAre(t *testing.T) {
	for name, test := range map[string]struct{ heartbeats, subBlocks, want time.Duration }{
		"a link that has just filled":   {70 * ms, 70 * ms, 70 * ms},
		"sub-blocks wait at the sender": {40 * ms, 150 * ms, 150 * ms},
		"a deep queue":                  {300 * ms, 300 * ms, 300 * ms},
	} {
		m := calmMonitor(2)
		hearAck(m, 1, Ack{Echo: Echo{Queued: test.heartbeats}, Lateness: test.subBlocks})
		if got := m.flows.peers[1].ourDelay; got != test.want {
			t.Errorf("%s: the lane is %v late, want %v", name, got, test.want)
		}
	}
}

func TestASubBlockIsUnconfirmedUntilAMajorityHasItEvenIfNobodySpeaks(t *testing.T) {
	m := calmMonitor(5)
	sub := &chain.SubBlock{Mark: mark(1), LastSlot: 1 << 40}
	m.Sent(sub, 0)
	m.env.Now += 400 * ms
	for from, want := range []time.Duration{400 * ms, 400 * ms, 0} {
		if from > 0 {
			hearAck(m, chain.Validator(from), Ack{Received: sub.Mark})
		}
		if got := m.flows.unconfirmed(m.env.Now); got != want {
			t.Errorf("with %d of 4 peers it is %v", from, got)
		}
	}
}

func TestOneQueuedHeartbeatIsRememberedForASecond(t *testing.T) {
	m := calmMonitor(3)
	hear := func(after, waited time.Duration) bool {
		m.env.Now += after
		sentAt := m.env.Now - waited
		m.Hear(1, &Status{Heartbeat: Heartbeat{SentAt: sentAt}}, &Ack{Echo: Echo{Boot: ourBoot, SentAt: sentAt}}, Progress{Locked: ourLock}, m.env.Now)
		return m.QueueingFrom(1)
	}
	if hear(HeartbeatInterval, standingQueue/2) || !hear(HeartbeatInterval, 2*standingQueue) || !hear(HeartbeatInterval, 0) || hear(queueMemory, 0) {
		t.Error("the queue was not reported from the late heartbeat until a second later")
	}
}

func TestAnAcknowledgementIsDueByTheRoundTripToAMajority(t *testing.T) {
	m := NewMonitor(&env.Env{Network: chaintest.NewNetwork(5, 1, 0).Genesis.Network, Boot: ourBoot, Now: time.Minute})
	m.env.Clock, m.prober.sender = chaintime.New(chaintime.Config{}, chaintime.Time{}), addressees{}
	now := m.env.Now
	for v, roundTrip := range map[chain.Validator]time.Duration{1: 2 * ms, 3: 180 * ms} {
		m.Hear(v, &Status{Heartbeat: Heartbeat{SentAt: now}}, &Ack{Echo: Echo{Boot: ourBoot, SentAt: now - roundTrip}}, Progress{Locked: ourLock}, now)
	}
	m.Review(now)
	m.Sent(&chain.SubBlock{Mark: mark(1), LastSlot: 1 << 40}, 0)
	m.env.Now += 200 * ms
	if load := m.Measure(Work{Loop: new(Meter)}); load.Unconfirmed != 20*ms {
		t.Errorf("with two of five down it is %v late", load.Unconfirmed)
	}
}

func TestOnlyABacklogThatMostValidatorsLackMakesUsAWorseCandidate(t *testing.T) {
	for theirs, slow := range map[time.Duration]bool{0: true, 150 * ms: true, 400 * ms: false} {
		m := calmMonitor(5)
		for v := range m.Others() {
			m.flows.peers[v].Backlog = theirs
		}
		m.env.Clock = chaintime.New(chaintime.Config{}, chaintime.Time{})
		m.Measure(Work{Unchecked: 400 * ms, Loop: &Meter{Sample: 1}, Locked: ourLock})
		if m.Review(m.env.Now); m.Slow != slow {
			t.Errorf("beside backlogs of %v, slow is %v", theirs, m.Slow)
		}
	}
}
