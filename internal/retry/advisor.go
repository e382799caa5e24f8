// Package retry decides when a client sends a payment again, and which node it turns to.
// The Go client and the load generator's shipped clients both run it, so a benchmark measures what users get.
//
// An [Advisor] holds what one client has learned. A [Course] applies that to one operation, and a [Lookout] to
// one subscription. A [Watchdog] guards the quiet waits at one node.
// A [Poll] keeps what each node has said. A [Backlog] watches one connection. Nodes are indexes into the client's list, the nearest first.
// The package sends nothing and reads no clock: each "now" is the time since any fixed moment. README.md explains the rules.
package retry

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
)

// DefaultPatience is how long a node may keep silent before a client gives up its connection.
const DefaultPatience = 1500 * time.Millisecond

// A Stage is something that a payer waits for.
type Stage uint8

// The stages. The waits for an Acceptance and for a Receipt both count from the send.
const (
	Connection Stage = iota
	Acceptance
	Receipt
)

const (
	// dialRoundTrips is how many times as long as an acceptance a new connection may take.
	dialRoundTrips = 4

	// The budget for hedges grows by hedgeShare with each receipt, and by one each idleRefill. Each half of it holds as
	// many as the client gets receipts in a second, which covers all that are in flight when a node fails, or else leastBurst.
	hedgeShare = 0.1
	idleRefill = 10 * time.Second
	leastBurst = 2
	// QuietAfterRefusal is how long a client neither hedges nor leaves a backed-up node, after a node has told it to come back later.
	QuietAfterRefusal = time.Second
	// leastCrowd is more refusals in a second than any wallet or till gets.
	leastCrowd = 32

	// A node that failed gets one payment after firstProbe, and then at doubling intervals, until it serves one in time.
	firstProbe = time.Second
	lastProbe  = 32 * time.Second
	// A node that calls itself slow is passed over for so long, unless all others are worse.
	slowFor = 5 * time.Second
)

// An Advisor remembers which of a client's nodes have failed, how long payments
// usually take, and how many hedges it can afford. It is safe for concurrent use.
type Advisor struct {
	mu    sync.Mutex
	nodes []suspicion
	// Until these times, each node counts as having just accepted a payment, and as having just been sent a hedge.
	aliveUntil, triedUntil []time.Duration
	acceptance, receipt    estimate
	// overdue is the latest acceptance that came after the client had hedged.
	overdue lateAcceptance
	// spent is the part of the budget that was in use at spentAt.
	spent               float64
	spentAt, quietUntil time.Duration
	// crowd counts the purchases that a full chain has turned away in about the second before crowdAt.
	crowd   float64
	crowdAt time.Duration
	// halted says that a purchase has found every node shut.
	halted atomic.Bool
}

// A failure says how a node has failed. Its value is how long the node is then taken to accept nothing.
type failure time.Duration

const (
	// slow is a node that accepts payments.
	slow failure = 0
	// refusing is one that is cut off or overloaded. Asking it again costs only a round trip.
	refusing = failure(500 * time.Millisecond)
	// silent is one that gave no useful answer.
	silent = failure(2 * time.Second)
)

// A suspicion is zero for a node that has not failed since it last served a payment in time.
type suspicion struct {
	failedAt, probeAt, interval time.Duration
	// shutUntil is when the node is worth asking again, or zero if it has accepted a payment since it last refused one or was silent.
	shutUntil time.Duration
	// turnAt is when the next of the purchases that are shut out everywhere may try it all the same.
	turnAt time.Duration
	// unanswered says that the node has left a question open for too long. No payment probes it: it is asked for its status, from recallAt on.
	unanswered bool
	recallAt   time.Duration
	// slowUntil is set while the node counts as slow on its own word. That is milder than any failure.
	slowUntil time.Duration
}

func (s suspicion) held() bool { return s.interval > 0 || s.unanswered || s.slowUntil > 0 }

// milder reports whether its node is a better bet than the other's. When the whole chain has
// been slow every node is suspected, and those that still accept payments must then come first.
func (s suspicion) milder(other suspicion) bool {
	if s.unanswered != other.unanswered {
		return other.unanswered
	}
	return cmp.Or(s.shutUntil-other.shutUntil, s.failedAt-other.failedAt) < 0
}

// NewAdvisor returns the advisor of a client with so many nodes. Until it has
// timed some payments, it goes by the round trip to the first node that answered.
func NewAdvisor(nodes int, roundTrip time.Duration) *Advisor {
	a := &Advisor{nodes: make([]suspicion, nodes), aliveUntil: make([]time.Duration, nodes), triedUntil: make([]time.Duration, nodes)}
	a.Expect(roundTrip)
	return a
}

// Expect starts the estimates of a payment's waits afresh, from a round trip.
func (a *Advisor) Expect(roundTrip time.Duration) {
	const ms = time.Millisecond
	a.mu.Lock()
	defer a.mu.Unlock()
	a.acceptance, a.receipt = newEstimate(50*ms+roundTrip, 50*ms, 100*ms), newEstimate(150*ms+2*roundTrip, 50*ms, 200*ms)
}

// Suspect spares later operations a node that has failed.
func (a *Advisor) Suspect(node int, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.suspect(node, silent, now)
}

// Unanswered spares later operations a node whose answer is overdue, until Answered.
func (a *Advisor) Unanswered(node int, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.nodes[node].unanswered, a.nodes[node].recallAt = true, now
}

// Slow spares later operations a node that has called itself so.
func (a *Advisor) Slow(node int, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.nodes[node].slowUntil = now + slowFor
}

// forgetSlowness gives another chance to the nodes that have not called themselves slow lately.
func (a *Advisor) forgetSlowness(now time.Duration) {
	for node := range a.nodes {
		if now >= a.nodes[node].slowUntil {
			a.nodes[node].slowUntil = 0
		}
	}
}

// EndHalt notes an acceptance. A halt before it says nothing against any node, so their probes begin afresh.
func (a *Advisor) EndHalt(now time.Duration) {
	if !a.halted.CompareAndSwap(true, false) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for node := range a.nodes {
		if s := &a.nodes[node]; s.interval > 0 {
			s.interval, s.probeAt = firstProbe, min(s.probeAt, now+firstProbe)
		}
	}
}

// IsQuiet reports whether a node has just said to come back later: see QuietAfterRefusal.
func (a *Advisor) IsQuiet(now time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return now < a.quietUntil
}

// Answered notes that a node has told its status, and is current.
func (a *Advisor) Answered(node int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.nodes[node].unanswered = false
}

// Recall returns the nodes to ask for their status now: those that left a question unanswered, and are nearer than the one in use.
func (a *Advisor) Recall(now time.Duration) (nodes []int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.forgetSlowness(now)
	for node := 0; node < len(a.nodes) && a.nodes[node].held(); node++ {
		if s := &a.nodes[node]; s.unanswered && now >= s.recallAt {
			s.recallAt, nodes = now+firstProbe, append(nodes, node)
		}
	}
	return nodes
}

func (a *Advisor) suspect(node int, how failure, now time.Duration) {
	s := &a.nodes[node]
	if s.failedAt = now; how != slow {
		s.shutUntil = now + time.Duration(how)
	}
	if s.interval == 0 {
		s.probeAt, s.interval = now+firstProbe, firstProbe
	}
}

// joinsCrowd counts a purchase that a full chain has turned away, and reports whether the client has many such.
func (a *Advisor) joinsCrowd(now time.Duration) bool {
	a.crowd, a.crowdAt = a.crowd*math.Exp(-max(now-a.crowdAt, 0).Seconds())+1, max(now, a.crowdAt)
	return a.crowd > leastCrowd
}

func (a *Advisor) shut(node int, now time.Duration) bool { return now < a.nodes[node].shutUntil }

// nextOpen returns the next node in turn that is not shut, or else the best.
func (a *Advisor) nextOpen(after int, now time.Duration) int {
	for step := 1; step < len(a.nodes); step++ {
		if node := (after + step) % len(a.nodes); !a.shut(node, now) {
			return node
		}
	}
	return a.best(after)
}

// best returns the nearest node that is not suspected, or else the one
// with the mildest failure. It returns except only if there is no other.
func (a *Advisor) best(except int) int {
	best := -1
	for node, s := range a.nodes {
		switch {
		case node == except:
		case !s.held():
			return node
		case best < 0 || s.milder(a.nodes[best]):
			best = node
		}
	}
	return max(best, 0)
}

// bestOrProbe is best, unless a nearer node is due another chance.
func (a *Advisor) bestOrProbe(now time.Duration) int {
	a.forgetSlowness(now)
	best := a.best(-1)
	for node := range best {
		if s := &a.nodes[node]; now >= s.probeAt && !s.unanswered && s.slowUntil == 0 {
			s.interval = min(2*s.interval, lastProbe)
			s.probeAt = now + s.interval
			return node
		}
	}
	return best
}

// hedgeTarget returns the nearest unsuspected node that has just accepted a payment, or else the nearest that no other
// hedge is trying. So when many nodes fail together, a busy client tries them side by side, and not one after another.
func (a *Advisor) hedgeTarget(except int, now time.Duration) int {
	untried := -1
	for node, s := range a.nodes {
		switch {
		case node == except || s.held():
		case now < a.aliveUntil[node]:
			return node
		case untried < 0 && now >= a.triedUntil[node]:
			untried = node
		}
	}
	if untried < 0 {
		return a.best(except)
	}
	a.triedUntil[untried] = now + a.acceptance.limit()
	return untried
}

type lateAcceptance struct {
	node     int
	wait, at time.Duration
}

// AcceptedLate notes an acceptance that came after its purchase had moved on. If two nodes have just given one, the delay is on the
// client's own way. Hedges would only add to it, so the limits rise at once, and do not wait for the estimates.
func (a *Advisor) AcceptedLate(node int, wait, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if wait > DefaultPatience || wait <= a.acceptance.floor { // The first is a node that was frozen.
		return
	}
	if last := a.overdue; last.wait > 0 && last.node != node && now-last.at < time.Second {
		shared := min(wait, last.wait)
		a.acceptance.raise(shared)
		a.receipt.raise(shared + chain.PartialInterval)
	}
	a.overdue = lateAcceptance{node, wait, now}
}

// UsualLimit returns the wait for a stage beyond which it is unusually slow.
func (a *Advisor) UsualLimit(stage Stage) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.usualLimit(stage)
}

func (a *Advisor) usualLimit(stage Stage) time.Duration {
	switch stage {
	case Connection:
		return dialRoundTrips * a.acceptance.limit()
	case Acceptance:
		return a.acceptance.limit()
	default:
		return a.receipt.limit()
	}
}

func (a *Advisor) observe(stage Stage, wait, now time.Duration) {
	switch stage {
	case Connection:
	case Acceptance:
		a.acceptance.add(wait, now)
	case Receipt:
		a.receipt.add(wait, now)
	}
}

// spend takes one hedge from the budget, if there is one. Slow receipts may use only half of the budget. When the proposer fails together with
// some lanes, all receipts are slow, and the rest is then left for the payments that no node has accepted.
func (a *Advisor) spend(stage Stage, now time.Duration) bool {
	if now > a.spentAt {
		a.spent, a.spentAt = max(a.spent-float64(now-a.spentAt)/float64(idleRefill), 0), now
	}
	burst := max(a.receipt.perSecond(now), leastBurst)
	if stage != Receipt {
		burst *= 2
	}
	if now < a.quietUntil || a.spent+1 > burst {
		return false
	}
	a.spent++
	return true
}

const (
	// memory is the age at which a wait counts 1/e as much as a new one.
	memory = 5 * time.Second
	// A client that pays rarely still remembers leastWeight waits. A first guess counts as guessWeight.
	leastWeight = 8
	guessWeight = 3
)

// An estimate is a moving mean and mean deviation of waits, like the one from which TCP takes its timeout.
type estimate struct {
	mean, deviation float64
	floor           time.Duration
	// weight is how many waits the mean stands for, and count how many came lately. Both are as of updated.
	weight, count float64
	updated       time.Duration
}

func newEstimate(mean, deviation, floor time.Duration) estimate {
	return estimate{mean: float64(mean), deviation: float64(deviation), floor: floor, weight: guessWeight}
}

// limit returns the wait beyond which something is unusually slow.
func (e *estimate) limit() time.Duration { return max(time.Duration(e.mean+4*e.deviation), e.floor) }

// raise takes a wait for the usual one, if that is longer. It then counts as a first guess, so that it is soon corrected.
func (e *estimate) raise(wait time.Duration) {
	if wait > e.limit() {
		e.mean, e.deviation, e.weight = float64(wait), float64(wait/4), guessWeight
	}
}

func (e *estimate) fading(now time.Duration) float64 {
	return math.Exp(-float64(max(now-e.updated, 0)) / float64(memory))
}

func (e *estimate) perSecond(now time.Duration) float64 {
	return e.count * e.fading(now) / memory.Seconds()
}

// add counts a wait as no longer than the limit. So one outage barely raises the limit, and lasting slowness does.
func (e *estimate) add(wait, now time.Duration) {
	fading, off := e.fading(now), float64(min(wait, e.limit()))-e.mean
	e.count, e.updated = e.count*fading+1, max(now, e.updated)
	e.weight = max(e.weight*fading, min(e.weight, leastWeight)) + 1
	e.mean += off / e.weight
	e.deviation += (math.Abs(off) - e.deviation) / e.weight
}
