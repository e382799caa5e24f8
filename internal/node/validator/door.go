package validator

import (
	"context"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/lane"
)

const (
	// doorLinger is how long a payment waits for others to share its signature check.
	doorLinger = 2 * time.Millisecond
	// maxAtDoor bounds the payments that wait for their check.
	maxAtDoor = 1 << 15
)

// The door drives admission.Door. It keeps its signature checks apart from the
// peers' sub-blocks, which a flood of bad signatures therefore cannot slow.
type door struct {
	admission.Door
	*batcher[admission.Caller]
	node *node
	// lagging counts the payments that wait for the validator to catch up.
	lagging atomic.Int64
}

func newDoor(n *node) *door {
	d := &door{node: n}
	d.batcher = newBatcher(maxAtDoor, doorLinger, d.verify)
	d.Now, d.Check = n.coarse, func(c admission.Caller) bool { return d.add(c, c.Payment.Signatures()) }
	return d
}

func (d *door) enter(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	d.Enter(admission.Caller{Payment: payment, Reply: reply}, d.node.currentView().AcceptUntil, d.wait())
}

func paymentsOf(callers []admission.Caller) []*chain.Payment {
	payments := make([]*chain.Payment, len(callers))
	for i := range callers {
		payments[i] = callers[i].Payment
	}
	return payments
}

func (d *door) verify(batch *chain.Batch, callers []admission.Caller) (deliver func()) {
	payments := paymentsOf(callers)
	verdicts := lane.VerifyPayments(batch, payments)
	return func() { d.letIn(callers, payments, verdicts) }
}

// letIn takes each caller's payment, which may now have a hint, and whether that is signed.
func (d *door) letIn(callers []admission.Caller, payments []*chain.Payment, verdicts []bool) {
	signed, knownAt := callers[:0], d.node.currentView().KnownAt
	for i, good := range verdicts {
		if callers[i].Payment = payments[i]; !good {
			d.Answer(callers[i], admission.Answer{Refusal: api.Refusef(api.CodeBadSignature, "the payer did not sign this payment")})
		} else if refusal := d.node.refuseRestricted(payments[i]); refusal != nil {
			d.answerOrHold(callers[i], admission.Answer{Refusal: refusal}, knownAt)
		} else {
			signed = append(signed, callers[i])
		}
	}
	d.offer(signed)
}

// offer has the loop give payments to the lane. If the loop is stuck, it refuses them instead.
func (d *door) offer(signed []admission.Caller) {
	patience, cancel := context.WithTimeout(context.Background(), stuckAfter)
	callOff := context.AfterFunc(patience, func() {
		for _, c := range signed {
			d.Answer(c, admission.Answer{Refusal: admission.CutOff()})
		}
	})
	payments, answers := paymentsOf(signed), make([]admission.Answer, 0, len(signed))
	offer := func() {
		defer cancel()
		if !callOff() {
			return
		}
		d.node.core.Lane().Foresee(payments)
		answered, knownAt := signed[:0], d.node.currentView().KnownAt
		for _, c := range signed {
			refusal, soon := d.node.refuseRemoval(c.Payment)
			if refusal == nil {
				refusal, soon = d.node.refuseAbsentNewcomers(c.Payment)
			}
			if refusal == nil {
				refusal = d.node.refuseEndOfSealing(c.Payment)
			}
			if soon {
				d.offerLater(c)
				continue
			}
			answer := admission.Answer{Refusal: refusal}
			if refusal == nil {
				answer = admission.Offer(d.node.core, c.Payment)
			}
			answered, answers = append(answered, c), append(answers, answer)
		}
		go func() { // encoding the answers is no work for the loop
			for i, c := range answered {
				d.answerOrHold(c, answers[i], knownAt)
			}
		}()
	}
	d.node.postUntil(patience.Done(), offer)
}

func (d *door) offerLater(c admission.Caller) {
	time.AfterFunc(rereadingPoll, func() { d.offer([]admission.Caller{c}) })
}

// observe gives the limiter the core's latest measure of the load, when that is due. It runs on the loop.
func (d *door) observe(loop *health.Meter) {
	n := d.node
	resumes := d.Observe(n.currentView().AcceptUntil, func(limiter *admission.Limiter) health.Load {
		return n.core.MeasureLoad(n.bodies.backlog(), loop, limiter)
	})
	if resumes != nil {
		go func() { // encoding the answers is no work for the loop
			for _, resume := range resumes {
				resume()
			}
		}()
	}
}

// shed is as in rpc.Config.
func (n *node) shed(payment *chain.Payment) *api.Error {
	if !n.running.Load() || payment.Lane != n.self {
		return nil
	}
	return n.door.Shed(payment, n.currentView().AcceptUntil, n.door.wait)
}

// nextNonce asks the core for the nonce that follows an account's transfers in our lane. It returns 0 if the loop is stuck.
func (n *node) nextNonce(ctx context.Context, account chain.Address) uint64 {
	ctx, cancel := context.WithTimeout(ctx, stuckAfter)
	defer cancel()
	answer := make(chan uint64, 1)
	n.postUntil(ctx.Done(), func() { answer <- n.core.Lane().NextNonce(account) })
	select {
	case nonce := <-answer:
		return nonce
	case <-ctx.Done():
		return 0
	}
}
