package health

import (
	"testing"
	"time"

	"kestrel/chain"
)

const ms = time.Millisecond

const noon = 12 * time.Hour

// flowsOf returns validator 0's flows in a network of 40. Its lane has sent a sub-block every 100 ms, ten in all, up to noon.
func flowsOf() *flows {
	m := new(flows)
	m.fit(40, 21)
	for i := range uint64(10) {
		m.noteSent(&chain.SubBlock{Mark: mark(i + 1), LastSlot: 7}, noon+time.Duration(int(i)-9)*100*ms)
	}
	return m
}

func mark(number uint64) chain.Mark { return chain.Mark{Epoch: 3, Number: number} }

// measure has the first so many peers report one thing, and the rest of the live ones that all is well.
func measure(m *flows, live, odd int, report Report, received uint64) (Report, Load) {
	var peers []chain.Validator
	for v := range chain.Validator(live - 1) {
		if peers = append(peers, v+1); int(v) < odd {
			m.hear(v+1, report, acknowledgement{Received: mark(received), Due: noon})
		} else {
			m.hear(v+1, Report{Throughput: 5000}, acknowledgement{Received: mark(10), Due: noon})
		}
	}
	return m.measure(time.Second, 7, local{Speed: 1e6}, peers)
}

func TestTheChainDoesNotWaitForThoseThatLimp(t *testing.T) {
	for limping, needed := range map[int]int{0: 30, 4: 27, 13: 21, 29: 21} {
		live := make([]peerLoad, 40)
		for i := range limping {
			live[i].limps = true
		}
		if got := flowsOf().countNeeded(live); got != needed {
			t.Errorf("while %d limp, it needs %d", limping, got)
		}
	}
}

func TestTheChainWaitsForThreeQuartersOfTheLive(t *testing.T) {
	const usual = 600 * ms
	busy, returning := Report{Backlog: time.Second}, Report{Backlog: time.Second, Recovering: true}
	for name, test := range map[string]struct {
		live, odd int
		report    Report
		want      time.Duration
	}{
		"a quarter lags":                       {40, 10, busy, usual},
		"more than a quarter lags":             {40, 11, busy, time.Second},
		"nineteen are catching up":             {40, 19, returning, usual},
		"the majority needs one of those":      {40, 20, returning, time.Second},
		"a bare majority needs every member":   {21, 1, busy, time.Second},
		"without a majority, load is no cause": {20, 19, busy, 0},
	} {
		if backlog := backlogBeside(test.live, test.odd, test.report, usual); backlog != test.want {
			t.Errorf("%s: the delay is %v", name, backlog)
		}
	}
}

// backlogBeside returns the chain's backlog when the first so many peers report one thing, and the other live validators the usual backlog.
func backlogBeside(live, odd int, report Report, usual time.Duration) time.Duration {
	m, peers := flowsOf(), make([]chain.Validator, live-1)
	for i := range peers {
		if peers[i] = chain.Validator(i + 1); i >= odd {
			report = Report{Backlog: usual}
		}
		m.hear(peers[i], report, acknowledgement{Received: mark(10), Due: noon})
	}
	_, load := m.measure(time.Second, 7, local{Backlog: usual}, peers)
	return load.Backlog
}

func TestTheChainDoesNotWaitForAMinorityThatIsMuchSlower(t *testing.T) {
	for slow, want := range map[int]time.Duration{19: 20 * ms, 20: time.Second} {
		if backlog := backlogBeside(40, slow, Report{Backlog: time.Second}, 10*ms); backlog != want {
			t.Errorf("with %d of 40 slow, the delay is %v", slow, backlog)
		}
	}
}

func TestPaymentsAreInFlightUntilMostValidatorsHaveThem(t *testing.T) {
	for behind, want := range map[int]int{19: 0, 20: 10} {
		m := flowsOf()
		m.sent[8].undelivered, m.sent[9].undelivered = 3, 10
		if measure(m, 40, behind, Report{}, 9); m.undelivered() != want {
			t.Errorf("with %d peers behind, %d are in flight", behind, m.undelivered())
		}
	}
}

func TestOurLaneIsAsLateAsItsOldestSubBlockThatIsNotAcknowledged(t *testing.T) {
	for odd, want := range map[int]time.Duration{10: 0, 11: 300 * ms} {
		own, load := measure(flowsOf(), 40, odd, Report{}, 6)
		if own.LaneDelay != want || load.Sent.Lateness != want || load.Received.Lateness != 0 {
			t.Errorf("with %d peers behind: %+v and %+v", odd, own, load)
		}
	}
}

func TestLinksAreSharedTroubleOnlyWhenOverAQuarterOfValidatorsSaySo(t *testing.T) {
	for odd, want := range map[int]time.Duration{10: 0, 11: 250 * ms} {
		if _, load := measure(flowsOf(), 40, odd, Report{Lateness: 250 * ms}, 10); load.SharedLateness != want || load.Received.Lateness != want {
			t.Errorf("with %d: %+v", odd, load)
		}
	}
}

func TestOurLinkIsLateOnlyWhenHalfOfTheLanesArriveLate(t *testing.T) {
	for _, test := range []struct {
		lanes, late int
		want        time.Duration
	}{{1, 1, 0}, {39, 10, 0}, {39, 19, Jitter}, {39, 20, time.Second}} {
		m := flowsOf()
		for lane := range test.lanes {
			m.noteArrival(time.Second, chain.Validator(lane+1), map[bool]time.Duration{true: time.Second}[lane < test.late])
		}
		if own, load := measure(m, 40, 0, Report{}, 10); own.Lateness.Round(10*ms) != test.want || load.Received.Lateness != own.Lateness || load.SharedLateness != 0 {
			t.Errorf("%+v: got %+v", test, load)
		}
		if own, _ := m.measure(time.Second+sampleLife, 7, local{}, nil); own.Lateness != 0 {
			t.Errorf("%+v: after a silence it is still %v", test, own.Lateness)
		}
	}
}

func TestPaymentsCountAsDeliveredOnceMostValidatorsHaveThem(t *testing.T) {
	for behind, want := range map[int]float64{19: 25, 20: 0} {
		m := flowsOf()
		m.delivered.rate(time.Second-sampleLife, sampleLife)
		m.sent[9].undelivered = 10
		if _, load := measure(m, 40, behind, Report{}, 9); load.Sent.Rate != want {
			t.Errorf("with %d peers behind: %+v", behind, load.Sent)
		}
	}
}

func TestASubBlockThatHasLapsedIsNotWaitedFor(t *testing.T) {
	m := flowsOf()
	m.measure(0, 8, local{}, nil)
	if own, _ := measure(m, 40, 39, Report{}, 0); own.LaneDelay != 0 {
		t.Errorf("got %+v", own)
	}
}

func TestThroughputIsSteadyAlthoughSubBlocksComeInBursts(t *testing.T) {
	m := new(flows)
	m.fit(1, 1)
	for now := time.Duration(0); now < time.Second; now += 20 * ms {
		if now%chain.PartialInterval == 0 {
			m.pooled.total += 1000
		}
		if _, load := m.measure(now, 0, local{Speed: 1e6}, nil); now > ThroughputWindow && load.Throughput != 10_000 {
			t.Errorf("at %v it is %v", now, load.Throughput)
		}
	}
	if _, load := m.measure(time.Second, 0, local{Speed: 3000}, nil); load.Throughput != 3000 {
		t.Errorf("with a slow loop it is %v", load.Throughput)
	}
}

func TestAReportSurvivesItsEncoding(t *testing.T) {
	report := Report{Backlog: 3 * ms, Throughput: 25_000, Lateness: 7 * ms, LaneDelay: time.Second, LaneState: LaneState{700, 600, true}}
	if got, err := chain.Decode[Report](report.Append(nil)); err != nil || *got != report {
		t.Errorf("got %+v and %v", got, err)
	}
}

func TestValidatorsThatWereAwayDoNotMakeTheLinksSeemFull(t *testing.T) {
	for recovering, want := range map[bool]time.Duration{true: 0, false: 900 * ms} {
		_, load := measure(flowsOf(), 24, 12, Report{Lateness: 900 * ms, Recovering: recovering}, 0)
		if load.SharedLateness != want || load.Sent.Lateness != want {
			t.Errorf("recovering is %v: %+v", recovering, load)
		}
	}
}

func TestTheTimeOfAnOutageIsNoDelay(t *testing.T) {
	m := flowsOf()
	m.hear(1, Report{}, acknowledgement{Received: mark(1), Due: noon})
	m.hear(2, Report{}, acknowledgement{Received: mark(1), Due: noon, InTouchSince: noon - 30*ms})
	if m.peers[1].ourDelay != 800*ms || m.peers[2].ourDelay != 30*ms {
		t.Errorf("the lane is %v late at a peer that was always there, and %v at one that has just returned", m.peers[1].ourDelay, m.peers[2].ourDelay)
	}
}

func TestALaneIsCutOnlyIfWhatArrivesOfItIsOnTime(t *testing.T) {
	for lateness, want := range map[time.Duration]bool{2 * ms: true, 40 * ms: false} {
		m, live := flowsOf(), make([]chain.Validator, 39)
		for i := range live {
			live[i] = chain.Validator(i + 1)
			m.hear(live[i], Report{}, acknowledgement{Received: mark(uint64(5 + i%2*5)), Lateness: lateness, Due: noon})
		}
		if _, load := m.measure(time.Second, 7, local{Speed: 1e6}, live); load.Cut != want {
			t.Errorf("half of the peers lack the lane, and it arrives %v late: %+v", lateness, load)
		}
	}
}
