package ledger

import (
	"iter"
	"runtime"
	"slices"

	"kestrel/chain"
)

// Parties says which accounts a payment is between, as far as that was known before its execution.
// An account of the base keeps its number for ever, so Parties never become wrong. The zero value knows neither.
type Parties struct{ Payer, Payee Hint }

// A Hint is an account's number plus one, or 0 if the base had no such account.
type Hint uint32

// Number returns the account's number, if it is known.
func (h Hint) Number() (number int, known bool) { return int(h) - 1, h != 0 }

// Resolve appends the receipts' Parties. Finding accounts is most of the work of executing
// a payment, and unlike the rest it can be done early, in any order.
func (l *Ledger) Resolve(parties []Parties, receipts []chain.Receipt) []Parties {
	for i := range l.accounts.warmed(receipts) {
		parties = append(parties, Parties{l.hint(receipts[i].Payer), l.hint(receipts[i].Payee)})
	}
	return parties
}

// Complete fills in the parties that are unknown, as far as Resolve can.
func (l *Ledger) Complete(parties []Parties, receipts []chain.Receipt) {
	for first := 0; first < len(parties); first += warmRun {
		run := parties[first:min(first+warmRun, len(parties))]
		if slices.ContainsFunc(run, func(p Parties) bool { return p.Payer == 0 || p.Payee == 0 }) {
			l.Resolve(run[:0], receipts[first:][:len(run)])
		}
	}
}

// Resolve is like Ledger.Resolve, but knows only the opening accounts.
func (o *Opening) Resolve(receipts []chain.Receipt) []Parties {
	hint := func(address chain.Address) Hint {
		if number, ok := o.Find(address); ok {
			return Hint(number + 1)
		}
		return 0
	}
	parties := make([]Parties, len(receipts))
	for i := range o.Warmed(receipts) {
		parties[i] = Parties{hint(receipts[i].Payer), hint(receipts[i].Payee)}
	}
	return parties
}

func (l *Ledger) hint(address chain.Address) Hint {
	if number, ok := l.find(l.base, address); ok {
		return Hint(number + 1)
	}
	return 0
}

// findHinted looks for an account only if the hint does not name it. It may have been opened since.
func (l *Ledger) findHinted(at *Layer, address chain.Address, hint Hint) (account, bool) {
	if hint != 0 {
		return account(hint - 1), true
	}
	return l.find(at, address)
}

// withBalances yields the payments' indexes, having fetched their balances into the caches as Opening.Warmed does.
func (l *Ledger) withBalances(parties []Parties) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range parties {
			if i%warmRun == 0 {
				l.warmBalances(parties[i:min(i+warmRun, len(parties))])
			}
			if !yield(i) {
				return
			}
		}
	}
}

func (l *Ledger) warmBalances(parties []Parties) {
	var sum chain.Amount
	for _, p := range parties {
		if p.Payer != 0 && p.Payee != 0 {
			sum += l.accounts.balance(account(p.Payer-1)) + l.accounts.balance(account(p.Payee-1))
		}
	}
	runtime.KeepAlive(sum)
}
