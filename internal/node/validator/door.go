package validator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/protocol/lane"
)

const (
	// doorLinger is how long a payment waits for others to share its signature check.
	doorLinger = 2 * time.Millisecond
	// maxAtDoor bounds the payments that wait for their check.
	maxAtDoor = 1 << 15
)

// The door admits payments for our own lane. It asks the limiter before it spends a signature check,
// and keeps those checks apart from the peers' sub-blocks, which a flood of bad signatures therefore cannot slow.
type door struct {
	*batcher[caller]
	node *node
	// closed is set when the validator begins to stop. It then stays until no caller is inside.
	closed atomic.Bool
	inside atomic.Int64

	mu      sync.Mutex
	limiter admission.Limiter
}

type caller struct {
	payment *chain.Payment
	reply   func(api.Acceptance, *api.Error)
}

// A laneAnswer is what became of a payment that the limiter had room for.
type laneAnswer struct {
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
	request := admission.Request{Payer: payment.Payer, LaneOpen: now < d.node.currentView().AcceptUntil, Patient: true, Stopping: d.closed.Load(), CheckWait: d.wait()}
	d.inside.Add(1)
	d.mu.Lock()
	refusal, hold := d.limiter.Decide(now, request)
	if hold {
		d.limiter.Hold(now, payment.Payer, func(refusal *api.Error) { d.proceed(caller{payment, reply}, refusal) })
	}
	d.mu.Unlock()
	if !hold {
		d.proceed(caller{payment, reply}, refusal)
	}
}

// proceed gives a caller the limiter's refusal, or has its signature checked.
func (d *door) proceed(c caller, refusal *api.Error) {
	if refusal != nil {
		c.reply(api.Acceptance{}, refusal)
		d.inside.Add(-1)
	} else if !d.add(c, c.payment.Signatures()) {
		d.answer(c, laneAnswer{refusal: admission.Overloaded(chain.SlotDuration)})
	}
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
			d.answer(callers[i], laneAnswer{refusal: api.Refusef(api.CodeBadSignature, "the payer did not sign this payment")})
		}
	}
	answers := make([]laneAnswer, len(signed))
	d.node.post(func() {
		for i, c := range signed {
			answers[i] = admit(d.node.core, c.payment)
		}
		go func() { // encoding the answers is no work for the loop
			for i, c := range signed {
				d.answer(c, answers[i])
			}
		}()
	})
}

// admit runs on the loop.
func admit(core *consensus.Core, payment *chain.Payment) laneAnswer {
	before := core.Waiting()
	acceptance, refusal := core.Admit(payment)
	return laneAnswer{acceptance, refusal, core.Waiting() > before}
}

// answer replies to a caller that the limiter had room for.
func (d *door) answer(c caller, a laneAnswer) {
	d.mu.Lock()
	d.limiter.Settle(c.payment.Payer, a.placed)
	if a.refusal != nil && a.refusal.Code == api.CodeCutOff { // the lane has closed meanwhile
		a.refusal, _ = d.limiter.Decide(d.node.steady(), admission.Request{Stopping: d.closed.Load()})
	}
	d.mu.Unlock()
	c.reply(a.acceptance, a.refusal)
	d.inside.Add(-1)
}

// observe gives the limiter the core's latest measure of the load. It runs on the loop.
func (d *door) observe(core *consensus.Core, unchecked time.Duration, loop *admission.Meter) {
	now := d.node.steady()
	d.mu.Lock()
	defer d.mu.Unlock()
	if resumes := d.limiter.Observe(now, core.MeasureLoad(unchecked, loop, &d.limiter), now < d.node.currentView().AcceptUntil); resumes != nil {
		go func() { // encoding the answers is no work for the loop
			for _, resume := range resumes {
				resume()
			}
		}()
	}
	d.node.mesh.SetScarce(d.limiter.LinksBind())
}

func (d *door) limit() float64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.limiter.Limit()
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
