package admission

import (
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

const (
	capacity = 10_000 // payments a second
	lanes    = 8
	ms       = time.Millisecond
)

// A flow offers payments to one lane at a steady rate.
type flow struct {
	lane   int
	rate   float64
	bulk   bool // all from one payer
	forged bool

	owed              float64
	offered, accepted int
	refusals          map[api.Code]int
}

func (f *flow) share() float64 { return float64(f.accepted) / float64(f.offered) }

// A queue is worked off at its capacity. A network link shows only the age of its oldest payment, and a processor how long all will take.
type queue struct {
	capacity, credit float64
	knowsLength      bool
	waiting          []queued
	done             counter
}

type queued struct {
	lane int
	at   time.Duration
}

// work returns the payments that are finished in one millisecond.
func (q *queue) work() []queued {
	q.credit = min(q.credit, 1) + q.capacity/1000
	done := q.waiting[:min(len(q.waiting), int(q.credit))]
	q.waiting, q.credit, q.done.total = q.waiting[len(done):], q.credit-float64(len(done)), q.done.total+len(done)
	return done
}

func (q *queue) delay(now time.Duration) time.Duration {
	if len(q.waiting) == 0 {
		return 0
	}
	if q.knowsLength {
		return time.Duration(float64(len(q.waiting)) / q.capacity * float64(time.Second))
	}
	return now - q.waiting[0].at
}

// A model is limiters in front of one shared queue. Lane 0 first passes a link of its own.
type model struct {
	limiters     [lanes]Limiter
	shared, link queue
	// news has an entry for each millisecond by which the limiters hear of the load late, as they do from their peers' statuses.
	news   []Load
	now    time.Duration
	payers uint16

	// The results of the last run.
	carried float64 // as a part of the shared capacity
	longest time.Duration
}

func newModel() *model {
	return &model{shared: queue{capacity: capacity}, link: queue{capacity: 1e9}, news: make([]Load, 120)}
}

func (m *model) run(d time.Duration, flows ...*flow) {
	for _, f := range flows {
		f.offered, f.accepted, f.refusals = 0, 0, map[api.Code]int{}
	}
	m.carried, m.longest = 0, 0
	for end := m.now + d; m.now < end; m.now += ms {
		for _, f := range flows {
			for f.owed += f.rate / 1000; f.owed >= 1; f.owed-- {
				m.offer(f)
			}
		}
		for range m.link.work() {
			m.shared.waiting = append(m.shared.waiting, queued{0, m.now})
		}
		m.carried += float64(len(m.shared.work())) / max(m.shared.capacity, 1) / d.Seconds()
		m.observe()
		m.longest = max(m.longest, m.shared.delay(m.now), m.link.delay(m.now))
	}
}

func (m *model) observe() {
	heard := &m.news[int(m.now/ms)%len(m.news)]
	for i := 0; i < lanes && m.now%(20*ms) == 0 && heard.Demands != nil; i++ {
		load := *heard
		if load.Demands = slices.Delete(slices.Clone(load.Demands), i, i+1); i != 0 {
			load.LaneDelay = 0
		}
		m.limiters[i].Observe(m.now, load, true)
	}
	*heard = Load{
		Delay: m.shared.delay(m.now), Throughput: m.shared.done.rate(m.now),
		LaneDelay: m.link.delay(m.now), LaneThroughput: m.link.done.rate(m.now),
	}
	for i := range m.limiters {
		heard.Demands = append(heard.Demands, m.limiters[i].Demand())
	}
}

func (m *model) offer(f *flow) {
	var payer chain.Address
	if !f.bulk {
		m.payers++
		payer = chain.Address{byte(m.payers >> 8), byte(m.payers), 1}
	}
	f.offered++
	if refusal := m.limiters[f.lane].Decide(m.now, Request{Payer: payer, LaneOpen: true}); refusal != nil {
		if f.refusals[refusal.Code]++; refusal.Code == api.CodeOverloaded && refusal.Data.RetryAfterMS <= 0 {
			panic("a refusal that does not say how long to wait")
		}
		return
	}
	if m.limiters[f.lane].Settle(payer, !f.forged); f.forged {
		return
	}
	f.accepted++
	if f.lane == 0 {
		m.link.waiting = append(m.link.waiting, queued{0, m.now})
	} else {
		m.shared.waiting = append(m.shared.waiting, queued{f.lane, m.now})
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

// settle lets the limiters find the capacity, and then checks that the chain is kept busy and its queue short.
func (m *model) settle(t *testing.T, flows ...*flow) {
	t.Helper()
	m.run(3*time.Second, flows...)
	m.run(10*time.Second, flows...)
	if m.carried < 0.95 || m.longest > 2*TargetDelay {
		t.Errorf("the chain carries %.2f of its capacity, with a delay of up to %v", m.carried, m.longest)
	}
}

func TestNothingIsRefusedWithinCapacity(t *testing.T) {
	for _, flows := range [][]*flow{even(0.99), {{rate: 0.99 * capacity, bulk: true}}} {
		newModel().run(5*time.Second, flows...)
		expectServed(t, 1, flows...)
	}
}

func TestOverloadSettlesAtCapacityAndRefusalsEndWithIt(t *testing.T) {
	for _, test := range []struct {
		load        float64
		newsMS      int
		knowsLength bool
	}{{1.2, 120, false}, {2, 120, false}, {4, 60, false}, {4, 200, false}, {4, 60, true}, {10, 120, true}} {
		m, flood, calm := newModel(), even(test.load), even(0.7)
		m.news, m.shared.knowsLength = make([]Load, test.newsMS), test.knowsLength
		m.settle(t, flood...)
		if flood[1].refusals[api.CodeCutOff] > 0 {
			t.Errorf("an overload was called a cut: %v", flood[1].refusals)
		}
		m.run(500*ms, calm...)
		m.run(5*time.Second, calm...)
		expectServed(t, 1, calm...)
	}
}

func TestTheLimitFollowsACapacityThatShrinksAndReturns(t *testing.T) {
	m, flows := newModel(), even(0.9)
	m.run(3*time.Second, flows...)
	m.shared.capacity = capacity / 4
	m.settle(t, flows...)
	m.shared.capacity = capacity
	m.run(1500*ms, flows...)
	m.run(5*time.Second, flows...)
	expectServed(t, 1, flows...)
}

func TestAHiccupRefusesNothing(t *testing.T) {
	m, flows := newModel(), even(0.5)
	m.run(3*time.Second, flows...)
	m.shared.capacity = 0
	m.run(200*ms, flows...)
	m.shared.capacity = capacity
	m.run(3*time.Second, flows...)
	expectServed(t, 1, flows...)
}

func TestALaneBehindAThinLinkSendsItsExcessElsewhereAndSlowsNoOther(t *testing.T) {
	m, flows := newModel(), even(0.8)
	m.link.capacity = flows[0].rate / 3
	m.run(3*time.Second, flows...)
	m.run(10*time.Second, flows...)
	expectServed(t, 1, flows[1:]...)
	expectServed(t, 0.3, flows[0])
	if flows[0].refusals[api.CodeOverloaded] > 0 || m.longest > 2*TargetDelay {
		t.Errorf("the refusals are %v, and the delay up to %v", flows[0].refusals, m.longest)
	}
}

func TestAHotLaneDoesNotStarveQuietOnes(t *testing.T) {
	quiet := even(0.2)[1:]
	newModel().settle(t, append(quiet, &flow{rate: 4 * capacity})...)
	expectServed(t, 0.99, quiet...)
}

func TestTwoHotLanesShareEqually(t *testing.T) {
	hot, hotter := &flow{lane: 1, rate: 0.9 * capacity}, &flow{lane: 2, rate: 3 * capacity}
	newModel().settle(t, hot, hotter)
	if ratio := float64(hot.accepted) / float64(hotter.accepted); ratio < 0.95 || ratio > 1.05 {
		t.Errorf("they got %d and %d", hot.accepted, hotter.accepted)
	}
}

func TestABulkPayerDoesNotStarveShoppersInItsLane(t *testing.T) {
	shoppers := even(0.2)
	newModel().settle(t, append([]*flow{{rate: 4 * capacity, bulk: true}}, shoppers...)...)
	expectServed(t, 0.95, shoppers...)
}

func TestForgedPaymentsTakeNoRoom(t *testing.T) {
	flows := even(2)
	newModel().settle(t, append([]*flow{{rate: 4 * capacity, forged: true}}, flows...)...)
	expectServed(t, 0.9*flows[1].share(), flows[0])
}

// A validator that wakes from a pause meets a delay that light traffic did not cause.
func TestLightTrafficIsNotRefusedWhateverTheDelay(t *testing.T) {
	m, flows := newModel(), even(0.9*leastOffer/capacity)
	m.shared.capacity = 0
	m.run(2*time.Second, flows...)
	expectServed(t, 1, flows...)
}

func TestOneValidatorCannotLimitAnotherByClaimingADemand(t *testing.T) {
	var l Limiter
	if l.Observe(time.Second, Load{Throughput: capacity, Demands: []float64{4500, 4500, maxReported}}, true); l.Limit() != 0 {
		t.Errorf("the limit is %v", l.Limit())
	}
}

func TestWhichRefusalAClosedLaneGives(t *testing.T) {
	overload := Load{Delay: time.Second, Throughput: capacity, Demands: []float64{4 * capacity}}
	for name, test := range map[string]struct {
		load      Load
		closedFor time.Duration
		request   Request
		want      api.Code
	}{
		"the chain has room":               {Load{}, 100 * ms, Request{}, api.CodeCutOff},
		"a delay without much demand":      {Load{Delay: time.Second, Demands: []float64{100}}, 100 * ms, Request{}, api.CodeCutOff},
		"overload has closed it just now":  {overload, 100 * ms, Request{}, api.CodeOverloaded},
		"it stays closed, under overload":  {overload, 2 * time.Second, Request{}, api.CodeCutOff},
		"it is stopping, under overload":   {overload, 0, Request{LaneOpen: true, Stopping: true}, api.CodeCutOff},
		"it is open, but its checks queue": {Load{}, 0, Request{LaneOpen: true, CheckWait: time.Second}, api.CodeOverloaded},
	} {
		var l Limiter
		l.Observe(time.Minute, test.load, true)
		l.Observe(time.Minute+test.closedFor, test.load, false)
		if refusal := l.Decide(time.Minute+test.closedFor, test.request); refusal == nil || refusal.Code != test.want || refusal.Data.Scope != api.ScopeSend {
			t.Errorf("%s: got %+v", name, refusal)
		}
	}
}

// A validator that wakes to seconds of requests must not tell the others of a flood.
func TestWhatIsSentToAClosedLaneIsNoDemand(t *testing.T) {
	var l Limiter
	for range 50_000 {
		_ = l.Decide(time.Second, Request{})
	}
	if l.Observe(time.Second, Load{}, false); l.Demand() != 0 {
		t.Errorf("its demand is %v", l.Demand())
	}
}
