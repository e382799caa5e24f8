package validator

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/lane"
)

const (
	// doorLinger is how long a payment waits for others to share its signature check.
	doorLinger = 2 * time.Millisecond
	// A payment is refused if maxAtDoor others wait for their check, or the oldest has waited maxDoorWait.
	maxAtDoor   = 1 << 15
	maxDoorWait = 250 * time.Millisecond
	// Load does not keep a lane closed for longer than awayAfter.
	awayAfter = time.Second
	// newsDelay is how long a rise in the other lanes' demand takes to be known here.
	newsDelay = 400 * time.Millisecond
	// A crowd that we have yet to hear of is taken for at most so many times the capacity.
	crowdGuess = 1.25
)

// The door admits payments for our own lane. It refuses all that it can before
// it spends a signature check, and keeps those checks apart from the peers'
// sub-blocks, which a flood of bad signatures therefore cannot slow.
type door struct {
	*batcher[caller]
	node *node
	// closed is set when the validator begins to stop. It then stays until no caller is inside.
	closed atomic.Bool
	inside atomic.Int64

	mu   sync.Mutex
	gate lane.Gate
	// awayFrom is awayAfter the time up to which the lane has been open, or 0 if it never was.
	awayFrom time.Duration
	// blindUntil is newsDelay after this lane was last closed, with no demand at any lane.
	blindUntil time.Duration
}

type caller struct {
	payment *chain.Payment
	reply   func(api.Acceptance, *api.Error)
}

type admission struct {
	acceptance api.Acceptance
	refusal    *api.Error
	// placed says that the payment took room in the lane. A replay gets its acceptance without.
	placed bool
}

func newDoor(n *node) *door {
	d := &door{node: n}
	d.batcher = newBatcher(maxAtDoor, doorLinger, d.verify)
	return d
}

func (d *door) enter(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	now := d.node.steady()
	if d.closed.Load() || d.away(now) {
		reply(api.Acceptance{}, consensus.ErrCutOff())
		return
	}
	d.mu.Lock()
	wait, ok := d.gate.Enter(now, payment.Payer)
	strained := d.gate.Strained(now)
	d.mu.Unlock()
	switch view := d.node.currentView(); {
	case !ok && (strained || now < view.FreshUntil):
		reply(api.Acceptance{}, overloaded(wait))
	case !ok || now >= view.AcceptUntil: // work also piles up where a fault keeps the chain from taking it
		reply(api.Acceptance{}, d.blame(consensus.ErrCutOff()))
	default:
		d.letIn(caller{payment, reply})
	}
}

func (d *door) letIn(c caller) {
	d.inside.Add(1)
	if d.wait() > maxDoorWait || !d.add(c, 1) {
		d.answer(c, admission{refusal: overloaded(chain.SlotDuration)})
	}
}

// away reports whether the lane has long been closed, and the validator not current since. What is sent to it then is
// no demand on the chain: one that wakes to seconds of requests must not take them for a flood, nor tell the others of one.
func (d *door) away(now time.Duration) bool {
	view := d.node.currentView()
	d.mu.Lock()
	defer d.mu.Unlock()
	gone := func() bool { return d.awayFrom != 0 && now >= d.awayFrom }
	if view.AcceptUntil > 0 && (!gone() || now < view.FreshUntil) {
		d.awayFrom = view.AcceptUntil + awayAfter
	}
	return gone()
}

func overloaded(wait time.Duration) *api.Error {
	return api.Refusef(api.CodeOverloaded, "the chain has no room for this payment now").After(wait)
}

func (d *door) verify(batch *chain.Batch, callers []caller) {
	payments := make([]*chain.Payment, len(callers))
	for i := range callers {
		payments[i] = callers[i].payment
	}
	var signed []caller
	for i, good := range lane.VerifyPayments(batch, payments) {
		if good {
			signed = append(signed, callers[i])
		} else {
			d.answer(callers[i], admission{refusal: api.Refusef(api.CodeBadSignature, "the payer did not sign this payment")})
		}
	}
	admissions := make([]admission, len(signed))
	d.node.post(func() {
		for i, c := range signed {
			admissions[i] = admit(d.node.core, c.payment)
		}
		go func() { // encoding the answers is no work for the loop
			for i, c := range signed {
				d.answer(c, admissions[i])
			}
		}()
	})
}

// admit runs on the loop.
func admit(core *consensus.Core, payment *chain.Payment) admission {
	before := core.Waiting()
	acceptance, refusal := core.Admit(payment)
	return admission{acceptance, refusal, core.Waiting() > before}
}

// answer replies to a caller who passed the gate.
func (d *door) answer(c caller, a admission) {
	d.mu.Lock()
	d.gate.Settle(c.payment.Payer, a.placed)
	d.mu.Unlock()
	c.reply(a.acceptance, d.blame(a.refusal))
	d.inside.Add(-1)
}

// blame rewords "cut off" under overload. The chain is then late for every lane, so wallets must wait and not move.
func (d *door) blame(refusal *api.Error) *api.Error {
	if refusal == nil || refusal.Code != api.CodeCutOff || d.closed.Load() {
		return refusal
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.gate.Strained(d.node.steady()) {
		return overloaded(chain.SlotDuration)
	}
	return refusal
}

// observe trades news of the load between the gate and the core. It runs on the loop.
func (d *door) observe(core *consensus.Core, checks lane.Workload, loop *lane.Meter) {
	d.away(d.node.steady()) // so that a lane without callers is not taken for closed
	d.mu.Lock()
	defer d.mu.Unlock()
	checks.Capacity += d.gate.Admitted() // our own lane's payments are checked here instead
	shared, demands := core.ShareLoad(checks, loop, d.gate.Demand())
	d.foresee(demands, shared.Capacity)
	d.gate.Observe(d.node.steady(), shared, demands)
}

// foresee raises the other lanes' demands to ours when a halt has just ended. The wallets that waited
// come to all lanes at once, and by the time that we heard of it the chain would be choked again.
func (d *door) foresee(others []float64, capacity float64) {
	now, own := d.node.steady(), d.gate.Demand()
	if now >= d.node.currentView().AcceptUntil && slices.Max(append(others, own)) < 1 {
		d.blindUntil = now + newsDelay
	}
	if now < d.blindUntil {
		for i := range others {
			others[i] = max(others[i], min(own, crowdGuess*capacity/float64(len(others)+1)))
		}
	}
}

func (d *door) limit() float64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.gate.Limit()
}

// nextNonce asks the core for the nonce that follows an account's transfers in our lane.
func (n *node) nextNonce(ctx context.Context, account chain.Address) uint64 {
	answer := make(chan uint64, 1)
	n.post(func() { answer <- n.core.NextNonce(account) })
	select {
	case nonce := <-answer:
		return nonce
	case <-ctx.Done():
		return 0
	}
}
