package admission

import (
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/protocol/health"
)

// A path is a lane whose link shows no delay until it is too late: all that it learns is what has been acknowledged.
type path struct {
	Limiter
	// perPayment is how long the link takes for one, and roundTrip how much later that is acknowledged.
	perPayment, roundTrip time.Duration
	// probed is the capacity that probes show, if any.
	probed float64
	// throughput is the whole chain's.
	throughput float64

	now, freeAt time.Duration
	// acks has the time at which each accepted payment is acknowledged.
	acks []time.Duration
	// longest is how long any has taken to pass the link.
	longest  time.Duration
	refusals map[api.Code]int
}

// run offers so many payments in each millisecond.
func (p *path) run(d time.Duration, offered int) {
	for end := p.now + d; p.now < end; p.now += ms {
		if p.now%observeInterval == 0 {
			acked, _ := slices.BinarySearch(p.acks, p.now)
			earlier, _ := slices.BinarySearch(p.acks, p.now-longestWindow)
			sent := health.Flow{Rate: float64(acked-earlier) / longestWindow.Seconds()}
			for _, resume := range p.Observe(p.now, health.Load{Sent: sent, InFlight: len(p.acks) - acked, Delivered: acked, RoundTrip: p.roundTrip, LinkCapacity: p.probed, Throughput: p.throughput}, true) {
				resume()
			}
		}
		for range offered {
			if refusal, hold := p.Decide(p.now, Request{LaneOpen: true}); hold {
				p.Hold(p.now, chain.Address{}, p.answer)
			} else {
				p.answer(refusal)
			}
		}
	}
}

func (p *path) answer(refusal *api.Error) {
	if refusal != nil {
		p.refusals[refusal.Code]++
		return
	}
	p.Settle(chain.Address{}, true)
	p.freeAt = max(p.freeAt, p.now) + p.perPayment
	p.acks, p.longest = append(p.acks, p.freeAt+p.roundTrip), max(p.longest, p.freeAt-p.now)
}

func idlePath(perSecond int, roundTrip time.Duration) *path {
	p := &path{perPayment: time.Second / time.Duration(perSecond), roundTrip: roundTrip, refusals: map[api.Code]int{}}
	p.run(time.Second, 0)
	return p
}

func TestABurstIsAcceptedOnlyAsFarAsItCanReachItsBlock(t *testing.T) {
	for _, perSecond := range []int{1000, 3000, 5000} {
		p := idlePath(perSecond, 20*ms)
		p.run(10*ms, 450)
		p.run(2*time.Second, 0)
		if p.longest > chain.SlotDuration+ms || len(p.acks) < perSecond/2 || len(p.acks)+p.refusals[api.CodeOverloaded] != 4500 {
			t.Errorf("at %d a second, it accepted %d, of which one took %v, and refused %v", perSecond, len(p.acks), p.longest, p.refusals)
		}
	}
}

func TestTheWindowOpensBeforeASuddenLoadWithinCapacityIsRefused(t *testing.T) {
	for perMillisecond, roundTrip := range map[int]time.Duration{25: 80 * ms, 6: 120 * ms, 1: 300 * ms} {
		p := idlePath(50_000, roundTrip)
		if p.run(3*time.Second, perMillisecond); len(p.acks) != 3000*perMillisecond {
			t.Errorf("of %d,000 a second with a round trip of %v, it refused %v and holds %d", perMillisecond, roundTrip, p.refusals, len(p.held))
		}
	}
}

func TestABurstOnAnIdleLaneIsAcceptedAtOnceIfProbesShowRoom(t *testing.T) {
	p := idlePath(50_000, 160*ms)
	p.probed = 50_000
	p.run(time.Minute, 0)
	p.run(10*ms, 300)
	if p.run(2*observeInterval, 0); len(p.acks) != 3000 {
		t.Errorf("it accepted %d, and refused %v", len(p.acks), p.refusals)
	}
}

// Probes between busy hosts show a fraction of a fast link's speed.
func TestALaneSoonTakesHalfOfABusyChainsTrafficThoughProbesShowLess(t *testing.T) {
	for _, c := range []struct {
		probed, offered float64
	}{{66_000, 125_000}, {30_000, 50_000}} {
		p := idlePath(400_000, 120*ms)
		p.probed, p.throughput = c.probed, 2*c.offered
		var longest time.Duration
		for range 2000 {
			if p.run(ms, int(c.offered/1000)); len(p.held) > 0 {
				longest = max(longest, p.now-p.held[0].since)
			}
		}
		if longest > observeInterval || len(p.refusals) > 0 {
			t.Errorf("%+v: it held a payment for %v, and refused %v", c, longest, p.refusals)
		}
	}
}

func TestWithoutProbesHalfOfThatBurstGetsIn(t *testing.T) {
	p := idlePath(50_000, 160*ms)
	p.run(10*ms, 300)
	if p.run(2*time.Second, 0); len(p.acks) < 1500 || len(p.acks)+p.refusals[api.CodeOverloaded] != 3000 {
		t.Errorf("it accepted %d, and refused %v", len(p.acks), p.refusals)
	}
}

func TestABurstBeyondWhatProbesShowIsAcceptedOnlyAsFarAsItCanReachItsBlock(t *testing.T) {
	for _, perSecond := range []int{2000, 10_000, 25_000} {
		p := idlePath(perSecond, 20*ms)
		p.probed = float64(perSecond)
		p.run(10*ms, 4000)
		if p.run(2*time.Second, 0); p.longest > chain.SlotDuration || len(p.acks) < perSecond/2 || len(p.acks)+p.refusals[api.CodeOverloaded] != 40_000 {
			t.Errorf("at %d a second, it accepted %d, of which one took %v, and refused %v", perSecond, len(p.acks), p.longest, p.refusals)
		}
	}
}

func TestProbesOpenNoWindowOnMachinesThatAreBehind(t *testing.T) {
	var w window
	if w.observe(&health.Load{LinkCapacity: 100_000}); w.room() != leastWindow+windowStep {
		t.Errorf("at rest it has room for %d", w.room())
	}
	if w.observe(&health.Load{LinkCapacity: 100_000, OwnBacklog: health.TargetDelay}); w.room() != leastWindow {
		t.Errorf("with a backlog it has room for %d", w.room())
	}
}

func TestTheLateTailOfABurstDoesNotLimitALinkWithRoom(t *testing.T) {
	var r resources
	load := health.Load{LinkCapacity: 30_000, Sent: health.Flow{Rate: 8000, Lateness: 160 * ms}}
	if s := r.findShare(observeInterval, &load, 12_000, false); s.limit < 30_000 {
		t.Errorf("the limit is %.0f", s.limit)
	}
}

func TestASmallerBurstWaitsForAWindowThatIsStillOpening(t *testing.T) {
	p := idlePath(50_000, 160*ms)
	p.run(10*ms, 150)
	if p.run(2*time.Second, 0); len(p.acks) != 1500 {
		t.Errorf("it accepted %d, and refused %v", len(p.acks), p.refusals)
	}
}

func TestABurstThatTheWindowCannotSoonTakeWaitsNoLonger(t *testing.T) {
	p := idlePath(50_000, 160*ms)
	p.run(10*ms, 3000)
	if p.run(LongestHold+2*observeInterval, 0); len(p.held) > 0 {
		t.Errorf("it holds %d", len(p.held))
	}
}

func TestKnownIssueTheFirstRefusalsOfAnOverloadWaitHalfASecond(t *testing.T) {
	p := idlePath(3000, 20*ms)
	p.run(10*ms, 3000)
	p.run(maxHold+2*observeInterval, 0)
	knownissue.Expect(t, "payments are still held", len(p.held) > 0)
}

// Whoever has forwarded a payment counts on this.
func TestNoBurstIsHeldBeyondTheLongestHold(t *testing.T) {
	for _, roundTrip := range []time.Duration{80 * ms, 160 * ms, 300 * ms} {
		for perMillisecond := 100; perMillisecond <= 1000; perMillisecond += 100 {
			p := idlePath(50_000, roundTrip)
			p.run(10*ms, perMillisecond)
			if p.run(LongestHold+observeInterval, 0); len(p.held) > 0 {
				t.Errorf("of %d with a round trip of %v, it holds %d", 10*perMillisecond, roundTrip, len(p.held))
			}
		}
	}
}

// The delay of a burst's first payments is known before their number is, so the first guess at the link's capacity is far too low.
func TestALimitRisesForPaymentsThatAreHeldThoughNoMoreArrive(t *testing.T) {
	var l Limiter
	l.Observe(time.Second, health.Load{Sent: health.Flow{Rate: 70, Lateness: 20 * ms}}, true)
	guess := l.share.limit
	for range 3000 {
		l.Hold(time.Second, chain.Address{}, nil)
	}
	for since := 260 * ms; since < LongestHold; since += observeInterval {
		l.Observe(time.Second+since, health.Load{Sent: health.Flow{Rate: 1000}}, true)
	}
	if l.share.limit < 1.5*guess {
		t.Errorf("the limit went from %.0f to %.0f", guess, l.share.limit)
	}
}

func TestABulkPayerLeavesPartOfTheWindowToShoppers(t *testing.T) {
	p := idlePath(1200, 20*ms)
	p.run(time.Second, 10)
	for range 100 {
		p.run(ms, 10)
		refusal, hold := p.Decide(p.now, Request{Payer: chain.Address{1}, LaneOpen: true})
		if refusal != nil || hold {
			t.Fatalf("at %v a shopper is refused: %v", p.now, refusal)
		}
		p.Settle(chain.Address{1}, false)
	}
}

func TestRefusalsOfOneLargeBurstDoNotSpreadToLaterOnesThatFit(t *testing.T) {
	p := idlePath(50_000, 150*ms)
	bursts := func(n int) {
		for range n {
			p.run(10*ms, 50)
			p.run(690*ms, 0)
		}
	}
	p.run(10*ms, 1000)
	if bursts(4); len(p.refusals) == 0 {
		t.Fatal("the large burst was not refused")
	}
	clear(p.refusals)
	if bursts(10); len(p.refusals) > 0 {
		t.Errorf("it still refuses %v", p.refusals)
	}
}

func TestAWindowThatStaysFullGoesOnRefusingAtOnce(t *testing.T) {
	p := idlePath(1200, 20*ms)
	p.run(time.Second, 10)
	for range 3000 {
		if p.run(ms, 10); len(p.held) > 0 {
			t.Fatalf("at %v it holds %d", p.now, len(p.held))
		}
	}
}

func TestAWindowThatACutHasFilledIsNoOverload(t *testing.T) {
	p := idlePath(50_000, 20*ms)
	p.run(2*time.Second, 1)
	p.freeAt = time.Hour
	if p.run(time.Second, 1); p.refusals[api.CodeOverloaded] > 0 || p.refusals[api.CodeCutOff] == 0 {
		t.Errorf("the refusals are %v", p.refusals)
	}
}

func TestALaneHoldsPaymentsWhileAnAcknowledgementIsOverdue(t *testing.T) {
	for name, test := range map[string]struct {
		load  health.Load
		holds bool
	}{
		"an acknowledgement waits for its heartbeat": {health.Load{Unconfirmed: health.HeartbeatInterval + 20*ms}, false},
		"an acknowledgement is overdue":              {health.Load{Unconfirmed: 190 * ms}, true},
		"it waits for the signature checks":          {health.Load{Unconfirmed: 190 * ms, Backlog: 100 * ms}, false},
	} {
		var l Limiter
		now, accepted := time.Minute, false
		observe := func(load health.Load) {
			now += observeInterval
			for _, resume := range l.Observe(now, load, true) {
				resume()
			}
		}
		observe(test.load)
		if refusal, hold := l.Decide(now, Request{LaneOpen: true}); refusal != nil || hold != test.holds {
			t.Errorf("%s: it answers %v, and holds: %v", name, refusal, hold)
		}
		// A false alarm costs only a wait.
		l.Hold(now, chain.Address{}, func(refusal *api.Error) { accepted = refusal == nil })
		for range 20 {
			observe(test.load)
		}
		if observe(health.Load{}); !accepted {
			t.Errorf("%s: a payment that waited for 400 ms was not accepted", name)
		}
	}
}

func TestFullLinksAreOfferedLessThanBusyMachines(t *testing.T) {
	var r resources
	load := health.Load{Demands: []float64{120, 120, 120, 120}, Received: health.Flow{Rate: 100, Lateness: 400 * ms}}
	if s := r.findShare(observeInterval, &load, 120, true); s.limit > 10 {
		t.Errorf("each of five lanes may admit %.0f a second", s.limit)
	}
}

func TestALongerRouteLeavesTheLinksTheirLeastOffer(t *testing.T) {
	var r resources
	load := health.Load{Demands: []float64{30, 30, 30, 30}, Received: health.Flow{Rate: 50, Lateness: 110 * ms}}
	limitAfter := func(d time.Duration) (limit float64) {
		for range d / observeInterval {
			limit = r.findShare(observeInterval, &load, 30, true).limit
		}
		return limit
	}
	if limit := limitAfter(2 * time.Second); limit < 30 {
		t.Errorf("on a longer route a lane may admit %.0f a second", limit)
	}
	load.Received.Lateness = 300 * ms
	limitAfter(observeInterval)
	load.Received.Lateness = 150 * ms
	if draining, later := limitAfter(memory/2), limitAfter(memory); draining > 10 || later < 30 {
		t.Errorf("while a full link drains a lane may admit %.0f a second, and later %.0f", draining, later)
	}
}

// A quietLane has no limit but what the load that it is shown implies.
type quietLane struct {
	Limiter
	now      time.Duration
	refusals int
}

// run observes a load for a while, and offers a payment after each observation.
func (q *quietLane) run(d time.Duration, load health.Load) {
	answer := func(refusal *api.Error) {
		if refusal != nil {
			q.refusals++
		} else {
			q.Settle(chain.Address{}, false)
		}
	}
	for range d / observeInterval {
		q.now += observeInterval
		for _, resume := range q.Observe(q.now, load, true) {
			resume()
		}
		if refusal, hold := q.Decide(q.now, Request{LaneOpen: true}); hold {
			q.Hold(q.now, chain.Address{}, answer)
		} else {
			answer(refusal)
		}
	}
}

func TestFalseAlarmsDoNotKeepALaneRefusing(t *testing.T) {
	var q quietLane
	q.run(time.Second, health.Load{})
	q.shortage.refuse(q.now, memory, memory)
	for range 20 {
		q.refusals = 0
		q.run(60*ms, health.Load{Unconfirmed: 200 * ms})
		q.run(40*ms, health.Load{})
	}
	if q.refusals > 0 {
		t.Error("two seconds after a burst it still refuses")
	}
}

func TestAWaitForAnOverdueAcknowledgementDoesNotShortenTheWaitForAShutLane(t *testing.T) {
	var q quietLane
	q.run(time.Second, health.Load{})
	q.run(200*ms, health.Load{Unconfirmed: 200 * ms})
	if q.run(200*ms, health.Load{Unconfirmed: 300 * ms}); q.refusals > 0 {
		t.Error("it refuses after it has been shut for 200 ms")
	}
	if q.run(60*ms, health.Load{Unconfirmed: 300 * ms}); q.refusals == 0 {
		t.Error("it still holds after it has been shut for 260 ms")
	}
}

func TestARoundTripThatHasGrownMakesNothingOverdue(t *testing.T) {
	var q quietLane
	if q.run(time.Second, health.Load{Unconfirmed: 250 * ms, RoundTripRise: 150 * ms}); q.refusals > 0 || len(q.held) > 0 {
		t.Errorf("it refused %d, and holds %d", q.refusals, len(q.held))
	}
}

func TestALaneHasNoBurstToSpendOnLinksThatHaveJustFilled(t *testing.T) {
	var l Limiter
	load := health.Load{Demands: slices.Repeat([]float64{125}, 39), Received: health.Flow{Rate: 3000, Lateness: 120 * ms}}
	now := time.Second
	for range 10 {
		now += observeInterval
		l.Observe(now, load, true)
	}
	admitted := 0
	for l.take(now, false) {
		admitted++
	}
	if admitted == 0 || admitted > busyBurst {
		t.Errorf("it admitted %d at once", admitted)
	}
}

func TestKnownIssueAValidatorThatTheLoadLeavesBehindSaysCutOff(t *testing.T) {
	var l Limiter
	l.Observe(time.Minute, health.Load{OwnBacklog: 2 * time.Second, Throughput: capacity}, false)
	refusal, _ := l.Decide(time.Minute, Request{})
	knownissue.Expect(t, "a send is refused as cut_off without a fault", refusal != nil && refusal.Code == api.CodeCutOff)
}
