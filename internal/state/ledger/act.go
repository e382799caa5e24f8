package ledger

import "kestrel/chain"

// Governance returns the state that acts have left after the layer.
func (y *Layer) Governance() *chain.Governance { return y.governance }

// executeAct runs an act, and moves the money of an issue or a redemption.
func (l *Ledger) executeAct(layer *Layer, r *chain.Receipt) (chain.Outcome, chain.Reason) {
	next, outcome, err := layer.governance.Execute(r.Act, chain.Place{Seq: layer.seq, Slot: layer.slot, Committee: layer.committee})
	reason := chain.ReasonFor(outcome, err)
	if outcome == chain.Paid {
		if reason = l.moveFor(layer, r.Act.Change); reason != 0 {
			next, outcome = layer.governance.Decline(r.Act), chain.Declined
		}
	}
	layer.governance = next
	return outcome, reason
}

// moveFor makes a change in the accounts, or returns why they do not allow it.
func (l *Ledger) moveFor(layer *Layer, change chain.Change) chain.Reason {
	switch c := change.(type) {
	case *chain.Issue:
		return l.credit(layer, c.To, 0, c.Amount)
	case *chain.Redeem:
		issuer, left, reason := l.afford(layer, c.Issuer, 0, c.Amount)
		if reason == 0 {
			layer.setBalance(issuer, left)
		}
		return reason
	}
	return 0
}
