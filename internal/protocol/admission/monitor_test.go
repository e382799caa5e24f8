package admission

import (
	"testing"
	"time"

	"kestrel/chain"
)

var noon = time.Unix(1_800_000_000, 0)

// monitorOf returns validator 0's monitor in a network of 40. Its lane has sent a sub-block every 100 ms, ten in all, up to noon.
func monitorOf() *Monitor {
	m := NewMonitor(40, 21)
	for i := range uint64(10) {
		m.Sent(&chain.SubBlock{Mark: mark(i + 1), LastSlot: 7}, noon.Add(time.Duration(int(i)-9)*100*ms))
	}
	return m
}

func mark(number uint64) chain.Mark { return chain.Mark{Epoch: 3, Number: number} }

// measure has the first so many peers report one thing, and the rest of the live ones that all is well.
func measure(m *Monitor, live, odd int, report Report, received uint64) (Report, Load) {
	var peers []chain.Validator
	for v := range chain.Validator(live - 1) {
		if peers = append(peers, v+1); int(v) < odd {
			m.Hear(v+1, report, Acknowledgement{Received: mark(received), Due: noon})
		} else {
			m.Hear(v+1, Report{Throughput: 5000}, Acknowledgement{Received: mark(10), Due: noon})
		}
	}
	return m.Measure(time.Second, 7, Local{Speed: 1e6}, peers)
}

func TestTheChainWaitsForThreeQuartersOfTheLive(t *testing.T) {
	busy, returning := Report{Backlog: time.Second}, Report{Backlog: time.Second, Recovering: true}
	for name, test := range map[string]struct {
		live, odd int
		report    Report
		want      time.Duration
	}{
		"a quarter lags":                       {40, 10, busy, 0},
		"more than a quarter lags":             {40, 11, busy, time.Second},
		"nineteen are catching up":             {40, 19, returning, 0},
		"the majority needs one of those":      {40, 20, returning, time.Second},
		"a bare majority needs every member":   {21, 1, busy, time.Second},
		"without a majority, load is no cause": {20, 19, busy, 0},
	} {
		if _, load := measure(monitorOf(), test.live, test.odd, test.report, 10); load.Backlog != test.want {
			t.Errorf("%s: the delay is %v", name, load.Backlog)
		}
	}
}

func TestOurLaneIsAsLateAsItsOldestSubBlockThatIsNotAcknowledged(t *testing.T) {
	for odd, want := range map[int]time.Duration{10: 0, 11: 300 * ms} {
		own, load := measure(monitorOf(), 40, odd, Report{}, 6)
		if own.LaneDelay != want || load.Sent.Lateness != want || load.Received.Lateness != 0 {
			t.Errorf("with %d peers behind: %+v and %+v", odd, own, load)
		}
	}
}

func TestLinksAreSharedTroubleOnlyWhenOverAQuarterOfValidatorsSaySo(t *testing.T) {
	for odd, want := range map[int]time.Duration{10: 0, 11: 250 * ms} {
		if _, load := measure(monitorOf(), 40, odd, Report{Lateness: 250 * ms}, 10); load.SharedLateness != want || load.Received.Lateness != want {
			t.Errorf("with %d: %+v", odd, load)
		}
	}
}

func TestOurLinkIsLateOnlyWhenHalfOfTheLanesArriveLate(t *testing.T) {
	for _, test := range []struct {
		lanes, late int
		want        time.Duration
	}{{1, 1, 0}, {39, 10, 0}, {39, 19, jitter}, {39, 20, time.Second}} {
		m := monitorOf()
		for lane := range test.lanes {
			m.Arrived(time.Second, chain.Validator(lane+1), map[bool]time.Duration{true: time.Second}[lane < test.late])
		}
		if own, load := measure(m, 40, 0, Report{}, 10); own.Lateness.Round(10*ms) != test.want || load.Received.Lateness != own.Lateness || load.SharedLateness != 0 {
			t.Errorf("%+v: got %+v", test, load)
		}
		if own, _ := m.Measure(time.Second+sampleLife, 7, Local{}, nil); own.Lateness != 0 {
			t.Errorf("%+v: after a silence it is still %v", test, own.Lateness)
		}
	}
}

func TestPaymentsCountAsDeliveredOnceMostValidatorsHaveThem(t *testing.T) {
	for behind, want := range map[int]float64{19: 25, 20: 0} {
		m := monitorOf()
		m.delivered.rate(time.Second-sampleLife, sampleLife)
		m.sent[9].undelivered = 10
		if _, load := measure(m, 40, behind, Report{}, 9); load.Sent.Rate != want {
			t.Errorf("with %d peers behind: %+v", behind, load.Sent)
		}
	}
}

func TestASubBlockThatHasLapsedIsNotWaitedFor(t *testing.T) {
	m := monitorOf()
	m.Measure(0, 8, Local{}, nil)
	if own, _ := measure(m, 40, 39, Report{}, 0); own.LaneDelay != 0 {
		t.Errorf("got %+v", own)
	}
}

func TestThroughputIsSteadyAlthoughSubBlocksComeInBursts(t *testing.T) {
	m := NewMonitor(1, 1)
	for now := time.Duration(0); now < time.Second; now += 20 * ms {
		if now%chain.PartialInterval == 0 {
			m.Pooled(1000)
		}
		if _, load := m.Measure(now, 0, Local{Speed: 1e6}, nil); now > throughputWindow && load.Throughput != 10_000 {
			t.Errorf("at %v it is %v", now, load.Throughput)
		}
	}
	if _, load := m.Measure(time.Second, 0, Local{Speed: 3000}, nil); load.Throughput != 3000 {
		t.Errorf("with a slow loop it is %v", load.Throughput)
	}
}

func TestAReportSurvivesItsEncoding(t *testing.T) {
	report := Report{Backlog: 3 * ms, Throughput: 25_000, Lateness: 7 * ms, LaneDelay: time.Second, LaneState: LaneState{700, 600, true}}
	if got, err := chain.Decode[Report](report.Append(nil)); err != nil || *got != report {
		t.Errorf("got %+v and %v", got, err)
	}
}

func TestRepairsAddToLatenessOnlyWhereThereIsAQueue(t *testing.T) {
	for name, test := range map[string]struct {
		lateness    time.Duration
		repairs     int
		least, most time.Duration
	}{
		"a queue that drops nothing":  {40 * ms, 0, 40 * ms, 40 * ms},
		"loss without a queue":        {5 * ms, 10, 5 * ms, 5 * ms},
		"a short queue that drops 9%": {40 * ms, 10, BusyLink, FullLink},
		"requests without end":        {20 * ms, 10_000, 20 * ms, BusyLink},
	} {
		m := monitorOf()
		m.Measure(0, 7, Local{}, nil)
		for i := range 100 {
			m.Arrived(time.Duration(i+1)*time.Second/100, chain.Validator(1+i%5), test.lateness)
		}
		if own, _ := m.Measure(time.Second, 7, Local{Repairs: test.repairs}, nil); own.Lateness < test.least-ms || own.Lateness > test.most {
			t.Errorf("%s: the lateness is %v", name, own.Lateness)
		}
	}
}

func TestValidatorsThatWereAwayDoNotMakeTheLinksSeemFull(t *testing.T) {
	for recovering, want := range map[bool]time.Duration{true: 0, false: 900 * ms} {
		_, load := measure(monitorOf(), 24, 12, Report{Lateness: 900 * ms, Recovering: recovering}, 0)
		if load.SharedLateness != want || load.Sent.Lateness != want {
			t.Errorf("recovering is %v: %+v", recovering, load)
		}
	}
}

func TestTheTimeOfAnOutageIsNoDelay(t *testing.T) {
	m := monitorOf()
	m.Hear(1, Report{}, Acknowledgement{Received: mark(1), Due: noon})
	m.Hear(2, Report{}, Acknowledgement{Received: mark(1), Due: noon, InTouchSince: noon.Add(-30 * ms)})
	if m.DelayAt(1) != 800*ms || m.DelayAt(2) != 30*ms {
		t.Errorf("the lane is %v late at a peer that was always there, and %v at one that has just returned", m.DelayAt(1), m.DelayAt(2))
	}
}

func TestALaneIsCutOnlyIfWhatArrivesOfItIsOnTime(t *testing.T) {
	for lateness, want := range map[time.Duration]bool{2 * ms: true, 40 * ms: false} {
		m, live := monitorOf(), make([]chain.Validator, 39)
		for i := range live {
			live[i] = chain.Validator(i + 1)
			m.Hear(live[i], Report{}, Acknowledgement{Received: mark(uint64(5 + i%2*5)), Lateness: lateness, Due: noon})
		}
		if _, load := m.Measure(time.Second, 7, Local{Speed: 1e6}, live); load.Cut != want {
			t.Errorf("half of the peers lack the lane, and it arrives %v late: %+v", lateness, load)
		}
	}
}
