package ledger

import "kestrel/chain"

// Governance returns the state that acts have left after the layer.
func (y *Layer) Governance() *chain.Governance { return y.governance }

// executeAct runs an act, and moves the money of an issue or a redemption.
func (l *Ledger) executeAct(layer *Layer, r *chain.Receipt) chain.Outcome {
	next, outcome, _ := layer.governance.Execute(r.Act, chain.Place{Seq: layer.seq, Slot: layer.slot, Committee: layer.committee}) // The outcome is all that the chain records.
	if outcome == chain.Paid && !l.moveFor(layer, r.Act.Change) {
		next, outcome = layer.governance.Decline(r.Act), chain.Declined
	}
	layer.governance = next
	return outcome
}

// moveFor reports whether the accounts allow a change, and if so makes it in them.
func (l *Ledger) moveFor(layer *Layer, change chain.Change) bool {
	switch c := change.(type) {
	case *chain.Issue:
		return l.credit(layer, c.To, 0, c.Amount)
	case *chain.Redeem:
		issuer, left, ok := l.afford(layer, c.Issuer, 0, c.Amount)
		if ok {
			layer.setBalance(issuer, left)
		}
		return ok
	}
	return true
}
