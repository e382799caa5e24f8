package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/health"
)

// observeInterval is how often the limiter learns of the chain's load.
const observeInterval = 20 * time.Millisecond

// A Door takes a payment through admission: it asks the Limiter, and only then has the signature checked and the
// payment offered to the lane. A validator and the simulator drive the same one. It is safe for concurrent use.
type Door struct {
	// Check queues a caller for its signature check, or reports false if there is no room. The driver then calls Answer.
	Check func(Caller) bool
	// Now reads the validator's steady clock.
	Now func() time.Duration

	// overloaded is as of the last observation.
	stopping, overloaded atomic.Bool
	inside               atomic.Int64
	// Only Observe touches this.
	observedAt time.Duration

	mu      sync.Mutex
	limiter Limiter
	// newExpiry is the earliest that a new purchase of the default lifetime can have.
	newExpiry time.Time
}

// A Caller is a payment, and the way to answer it.
type Caller struct {
	Payment *chain.Payment
	Reply   func(api.Acceptance, *api.Error)
	// DoubtedAt is for the driver: when it first held the payment for its own lag, or 0.
	DoubtedAt time.Duration
}

// An Answer is what became of a payment that the limiter had room for.
type Answer struct {
	Acceptance api.Acceptance
	Refusal    *api.Error
	// Placed says that the payment took room in the lane. A replay gets its acceptance without.
	Placed bool
}

// A Lane takes payments whose signatures have been checked.
type Lane interface {
	Admit(*chain.Payment) (api.Acceptance, *api.Error)
	// Waiting counts the payments that it holds.
	Waiting() int
}

// Offer gives a payment to a lane.
func Offer(lane Lane, payment *chain.Payment) Answer {
	before := lane.Waiting()
	acceptance, refusal := lane.Admit(payment)
	return Answer{acceptance, refusal, lane.Waiting() > before}
}

// Enter admits, holds or refuses a caller. The lane is open until acceptUntil, and a signature check would now wait for checkWait.
func (d *Door) Enter(c Caller, acceptUntil, checkWait time.Duration) {
	d.inside.Add(1)
	d.decide(c, acceptUntil, checkWait)
}

func (d *Door) decide(c Caller, acceptUntil, checkWait time.Duration) {
	now := d.Now()
	d.mu.Lock()
	refusal, hold := d.limiter.Decide(now, d.request(c.Payment, now < acceptUntil, checkWait))
	if hold {
		d.limiter.Hold(now, c.Payment.Payer, func(refusal *api.Error) { d.proceed(c, refusal) })
	}
	d.mu.Unlock()
	if !hold {
		d.proceed(c, refusal)
	}
}

// request describes a payment. The caller holds the lock.
func (d *Door) request(p *chain.Payment, laneOpen bool, checkWait time.Duration) Request {
	age := max(d.newExpiry.Sub(p.Expiry.Time()), 0)
	return Request{Payer: p.Payer, LaneOpen: laneOpen, Stopping: d.stopping.Load(), Age: age, CheckWait: checkWait}
}

// Shed refuses a payment that a lasting overload leaves no room for, so that the driver need spend nothing more on it. Otherwise it returns nil.
func (d *Door) Shed(p *chain.Payment, acceptUntil time.Duration, checkWait func() time.Duration) *api.Error {
	if !d.overloaded.Load() {
		return nil
	}
	now, wait := d.Now(), checkWait()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.limiter.Shed(now, d.request(p, now < acceptUntil, wait))
}

func (d *Door) proceed(c Caller, refusal *api.Error) {
	if refusal != nil {
		c.Reply(api.Acceptance{}, refusal)
		d.inside.Add(-1)
	} else if !d.Check(c) {
		d.settle(c, Answer{Refusal: Overloaded(chain.SlotDuration)})
	}
}

// Answer replies to a caller that was given to Check. If that took no place in a lane that is open, its room goes to the first held
// payment at once. Otherwise such sends would pass at only one window for each observation, and all others would wait behind them.
func (d *Door) Answer(c Caller, a Answer) {
	if d.settle(c, a); a.Placed || a.Refusal != nil && a.Refusal.Code == api.CodeCutOff {
		return
	}
	d.mu.Lock()
	resume := d.limiter.passOn(d.Now())
	d.mu.Unlock()
	if resume != nil {
		resume(nil)
	}
}

func (d *Door) settle(c Caller, a Answer) {
	d.mu.Lock()
	d.limiter.Settle(c.Payment.Payer, a.Placed)
	d.mu.Unlock()
	if a.Refusal != nil && a.Refusal.Code == api.CodeCutOff { // the lane has closed meanwhile, perhaps only for a moment
		d.decide(c, 0, 0)
		return
	}
	c.Reply(a.Acceptance, a.Refusal)
	d.inside.Add(-1)
}

// Observe gives the limiter a new measure of the load, if one is due. Only the loop calls it, in every step.
// It returns the calls that resume held payments, which the driver makes in order.
func (d *Door) Observe(acceptUntil time.Duration, measure func(*Limiter) health.Load) (resumes []func()) {
	if now := d.Now(); now-d.observedAt >= observeInterval {
		d.mu.Lock()
		defer d.mu.Unlock()
		load := measure(&d.limiter)
		resumes = d.limiter.Observe(now, load, now < acceptUntil)
		d.overloaded.Store(d.limiter.shortage.isOverload(now))
		d.observedAt, d.newExpiry = now, (load.Slot - 1).Start().Add(chain.DefaultLifetime)
	}
	return resumes
}

// Watch refuses the held payments if the loop is stuck, and so no longer calls Observe. A driver whose loop can block calls it from another goroutine.
func (d *Door) Watch() {
	d.mu.Lock()
	resumes := d.limiter.giveUpIfStuck(d.Now())
	d.mu.Unlock()
	for _, resume := range resumes {
		resume()
	}
}

// Close refuses all further callers, because the validator is stopping.
func (d *Door) Close() { d.stopping.Store(true) }

// Inside counts the callers that have had no answer yet.
func (d *Door) Inside() int { return int(d.inside.Load()) }

// Limit is the limiter's.
func (d *Door) Limit() float64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.limiter.Limit()
}
