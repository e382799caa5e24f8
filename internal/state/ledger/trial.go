package ledger

import "kestrel/chain"

// Payments that are not plain are tried side by side, each as if it came first in its partial block. In its turn, a payment whose
// trial still holds only has its effect applied. Any other executes again. So the result is always that of executing them in order.

// trials holds those of one run of payments.
type trials struct {
	execution
	effects []effect
}

func (t *trials) run(l *Ledger, layer *Layer, previews []preview, receipts []chain.Receipt) {
	defer t.release()
	t.ledger, t.layer, t.effects = l, layer, t.effects[:0]
	t.arena.reset()
	for i := range previews {
		p := &previews[i]
		if p.outcome != 0 || p.plain && p.sides[0].flags|p.sides[1].flags == 0 {
			continue
		}
		if e, ok := t.try(&receipts[i], p); ok {
			t.effects = append(t.effects, e)
			p.trial = &t.effects[len(t.effects)-1]
		}
	}
}

// try returns the effect of a payment that is paid in the execution's empty layer, which it does not change.
// It reports false if the payment is not paid, or has asked anything whose answer holds cannot check.
func (x *execution) try(r *chain.Receipt, p *preview) (_ effect, ok bool) {
	kind := r.Kind()
	if kind.Guard != chain.ByID { // Nonces and versions are not staged.
		return effect{}, false
	}
	x.unsure = false
	if outcome, _ := x.stagePayment(kind, r, p); outcome != chain.Paid || x.chargeOwners() != 0 || x.unsure {
		return effect{}, false
	}
	for _, r := range x.staged.records {
		if r.before.isDue(x.layer.slot) {
			return effect{}, false
		}
	}
	return x.effect(), true
}

// holds reports whether a payment would have the effect of its trial after the payments that have executed so far.
// No rule forbids with a higher balance what it allows with a lower one.
func (x *execution) holds(e *effect) bool {
	layer := x.layer
	if x.terms() != x.triedOn {
		return false
	}
	for _, hash := range e.reads {
		if layer.records.mayHave(hash) {
			return false
		}
	}
	for i := range e.accounts {
		a := &e.accounts[i]
		now := layer.balances.cell(a.before.number, hashAccount(a.before.number))
		if now.taken && (now.flags != a.before.flags || a.spends && now.balance < a.before.balance) {
			return false
		}
	}
	return true
}

// terms is all that concerns every payment, and that one of them can change.
type terms struct {
	governance *chain.Governance
	freeBytes  uint64
	full       bool
}

func (x *execution) terms() terms {
	return terms{x.layer.governance, chain.FreeBytes(x.layer.stored + x.ledger.opening.crowding), x.layer.stored >= chain.MaxStored}
}
