package admission

import (
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/health"
)

const (
	capacity = 10_000 // payments a second
	lanes    = 8
	ms       = time.Millisecond
	// maxReported is the highest rate that a health.Report can carry.
	maxReported = 1 << 24
)

// A flow offers payments to one lane at a steady rate.
type flow struct {
	lane   int
	rate   float64
	bulk   bool // all from one payer
	forged bool
	age    time.Duration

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

// longestWindow is the time over which a validator averages what its own lane has delivered.
const longestWindow = 2 * health.ThroughputWindow

// A counter gives the rate at which its total has risen lately. It must be asked every millisecond.
type counter struct {
	total int
	past  []int
}

func (c *counter) rate(window time.Duration) float64 {
	c.past = append(c.past, c.total)
	return float64(c.total-c.past[max(len(c.past)-1-int(window/ms), 0)]) / window.Seconds()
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
	news   []health.Load
	now    time.Duration
	payers uint16
	// accepted and delivered count each lane's payments as they enter, and as they leave the shared queue.
	accepted  [lanes]int
	delivered [lanes]counter
	// closed says that the chain has halted, so that no lane is open.
	closed bool
	// isNetwork says that the shared queue stands for the links. Those delay a beat's burst in proportion to their use, even without a queue.
	isNetwork bool

	// The results of the last run.
	carried float64 // as a part of the shared capacity
	longest time.Duration
}

func newModel() *model {
	return &model{shared: queue{capacity: capacity}, link: queue{capacity: 1e9}, news: make([]health.Load, 120)}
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
		for _, done := range m.shared.work() {
			m.delivered[done.lane].total++
			m.carried += 1 / max(m.shared.capacity, 1) / d.Seconds()
		}
		m.observe()
		m.longest = max(m.longest, m.shared.delay(m.now), m.link.delay(m.now))
	}
}

func (m *model) observe() {
	heard := &m.news[int(m.now/ms)%len(m.news)]
	for i := range lanes {
		delivered := &m.delivered[i]
		if delivered.past = append(delivered.past, delivered.total); m.now%(20*ms) != 0 || heard.Demands == nil {
			continue
		}
		load, acked := *heard, delivered.past[:len(delivered.past)-len(m.news)]
		load.InFlight, load.RoundTrip = m.accepted[i]-acked[len(acked)-1], time.Duration(len(m.news))*ms
		load.Delivered = acked[len(acked)-1]
		if load.Demands = slices.Delete(slices.Clone(load.Demands), i, i+1); i != 0 {
			load.Sent = health.Flow{}
		}
		load.Sent.Rate = float64(acked[len(acked)-1]-acked[max(len(acked)-1-int(longestWindow/ms), 0)]) / longestWindow.Seconds()
		if m.isNetwork {
			load.Sent = health.Flow{Rate: load.Received.Rate / lanes, Lateness: load.Received.Lateness}
		}
		for _, resume := range m.limiters[i].Observe(m.now, load, !m.closed) {
			resume()
		}
	}
	*heard = health.Load{Backlog: m.shared.delay(m.now), Throughput: m.shared.done.rate(health.ThroughputWindow), Sent: health.Flow{Lateness: m.link.delay(m.now)}}
	if m.isNetwork {
		heard.SharedLateness = heard.Backlog + time.Duration(float64(chain.PartialInterval)*heard.Throughput/m.shared.capacity)
		heard.Backlog, heard.Received = 0, health.Flow{Rate: heard.Throughput, Lateness: heard.SharedLateness}
	}
	for i := range m.limiters {
		heard.Demands = append(heard.Demands, m.limiters[i].State().Demand)
	}
}

func (m *model) offer(f *flow) {
	var payer chain.Address
	if !f.bulk {
		m.payers++
		payer = chain.Address{byte(m.payers >> 8), byte(m.payers), 1}
	}
	f.offered++
	if refusal, hold := m.limiters[f.lane].Decide(m.now, Request{Payer: payer, LaneOpen: !m.closed, Age: f.age}); hold {
		m.limiters[f.lane].Hold(m.now, payer, func(refusal *api.Error) { m.answer(f, payer, refusal) })
	} else {
		m.answer(f, payer, refusal)
	}
}

func (m *model) answer(f *flow, payer chain.Address, refusal *api.Error) {
	if refusal != nil {
		if f.refusals[refusal.Code]++; refusal.Code == api.CodeOverloaded && refusal.Data.RetryAfterMS <= 0 {
			panic("a refusal that does not say how long to wait")
		}
		return
	}
	if m.limiters[f.lane].Settle(payer, !f.forged); f.forged {
		return
	}
	f.accepted++
	m.accepted[f.lane]++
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
	if m.carried < 0.95 || m.longest > 2*health.TargetDelay {
		t.Errorf("the chain carries %.2f of its capacity, with a delay of up to %v", m.carried, m.longest)
	}
}

func TestNothingIsRefusedWithinCapacity(t *testing.T) {
	for _, flows := range [][]*flow{even(0.99), {{rate: 0.99 * capacity, bulk: true}}} {
		m := newModel()
		if m.run(5*time.Second, flows...); len(flows) == 1 {
			m.run(100 * ms) // for those that are still held, since the window of so hot a lane had to open first
		}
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
		m.news, m.shared.knowsLength = make([]health.Load, test.newsMS), test.knowsLength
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
	if flows[0].refusals[api.CodeOverloaded] > 0 || m.longest > 2*health.TargetDelay {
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
	if l.Observe(time.Second, health.Load{Throughput: capacity, Demands: []float64{4500, 4500, maxReported}}, true); l.Limit() != 0 {
		t.Errorf("the limit is %v", l.Limit())
	}
}

func TestWhichRefusalAClosedLaneGives(t *testing.T) {
	overload := health.Load{Backlog: time.Second, Throughput: capacity, Demands: []float64{4 * capacity}}
	for name, test := range map[string]struct {
		load      health.Load
		closedFor time.Duration
		request   Request
		want      api.Code
	}{
		"the chain has room":                {health.Load{}, 100 * ms, Request{}, api.CodeCutOff},
		"a delay without much demand":       {health.Load{Backlog: time.Second, Demands: []float64{100}}, 100 * ms, Request{}, api.CodeCutOff},
		"overload has closed it just now":   {overload, 100 * ms, Request{}, api.CodeOverloaded},
		"it stays closed, under overload":   {overload, 2 * time.Second, Request{}, api.CodeCutOff},
		"it stays closed, as others refuse": {health.Load{OthersFull: true}, 2 * time.Second, Request{}, api.CodeOverloaded},
		"it is stopping, under overload":    {overload, 0, Request{LaneOpen: true, Stopping: true}, api.CodeCutOff},
		"it is open, but its checks queue":  {health.Load{}, 0, Request{LaneOpen: true, CheckWait: time.Second}, api.CodeOverloaded},
	} {
		var l Limiter
		l.Observe(time.Minute, test.load, true)
		l.Observe(time.Minute+test.closedFor, test.load, false)
		refusal, hold := l.Decide(time.Minute+test.closedFor, test.request)
		if hold && !test.request.LaneOpen { // only while it waits for news
			refusal, _ = l.Decide(time.Minute+test.closedFor+LongestHold, test.request)
		}
		if refusal == nil || refusal.Code != test.want || refusal.Data.Scope != api.ScopeSend {
			t.Errorf("%s: got %+v", name, refusal)
		}
	}
}

func TestALaneThatClosesForAMomentHoldsPaymentsAndRefusesNone(t *testing.T) {
	var l Limiter
	request, resumed := Request{}, 0
	// Without steady observations it would have stalled, and would wait for longer.
	stayOpen := func(from, until time.Duration) {
		for now := from; now < until; now += 20 * ms {
			l.Observe(now, health.Load{}, true)
		}
	}
	stayOpen(time.Second, 1400*ms)
	for _, now := range []time.Duration{1400 * ms, 1500 * ms} {
		if refusal, hold := l.Decide(now, request); refusal != nil || !hold {
			t.Fatalf("at %v: %v", now, refusal)
		}
		l.Hold(now, chain.Address{}, func(refusal *api.Error) {
			if resumed++; refusal != nil {
				t.Error(refusal)
			}
		})
		if resumes := l.Observe(now, health.Load{}, false); resumes != nil {
			t.Fatalf("at %v it lets payments into a closed lane", now)
		}
	}
	for _, resume := range l.Observe(1520*ms, health.Load{}, true) {
		resume()
	}
	stayOpen(1540*ms, 2*time.Second)
	l.Observe(2*time.Second, health.Load{}, false)
	if _, hold := l.Decide(2*time.Second+LongestHold-ms, request); !hold {
		t.Error("it refuses before it has been closed for a slot")
	}
	if refusal, _ := l.Decide(2*time.Second+LongestHold, request); resumed != 2 || refusal == nil || refusal.Code != api.CodeCutOff {
		t.Errorf("%d went on, and a lane that stays closed answers %v", resumed, refusal)
	}
}

// Its peers seem silent, and its last sub-blocks unacknowledged, until all have been heard again. After a longer absence it must catch up first.
func TestALaneThatGotNoProcessorForAMomentWaitsLongerBeforeItSaysCutOff(t *testing.T) {
	for stall, wantRefusal := range map[time.Duration]bool{350 * ms: false, 900 * ms: false, 5 * time.Second: true} {
		var l Limiter
		l.Observe(time.Minute, health.Load{}, true)
		refused, wokeAt := false, time.Minute+stall
		l.Hold(time.Minute, chain.Address{}, func(refusal *api.Error) { refused = refusal != nil || !l.contact.open }) // a closed lane would refuse it
		for since := time.Duration(0); since <= 400*ms; since += 20 * ms {
			for _, resume := range l.Observe(wokeAt+since, health.Load{Unconfirmed: 600*ms - since}, since >= 200*ms) {
				resume()
			}
		}
		if refused != wantRefusal || len(l.held) > 0 {
			t.Errorf("after a stall of %v it has refused: %v, and holds %d", stall, refused, len(l.held))
		}
	}
}

func TestStallsThatGoOnDoNotHoldAPaymentForEver(t *testing.T) {
	var l Limiter
	l.Observe(time.Minute, health.Load{}, true)
	l.Hold(time.Minute, chain.Address{}, func(*api.Error) {})
	for since := 200 * ms; since <= 800*ms; since += 200 * ms {
		l.Observe(time.Minute+since, health.Load{}, false)
	}
	if len(l.held) > 0 {
		t.Error("it is still held")
	}
}

// A validator that wakes to seconds of requests must not tell the others of a flood.
func TestWhatIsSentToAClosedLaneIsNoDemand(t *testing.T) {
	var l Limiter
	for range 50_000 {
		_, _ = l.Decide(time.Second, Request{})
	}
	if l.Observe(time.Second, health.Load{}, false); l.State().Demand != 0 {
		t.Errorf("its demand is %v", l.State().Demand)
	}
}

// Closed lanes report no demand, so each could take the whole room for its own, just as the waiting wallets come back.
func TestTheLimitOutlastsAHaltAndRefusesTheRushAfterIt(t *testing.T) {
	for _, halt := range []time.Duration{500 * ms, 5 * time.Second} {
		m, flood, rush := newModel(), even(2), even(10)
		m.settle(t, flood...)
		before := m.limiters[1].Limit()
		m.closed = true
		m.run(halt, flood...)
		if limit := m.limiters[1].Limit(); limit == 0 || limit > before {
			t.Errorf("in a halt of %v the limit went from %.0f to %.0f", halt, before, limit)
		}
		m.closed = false
		m.run(time.Second, rush...)
		if fair := capacity / lanes; rush[1].accepted < fair/2 || rush[1].accepted > 2*fair || m.longest > chain.SlotDuration {
			t.Errorf("after a halt of %v a lane accepted %d in a second, with a delay of up to %v", halt, rush[1].accepted, m.longest)
		}
	}
}

// Here no limit is in force when the rush begins. A payment can wait for two slots at the very most.
func TestARushAfterAHaltInCalmTimesIsRefusedInTime(t *testing.T) {
	m, calm, rush := newModel(), even(0.5), even(3)
	m.run(3*time.Second, calm...)
	m.closed = true
	m.run(3*time.Second, calm...)
	m.closed = false
	m.run(5*time.Second, rush...)
	if refusals := rush[1].refusals; m.longest >= 2*chain.SlotDuration || refusals[api.CodeOverloaded] == 0 || refusals[api.CodeCutOff] > 0 {
		t.Errorf("the refusals are %v, and the delay up to %v", refusals, m.longest)
	}
}

func TestAHaltLeavesNoLimitBehind(t *testing.T) {
	m, calm := newModel(), even(0.7)
	m.settle(t, even(2)...)
	m.closed = true
	m.run(time.Second)
	m.closed = false
	m.run(time.Second, calm...)
	if limit := m.limiters[1].Limit(); limit != 0 {
		t.Errorf("the limit is still %.0f", limit)
	}
}

// onShrunkLinks returns a model whose network has just shrunk to a third of what the flows offer.
func onShrunkLinks() (*model, []*flow) {
	m, flows := newModel(), even(0.9)
	m.isNetwork, m.shared.capacity = true, 2*capacity
	m.run(3*time.Second, flows...)
	m.shared.capacity = 0.3 * capacity
	return m, flows
}

func TestTheLimitBacksOffFromAFullLink(t *testing.T) {
	m, flows := onShrunkLinks()
	if m.limiters[1].LinksShort() {
		t.Error("a short queue was taken for a full link")
	}
	m.run(3*time.Second, flows...)
	m.run(2*time.Second, flows...)
	if !m.limiters[1].LinksShort() || m.carried < 0.2 || m.carried > 0.8 || m.longest >= 50*ms {
		t.Errorf("the links carry %.2f of their capacity, with a delay of up to %v", m.carried, m.longest)
	}
}

func TestTheLimitStaysClearOfALinkThatShowsAShortQueue(t *testing.T) {
	m, flows := onShrunkLinks()
	m.run(5*time.Second, flows...)
	m.run(3*time.Minute, flows...)
	if !m.limiters[1].LinksShort() || m.carried < 0.5 || m.carried > 0.8 || m.longest >= 50*ms {
		t.Errorf("the links carry %.2f of their capacity, with a delay of up to %v", m.carried, m.longest)
	}
}

func TestTheLimitIsLiftedSoonAfterTheLinksQueueHasGone(t *testing.T) {
	m, flows := onShrunkLinks()
	m.run(20*time.Second, flows...)
	m.shared.capacity = 100 * capacity
	m.run(2*time.Second, flows...)
	m.run(5*time.Second, flows...)
	expectServed(t, 1, flows...)
	if l := &m.limiters[1]; l.Limit() != 0 || l.LinksShort() {
		t.Errorf("the limit is %.0f, and due to the links: %v", l.Limit(), l.LinksShort())
	}
}

func TestAFalseAlarmHoldsPaymentsAndRefusesNone(t *testing.T) {
	t.Run("on all links", func(t *testing.T) { testFalseAlarm(t, time.Second) })
	t.Run("on our link alone", func(t *testing.T) { testFalseAlarm(t, 0) })
}

// The others are told that the lane is full only if they are late too.
func testFalseAlarm(t *testing.T, shared time.Duration) {
	var l Limiter
	alarm, admitted := health.Load{Received: health.Flow{Rate: 1000, Lateness: time.Second}, SharedLateness: shared}, 0
	for now := ms; now < maxHold+100*ms; now += ms {
		if now > maxHold-50*ms {
			alarm = health.Load{}
		}
		for _, resume := range l.Observe(now, alarm, true) {
			resume()
		}
		count := func(refusal *api.Error) {
			if admitted++; refusal != nil {
				t.Fatalf("at %v: %v", now, refusal)
			}
			l.Settle(chain.Address{}, true)
		}
		if refusal, hold := l.Decide(now, Request{LaneOpen: true}); hold {
			l.Hold(now, chain.Address{}, count)
		} else {
			count(refusal)
		}
		if now == maxHold-50*ms && (admitted > 150 || l.State().Full != (shared > 0)) {
			t.Errorf("during the alarm %d of 200 were admitted", admitted)
		}
	}
	if admitted != 349 {
		t.Errorf("%d were admitted", admitted)
	}
}

func TestOnceAPaymentHasWaitedTooLongTheRestAreRefusedAtOnce(t *testing.T) {
	m, flows := onShrunkLinks()
	m.run(time.Second, flows...)
	for range 2000 {
		if m.run(ms, flows...); len(m.limiters[1].held) > 0 {
			t.Fatalf("at %v it holds %d", m.now, len(m.limiters[1].held))
		}
	}
}

// The lateness at a light load predicts the capacity, so not even the first burst of a sudden rush floods the links.
func TestASuddenRushDoesNotFloodTheLinks(t *testing.T) {
	m, calm, rush := newModel(), even(0.4), even(10)
	m.isNetwork = true
	m.run(3*time.Second, calm...)
	if m.run(3*time.Second, rush...); m.longest > health.TargetDelay || m.carried < 0.5 {
		t.Errorf("the links carry %.2f of their capacity, with a delay of up to %v", m.carried, m.longest)
	}
}

// "Overloaded" would make its wallets wait for half a second, and then try the same lane again.
func TestALaneWhoseTroubleIsItsOwnSendsWalletsElsewhere(t *testing.T) {
	demands := slices.Repeat([]float64{100}, 39)
	for name, test := range map[string]struct {
		load health.Load
		want api.Code
	}{
		"nobody hears it":                     {health.Load{Sent: health.Flow{Rate: 0, Lateness: 500 * ms}}, api.CodeCutOff},
		"nobody hears a third of the lanes":   {health.Load{Sent: health.Flow{Rate: 0, Lateness: 500 * ms}, OthersFull: true}, api.CodeCutOff},
		"it has been away":                    {health.Load{Sent: health.Flow{Rate: 500, Lateness: 200 * ms}, Recovering: true}, api.CodeCutOff},
		"it carries more than any other lane": {health.Load{Sent: health.Flow{Rate: 500, Lateness: 200 * ms}}, api.CodeOverloaded},
		"all links are full":                  {health.Load{Sent: health.Flow{Rate: 0, Lateness: 500 * ms}, SharedLateness: 500 * ms}, api.CodeOverloaded},
	} {
		var l Limiter
		var last *api.Error
		test.load.Demands = demands
		for now := ms; now < time.Second; now += ms {
			if refusal, hold := l.Decide(now, Request{LaneOpen: true}); hold {
				l.Hold(now, chain.Address{}, func(*api.Error) {})
			} else if refusal != nil {
				last = refusal
			}
			l.Observe(now, test.load, true)
		}
		if last == nil || last.Code != test.want || l.State().Full != (test.want == api.CodeOverloaded) {
			t.Errorf("%s: it answers %v, and tells the others %+v", name, last, l.State())
		}
	}
}

func TestAHotLaneIsLimitedBeforeItsLinkIsFull(t *testing.T) {
	load := health.Load{Sent: health.Flow{Rate: 1500, Lateness: 130 * ms}, Demands: []float64{100, 100}}
	var r resources
	if s := r.findShare(20*ms, &load, 1600, false); s.limit >= 1600 {
		t.Errorf("the limit is %v", s.limit)
	}
}

func TestALaneWhoseSubBlocksAreNotAcknowledgedAdmitsNothingWhateverItsLimit(t *testing.T) {
	var l Limiter
	for step, unconfirmed := range []time.Duration{0, longestUnconfirmed + ms, 0} {
		now := time.Duration(1+step) * 20 * ms
		l.Observe(now, health.Load{Unconfirmed: unconfirmed}, true)
		if refusal, hold := l.Decide(now, Request{LaneOpen: true}); refusal != nil || hold != (unconfirmed > 0) {
			t.Errorf("after %v without an acknowledgement, it answers %v and holds: %v", unconfirmed, refusal, hold)
		}
	}
}

func TestAShopperDoesNotWaitBehindTheStartOfAFlood(t *testing.T) {
	var l Limiter
	l.Observe(time.Second, health.Load{}, true)
	flood := Request{Payer: chain.Address{1}, LaneOpen: true}
	for range 20 * leastWindow {
		if _, hold := l.Decide(time.Second, flood); hold {
			l.Hold(time.Second, flood.Payer, func(*api.Error) {})
		} else {
			l.Settle(flood.Payer, true)
		}
	}
	entered := false
	l.Hold(time.Second, chain.Address{2}, func(refusal *api.Error) { entered = refusal == nil })
	for _, resume := range l.Observe(time.Second+observeInterval, health.Load{Delivered: leastWindow}, true) {
		resume()
	}
	if !entered {
		t.Errorf("the shopper is still among %d held payments", len(l.held))
	}
}

func TestShoppersKeepRoomWhenALargeWindowShrinksALittle(t *testing.T) {
	w := window{proven: 10_000}
	for w.fits(true) {
		w.placed++
	}
	if w.proven -= 500; !w.fits(false) {
		t.Error("a bulk payer has left the shoppers no room")
	}
}
