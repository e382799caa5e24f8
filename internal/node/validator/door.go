package validator

import (
	"context"
	"sync"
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
	// deepQueue is more waiting signatures than a hiccup explains.
	deepQueue = 4096
)

// The door admits payments for our own lane. It refuses all that it can before
// it spends a signature check, and keeps those checks apart from the peers'
// sub-blocks, which a flood of bad signatures therefore cannot slow.
type door struct {
	*batcher[caller]
	node *node

	mu   sync.Mutex
	gate lane.Gate
	// loopLags says that the loop has been too busy to hear its peers, who may seem to be gone.
	loopLags bool
}

type caller struct {
	payment *chain.Payment
	reply   func(api.Acceptance, *api.Error)
}

type verdict struct {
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
	d.mu.Lock()
	wait, ok := d.gate.Enter(now, payment.Payer)
	strained := d.gate.Strained(now, d.loopLags)
	d.mu.Unlock()
	switch c, late := (caller{payment, reply}), now >= d.node.currentView().AcceptUntil; {
	case late && !strained && ok:
		d.answer(c, verdict{refusal: consensus.ErrCutOff()})
	case late && !strained:
		reply(api.Acceptance{}, consensus.ErrCutOff())
	case !ok:
		reply(api.Acceptance{}, overloaded(wait))
	case late || d.backlog() > maxDoorWait || !d.add(c, 1):
		// A chain that is late from overload is late for every lane: wallets must wait, not move.
		d.answer(c, verdict{refusal: overloaded(chain.SlotDuration)})
	}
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
			d.answer(callers[i], verdict{refusal: api.Refusef(api.CodeBadSignature, "the payer did not sign this payment")})
		}
	}
	verdicts := make([]verdict, len(signed))
	checkedAt := time.Now()
	d.node.post(func() {
		waited := time.Since(checkedAt)
		swamped := waited > maxDoorWait && waited < longestStep // the gate cannot know: it is told by this same loop
		for i, c := range signed {
			if swamped {
				verdicts[i].refusal = overloaded(chain.SlotDuration)
			} else {
				verdicts[i] = admit(d.node.core, c.payment)
			}
		}
		go func() { // encoding the answers is no work for the loop
			for i, c := range signed {
				d.answer(c, verdicts[i])
			}
		}()
	})
}

// admit runs on the loop.
func admit(core *consensus.Core, payment *chain.Payment) verdict {
	before := core.Waiting()
	acceptance, refusal := core.Admit(payment)
	return verdict{acceptance, refusal, core.Waiting() > before}
}

// answer replies to a caller who passed the gate.
func (d *door) answer(c caller, v verdict) {
	d.mu.Lock()
	d.gate.Settle(c.payment.Payer, v.placed)
	if v.refusal != nil && v.refusal.Code == api.CodeCutOff && d.gate.Strained(d.node.steady(), d.loopLags) {
		v.refusal = overloaded(chain.SlotDuration) // the chain fell behind while this payment waited
	}
	d.mu.Unlock()
	c.reply(v.acceptance, v.refusal)
}

// observe trades news of the load between the gate and the core. It runs on the loop.
func (d *door) observe(core *consensus.Core, checks, loop time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.gate.Observe(d.node.steady(), core.ShareLoad(max(checks, loop), d.node.bodies.depth() >= deepQueue, d.gate.Demand()))
	d.loopLags = loop > usualStep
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
