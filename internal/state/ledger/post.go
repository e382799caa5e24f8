package ledger

import (
	"slices"

	"kestrel/chain"
)

// This file is the only place that changes a balance, and holds every rule about moving money.

// A stagedBalance is what an account will have if the payment is paid.
type stagedBalance struct {
	number        account // the layer's next numbers are for the accounts that the payment opens
	before, after chain.Amount
}

// A party is an account on one side of a leg. It has no address if the money comes from outside the ledger, or leaves it.
type party struct {
	address *chain.Address
	hint    Hint
}

// Post tries the legs in order, each on the balances that the earlier ones leave. It writes nothing unless all are allowed.
func (x *execution) Post() (chain.Outcome, chain.Reason) {
	x.staged, x.opened = x.staged[:0], x.opened[:0]
	var reason chain.Reason
	if r := x.receipt; r.IsPlain() { // Copying and comparing the addresses would add half to the cost of a plain payment.
		reason = x.stage(party{&r.Payer, x.parties.Payer}, party{&r.Payee, x.parties.Payee}, r.Amount)
	} else {
		reason = x.stageLegs()
	}
	if reason != 0 {
		return chain.Declined, reason
	}
	for i := range x.opened {
		x.layer.open(x.opened[i])
	}
	for _, s := range x.staged {
		if s.after != s.before {
			x.layer.setBalance(s.number, s.after)
		}
	}
	return chain.Paid, 0
}

func (x *execution) stageLegs() (reason chain.Reason) {
	for leg := range x.receipt.Legs() {
		if reason = x.stage(x.party(&leg.From, leg.Debits()), x.party(&leg.To, leg.Credits()), leg.Amount); reason != 0 {
			break
		}
	}
	return reason
}

func (x *execution) party(address *chain.Address, inLedger bool) party {
	switch {
	case !inLedger:
		return party{}
	case *address == x.receipt.Payer:
		return party{address, x.parties.Payer}
	case *address == x.receipt.Payee:
		return party{address, x.parties.Payee}
	}
	return party{address: address}
}

// stage adds one leg to the staged balances, or returns why it is not allowed.
func (x *execution) stage(from, to party, amount chain.Amount) chain.Reason {
	if amount == 0 {
		return 0
	}
	if from.address != nil {
		payer := x.find(from)
		if payer == nil || payer.after < amount {
			return chain.InsufficientFunds
		}
		if payer.after -= amount; x.belowReserve(payer) {
			return chain.PayerReserve
		}
	}
	if to.address != nil {
		payee := x.find(to)
		opens := payee == nil
		if opens {
			x.opened = append(x.opened, *to.address)
			payee = x.find(to)
		}
		// This cannot overflow, because the whole supply fits in an Amount.
		if payee.after += amount; opens && x.belowReserve(payee) {
			return chain.PayeeReserve
		}
	}
	return 0
}

// find returns an account's staged balance, or nil if there is no such account. It is good until the next call.
func (x *execution) find(p party) *stagedBalance {
	number, exists := x.ledger.findHinted(x.layer, p.address, p.hint)
	if !exists {
		i := slices.Index(x.opened, *p.address)
		if i < 0 {
			return nil
		}
		number = account(x.layer.accounts + i)
	}
	for i := range x.staged {
		if x.staged[i].number == number {
			return &x.staged[i]
		}
	}
	var balance chain.Amount
	if exists {
		balance = x.ledger.balance(x.layer, number)
	}
	x.staged = append(x.staged, stagedBalance{number, balance, balance})
	return &x.staged[len(x.staged)-1]
}

// belowReserve reports whether a balance is too low for its account. See [chain.Governance.FreeAccounts].
func (x *execution) belowReserve(s *stagedBalance) bool {
	g := x.layer.governance
	return s.after < g.Reserve && uint64(s.number) >= uint64(x.ledger.opening.Len())+g.FreeAccounts(x.ledger.opening.age+x.layer.seq)
}
