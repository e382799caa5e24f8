package lane

import (
	"slices"
	"testing"
	"time"

	"kestrel/chain"
)

const (
	capacity = 10_000 // payments per second
	lanes    = 8
)

// A flow offers payments to one lane at a steady rate.
type flow struct {
	lane   int
	rate   float64
	bulk   bool // all from one payer
	forged bool

	owed              float64
	offered, accepted int
}

func (f *flow) share() float64 { return float64(f.accepted) / float64(f.offered) }

// A model is gates in front of a chain that works off one queue at its capacity.
// The gates hear of the backlog and the demands late, as they do from their peers' statuses.
type model struct {
	gates    [lanes]Gate
	queue    []int // each payment's lane
	demands  [100][lanes]float64
	backlogs [100]time.Duration // one for each millisecond of that delay
	now      time.Duration
	payers   uint16
	// optimism is how far the validators overrate their capacity, as they do when they share processors.
	optimism float64

	// The results of the last run.
	carried float64 // as a part of the capacity
	longest time.Duration
}

func (m *model) run(d time.Duration, flows ...*flow) {
	for _, f := range flows {
		f.offered, f.accepted = 0, 0
	}
	m.carried, m.longest = 0, 0
	for end := m.now + d; m.now < end; m.now += time.Millisecond {
		for _, f := range flows {
			for f.owed += f.rate / 1000; f.owed >= 1; f.owed-- {
				m.offer(f)
			}
		}
		done := min(len(m.queue), capacity/1000)
		m.queue, m.carried = m.queue[done:], m.carried+float64(done)/capacity/d.Seconds()

		heard := &m.backlogs[int(m.now/time.Millisecond)%len(m.backlogs)]
		demands := &m.demands[int(m.now/time.Millisecond)%len(m.demands)]
		for i := 0; i < lanes && m.now%(20*time.Millisecond) == 0; i++ {
			m.gates[i].Observe(m.now, Workload{capacity * (1 + m.optimism), *heard}, slices.Delete(slices.Clone(demands[:]), i, i+1))
		}
		for i := range demands {
			demands[i] = m.gates[i].Demand()
		}
		*heard = time.Duration(len(m.queue)) * time.Second / capacity
		m.longest = max(m.longest, *heard)
	}
}

func (m *model) offer(f *flow) {
	var payer chain.Address
	if !f.bulk {
		m.payers++
		payer = chain.Address{byte(m.payers >> 8), byte(m.payers), 1}
	}
	f.offered++
	wait, ok := m.gates[f.lane].Enter(m.now, payer)
	if !ok && wait <= 0 {
		panic("a refusal without a hint")
	}
	if ok {
		m.gates[f.lane].Settle(payer, !f.forged)
	}
	if ok && !f.forged {
		f.accepted++
		m.queue = append(m.queue, f.lane)
	}
}

// even returns a flow for each lane, which together offer a multiple of the capacity.
func even(load float64) (flows []*flow) {
	for lane := range lanes {
		flows = append(flows, &flow{lane: lane, rate: load * capacity / lanes})
	}
	return flows
}

func expectServed(t *testing.T, least float64, flows ...*flow) {
	t.Helper()
	for _, f := range flows {
		if f.share() < least {
			t.Errorf("lane %d accepted %d of %d", f.lane, f.accepted, f.offered)
		}
	}
}

// settle lets the gates find the capacity, and then checks that the chain is kept busy and its queue short.
func (m *model) settle(t *testing.T, flows ...*flow) {
	t.Helper()
	m.run(3*time.Second, flows...)
	m.run(10*time.Second, flows...)
	if m.carried < 0.85 || m.longest > chain.SlotDuration {
		t.Errorf("the chain carries %.2f of its capacity, with a backlog of up to %v", m.carried, m.longest)
	}
}

func TestNothingIsRefusedWithinCapacity(t *testing.T) {
	for _, flows := range [][]*flow{even(0.95), {{rate: 0.95 * capacity, bulk: true}}} {
		new(model).run(5*time.Second, flows...)
		expectServed(t, 1, flows...)
	}
}

func TestOverloadSettlesNearCapacityAndRefusalsEndWithIt(t *testing.T) {
	for _, c := range []struct{ load, optimism float64 }{{1.2, 0}, {4, 0}, {1.2, 0.5}, {4, 0.5}} {
		m, calm := &model{optimism: c.optimism}, even(0.7)
		m.settle(t, even(c.load)...)
		m.run(2*time.Second, calm...)
		m.run(5*time.Second, calm...)
		expectServed(t, 1, calm...)
	}
}

func TestAHotLaneDoesNotStarveQuietOnes(t *testing.T) {
	quiet := even(0.2)[1:]
	new(model).settle(t, append(quiet, &flow{rate: 4 * capacity})...)
	expectServed(t, 0.99, quiet...)
}

func TestABulkPayerDoesNotStarveShoppersInItsLane(t *testing.T) {
	shoppers := even(0.2)
	new(model).settle(t, append([]*flow{{rate: 4 * capacity, bulk: true}}, shoppers...)...)
	expectServed(t, 0.95, shoppers...)
}

func TestForgedPaymentsTakeNoRoom(t *testing.T) {
	flows := even(2)
	new(model).settle(t, append([]*flow{{rate: 4 * capacity, forged: true}}, flows...)...)
	expectServed(t, 0.9*flows[1].share(), flows[0])
}

func TestEvenWithoutABacklogTheGatesAdmitOnlyWhatPartialBlocksHaveRoomFor(t *testing.T) {
	var gate Gate
	gate.Observe(time.Second, Idle, []float64{1000, (ceiling - 1000) / 2, (ceiling - 1000) / 2})
	if gate.Limit() != 0 {
		t.Errorf("at the ceiling there is a limit of %v", gate.Limit())
	}
	gate.Observe(1500*time.Millisecond, Idle, []float64{ceiling / 2, ceiling / 2, 1000})
	if want := (ceiling - 1000) / 2; gate.Limit() != want {
		t.Errorf("just beyond the ceiling the limit is %v, want %v", gate.Limit(), want)
	}
	gate.Observe(2*time.Second, Idle, []float64{1000, ceiling, ceiling})
	if want := (ceiling - 1000) / 2; gate.Limit() != want {
		t.Errorf("beyond the ceiling the limit is %v, want %v", gate.Limit(), want)
	}
}

func TestWithoutABacklogTheHighestDemandNeitherStrainsTheChainNorFillsItAlone(t *testing.T) {
	var gate Gate
	gate.Observe(time.Second, Idle, []float64{1000, ceiling - 1000, ceiling - 1000})
	if gate.Strained(time.Second) {
		t.Error("the chain is strained, though all but the highest demand just fit")
	}
	gate.Observe(2*time.Second, Idle, []float64{ceiling / 4, ceiling / 4, 100 * ceiling})
	if gate.Limit() != 0 {
		t.Errorf("one lane's word sets a limit of %v, though the rest ask for only half the ceiling", gate.Limit())
	}
}

// A validator that wakes from a pause meets a backlog that its lane's traffic did not cause.
func TestABacklogThatLightTrafficDidNotCauseRefusesNothing(t *testing.T) {
	var gate Gate
	demands := slices.Repeat([]float64{200}, 6)
	for now := time.Millisecond; now < 6*time.Second; now += 5 * time.Millisecond {
		if now%(20*time.Millisecond) == time.Millisecond {
			gate.Observe(now, Workload{Backlog: max(time.Second-now, 0)}, demands)
		}
		payer := chain.Address{byte(now >> 28), byte(now >> 20)}
		if _, ok := gate.Enter(now, payer); !ok {
			t.Fatalf("refused at %v, with a limit of %.0f a second", now, gate.Limit())
		}
		gate.Settle(payer, true)
	}
}

// When bad links make the chain late, a wallet must hear "cut off" and move, not "overloaded" and wait.
func TestOnlyAHeavyLoadIsAStrain(t *testing.T) {
	for demand, want := range map[float64]bool{140: false, 4000: true} {
		var gate Gate
		now := time.Duration(0)
		for now < time.Second {
			now += 20 * time.Millisecond
			gate.Observe(now, Workload{capacity, chain.SlotDuration}, []float64{demand, demand, demand})
		}
		if got := gate.Strained(now); got != want {
			t.Errorf("with %v a second in each lane, strained is %v", demand, got)
		}
	}
}

// A chain that has stood still has carried nothing, but its capacity is what it was.
func TestRefusalsEndWithTheBacklogThatAFaultLeft(t *testing.T) {
	var gate Gate
	demands := []float64{capacity / 4, capacity / 4}
	gate.Observe(time.Second, Workload{capacity, 3 * time.Second}, demands)
	during := gate.Limit()
	gate.Observe(time.Second+20*time.Millisecond, Workload{Capacity: capacity}, demands)
	if during == 0 || gate.Limit() != 0 {
		t.Errorf("the limit is %v with the backlog, and %v just after it", during, gate.Limit())
	}
}

func TestAHiccupNearCapacityLeavesNoLimitBehind(t *testing.T) {
	var gate Gate
	demands := slices.Repeat([]float64{0.85 * capacity / lanes}, lanes)
	gate.Observe(time.Second, Workload{capacity, 200 * time.Millisecond}, demands)
	during := gate.Limit()
	gate.Observe(time.Second+20*time.Millisecond, Workload{capacity, easyBacklog}, demands)
	if during == 0 || gate.Limit() != 0 {
		t.Errorf("the limit is %v in the hiccup, and %v with a usual backlog", during, gate.Limit())
	}
}

func TestAFloodIsHeldToAShorterBacklogThanASlightExcess(t *testing.T) {
	slight, flood := new(model), new(model)
	for m, load := range map[*model]float64{slight: 1.6, flood: 6} {
		m.optimism = 0.5
		m.settle(t, even(load)...)
	}
	if flood.longest > slight.longest*3/4 {
		t.Errorf("the backlog reaches %v in a flood, and %v at a slight excess", flood.longest, slight.longest)
	}
}

func TestOneValidatorCannotStrainTheChainByItsWord(t *testing.T) {
	var gate Gate
	gate.Observe(time.Second, Workload{Capacity: capacity}, []float64{4500, 4500, 1e9})
	if gate.Limit() != 0 || gate.Strained(time.Second) {
		t.Errorf("the limit is %v", gate.Limit())
	}
}

func TestTwoHotLanesDoNotHideEachOther(t *testing.T) {
	m := new(model)
	m.settle(t, &flow{lane: 0, rate: 0.9 * capacity}, &flow{lane: 1, rate: 0.9 * capacity})
	if m.longest > 200*time.Millisecond {
		t.Errorf("the backlog reaches %v", m.longest)
	}
}

func TestALightLoadIsNotRefusedForTheBacklogOfARush(t *testing.T) {
	for backlog, limited := range map[time.Duration]bool{hardBacklog: false, chain.SlotDuration: true} {
		var gate Gate
		gate.Observe(time.Second, Workload{100_000, backlog}, slices.Repeat([]float64{625}, 39))
		if (gate.Limit() > 0) != limited {
			t.Errorf("with a backlog of %v the limit is %v", backlog, gate.Limit())
		}
	}
}

func TestAStrainEndsWithTheRushAlsoAtAValidatorThatHasFallenBehind(t *testing.T) {
	for after, want := range map[float64]bool{625: false, 3000: true} {
		var gate Gate
		gate.Observe(time.Second, Workload{Capacity: 100_000}, slices.Repeat([]float64{5000}, 39))
		gate.Observe(time.Second+smoothing, Idle, slices.Repeat([]float64{after}, 39))
		if got := gate.Strained(time.Second + smoothing); got != want {
			t.Errorf("with %v a second in each lane, strained is %v", after, got)
		}
	}
}
