package ledger

import "kestrel/chain"

// This file is the only place that changes a balance, and holds every rule about moving money.

// A stagedBalance is what an account will have if the payment is paid.
type stagedBalance struct {
	address       chain.Address
	number        account // the layer's next numbers are for the accounts that the payment opens
	before, after chain.Amount
}

// Post tries the legs in order, each on the balances that the earlier ones leave. It writes nothing unless all are allowed.
func (x *execution) Post() (chain.Outcome, chain.Reason) {
	x.staged = x.staged[:0]
	for leg := range x.receipt.Legs() {
		if reason := x.stage(&leg); reason != 0 {
			return chain.Declined, reason
		}
	}
	for i := range x.staged {
		if s := &x.staged[i]; int(s.number) == x.layer.accounts {
			x.layer.open(s.address, s.after)
		} else if s.after != s.before {
			x.layer.setBalance(s.number, s.after)
		}
	}
	return chain.Paid, 0
}

// stage adds one leg to the staged balances, or returns why it is not allowed.
func (x *execution) stage(leg *chain.Posting) chain.Reason {
	if leg.Amount == 0 {
		return 0
	}
	if leg.Debits() {
		payer := x.find(&leg.From)
		if payer == nil || payer.after < leg.Amount {
			return chain.InsufficientFunds
		}
		if payer.after -= leg.Amount; x.belowReserve(payer) {
			return chain.PayerReserve
		}
	}
	if leg.Credits() {
		if payee := x.find(&leg.To); payee != nil {
			payee.after += leg.Amount // This cannot overflow, because the whole supply fits in an Amount.
		} else if x.belowReserve(x.open(&leg.To, leg.Amount)) {
			return chain.PayeeReserve
		}
	}
	return 0
}

// find returns an account's staged balance, or nil if there is no such account. It is good until the next find or open.
func (x *execution) find(address *chain.Address) *stagedBalance {
	for i := range x.staged {
		if x.staged[i].address == *address {
			return &x.staged[i]
		}
	}
	var hint Hint
	if *address == x.receipt.Payer {
		hint = x.parties.Payer
	} else if *address == x.receipt.Payee {
		hint = x.parties.Payee
	}
	number, exists := x.ledger.findHinted(x.layer, *address, hint)
	if !exists {
		return nil
	}
	balance := x.ledger.balance(x.layer, number)
	x.staged = append(x.staged, stagedBalance{*address, number, balance, balance})
	return &x.staged[len(x.staged)-1]
}

// open stages a new account, with the next number that is free.
func (x *execution) open(address *chain.Address, balance chain.Amount) *stagedBalance {
	number := account(x.layer.accounts)
	for i := range x.staged {
		number = max(number, x.staged[i].number+1)
	}
	x.staged = append(x.staged, stagedBalance{address: *address, number: number, after: balance})
	return &x.staged[len(x.staged)-1]
}

// belowReserve reports whether a balance is too low for its account. See [chain.Governance.FreeAccounts].
func (x *execution) belowReserve(s *stagedBalance) bool {
	g := x.layer.governance
	return s.after < g.Reserve && uint64(s.number) >= uint64(x.ledger.opening.Len())+g.FreeAccounts(x.ledger.opening.age+x.layer.seq)
}
