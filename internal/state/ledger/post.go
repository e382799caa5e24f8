package ledger

import "kestrel/chain"

// This file is the only place that changes a balance or held money, and holds every rule about moving it.

// Post tries the legs in order, each on the balances that the earlier ones leave.
func (x *execution) Post() (chain.Outcome, chain.Reason) {
	for leg := range x.receipt.Legs() {
		if reason := x.stage(&leg); reason != 0 {
			x.begin(x.receipt, x.preview)
			x.unsure = true
			return chain.Declined, reason
		}
	}
	return chain.Paid, 0
}

// stage adds one leg to the staged accounts, or returns why it is not allowed.
func (x *execution) stage(leg *chain.Posting) (reason chain.Reason) {
	if leg.Amount == 0 {
		return 0
	}
	if reason = x.frozen(leg); reason == 0 && x.isOdd(leg) {
		reason = chain.OddAmount
	}
	if reason == 0 && (leg.Debits() || leg.Type == chain.Held) {
		reason = x.debit(leg)
	}
	if reason == 0 && leg.Credits() {
		reason = x.credit(leg)
	}
	return reason
}

// frozen returns why a freeze stops a leg, or zero.
func (x *execution) frozen(leg *chain.Posting) chain.Reason {
	switch signer := x.receipt.Payer; {
	case leg.Type == chain.Noted:
	case x.Flags(leg.From)&chain.FrozenPaying != 0 && !x.receipt.IsSeizure():
		return chain.PayerFrozen
	case leg.Type == chain.Captured && leg.To != signer && x.Flags(signer)&chain.FrozenPaying != 0: // It would give away what it is owed.
		return chain.PayerFrozen
	case x.Flags(leg.To)&chain.FrozenReceiving != 0:
		return chain.PayeeFrozen
	}
	return 0
}

// isOdd reports whether a leg breaks the rule of [chain.Governance.Unit].
func (x *execution) isOdd(leg *chain.Posting) bool {
	unit := x.layer.governance.Unit
	odd := leg.Amount.Odd(unit)
	if odd == 0 || leg.Type == chain.Noted || leg.Type == chain.Captured { // A capture keeps to its hold's unit.
		return false
	}
	x.unsure = true // A trial vouches only that a balance is enough, and this depends on its last digits.
	payer := x.find(&leg.From)
	return !leg.Debits() || payer == nil || payer.after.Odd(unit) != odd
}

func (x *execution) debit(leg *chain.Posting) chain.Reason {
	payer := x.find(&leg.From)
	if payer == nil {
		return chain.InsufficientFunds
	}
	source := &payer.after
	if leg.Type == chain.Captured {
		source = &x.loadStanding(payer).Held
	} else {
		payer.debited = true
	}
	if *source < leg.Amount {
		return chain.InsufficientFunds
	}
	*source -= leg.Amount
	payer.lowest = min(payer.lowest, payer.after)
	switch {
	case leg.Type == chain.Captured:
	case x.belowReserve(payer.before.number, payer.after):
		return chain.PayerReserve
	case x.belowStorageReserve(payer) && !(x.receipt.IsSeizure() && x.layer.Protocol().Rules().SeizesReserves):
		return chain.StorageReserve
	case leg.Type == chain.Held:
		x.loadStanding(payer).Held += leg.Amount
	}
	return 0
}

func (x *execution) credit(leg *chain.Posting) chain.Reason {
	payee := x.find(&leg.To)
	if payee == nil {
		if payee = x.open(&leg.To); x.belowReserve(payee.before.number, leg.Amount) {
			return chain.PayeeReserve
		}
	}
	payee.after += leg.Amount // This cannot overflow, because the whole supply fits in an Amount.
	return 0
}

func (x *execution) CheckPayees(parts []chain.Part) chain.Reason {
	next := account(x.layer.accounts + x.staged.opened)
	for i := range parts {
		switch payee := x.find(&parts[i].Payee); {
		case payee == nil:
			x.unsure = true // Earlier payments may use up the free accounts.
			if x.belowReserve(next, parts[i].Amount) {
				return chain.PayeeReserve
			}
			next++
		case payee.standing.Flags&chain.FrozenReceiving != 0:
			return chain.PayeeFrozen
		}
	}
	return 0
}

// Release gives back no more than is held, so no kind's mistake can create money.
func (x *execution) Release(address chain.Address, amount chain.Amount) {
	if a := x.find(&address); a != nil {
		amount = min(amount, x.loadStanding(a).Held)
		a.standing.Held, a.after = a.standing.Held-amount, a.after+amount
	}
}

// belowReserve reports whether a balance is too low for its account. See [chain.Governance.FreeAccounts].
func (x *execution) belowReserve(number account, balance chain.Amount) bool {
	g := x.layer.governance
	return balance < g.Reserve && uint64(number) >= uint64(x.ledger.opening.Len())+g.FreeAccounts(x.ledger.opening.age+x.layer.seq)
}

// postPlain pays a plain payment between two known accounts without flags, unless a rule may forbid it.
// That is nearly every payment, and it needs no staging.
func (x *execution) postPlain(amount chain.Amount, p *preview) (paid bool) {
	x.layer.balances.reserve(2)
	from, to := x.layer.claim(&p.sides[0]), x.layer.claim(&p.sides[1])
	if from.flags|to.flags != 0 || from.balance < amount || amount.Odd(x.layer.governance.Unit) != 0 || x.belowReserve(from.number, from.balance-amount) {
		return false
	}
	from.balance -= amount
	to.balance += amount
	return true
}

// postShortcut is postPlain for a payment with a shortcut. It returns no outcome if a rule may forbid it, unless that is plain to see.
func (x *execution) postShortcut(p *preview) (chain.Outcome, chain.Reason) {
	s, layer := p.shortcut, x.layer
	layer.balances.reserve(2 + len(s.parts))
	from, to := layer.claim(&p.sides[0]), layer.claim(&p.sides[1])
	var others [chain.MaxParts]*balanceCell
	flags := from.flags | to.flags
	for i := range s.parts {
		others[i] = layer.claim(&s.parts[i].to)
		flags |= others[i].flags
	}
	switch {
	case flags != 0:
		return 0, 0
	case from.balance < s.amount && !s.Fenced:
		return chain.Declined, chain.InsufficientFunds
	case from.balance < s.total || x.belowReserve(from.number, from.balance-s.total):
		return 0, 0
	}
	from.balance -= s.total
	to.balance += s.amount
	for i := range s.parts {
		others[i].balance += s.parts[i].amount
	}
	return chain.Paid, 0
}
