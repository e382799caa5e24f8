package ledger

import (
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
	var addresses [2 * warmRun]*chain.Address
	var hints [2 * warmRun]Hint
	for ; len(receipts) > 0; receipts = receipts[min(warmRun, len(receipts)):] {
		run := receipts[:min(warmRun, len(receipts))]
		for i := range run {
			addresses[2*i], addresses[2*i+1] = &run[i].Payer, &run[i].Payee
		}
		l.accounts.findAll(hints[:], addresses[:2*len(run)])
		for i := range run {
			parties = append(parties, Parties{hints[2*i], hints[2*i+1]})
		}
	}
	return parties
}

// Complete fills in the parties that are unknown, as far as Resolve can.
func (l *Ledger) Complete(parties []Parties, receipts []chain.Receipt) {
	for i := range parties {
		if parties[i].Payer == 0 {
			parties[i].Payer = l.accounts.hint(&receipts[i].Payer)
		}
		if parties[i].Payee == 0 {
			parties[i].Payee = l.accounts.hint(&receipts[i].Payee)
		}
	}
}

// ResolvePast is like Resolve for a partial block that may lie far below the base. It leaves out
// every account that the receipts do not show to be older than that partial block.
//
// An account that paid more than nothing, and that these receipts had not credited, is older. So are all with lower numbers.
// Of a full partial block that leaves out hardly any.
func (l *Ledger) ResolvePast(receipts []chain.Receipt) []Parties {
	parties := l.Resolve(make([]Parties, 0, len(receipts)), receipts)
	newest, credited := Hint(l.opening.Len()), map[Hint]bool{}
	for i, p := range parties {
		r := &receipts[i]
		for leg := range r.Legs() {
			if p.Payer > newest && r.Outcome == chain.Paid && leg.Debits() && leg.Amount > 0 && leg.From == r.Payer && !credited[p.Payer] {
				newest = p.Payer
			}
			payee := p.Payee
			if leg.To != r.Payee {
				payee = l.accounts.hint(&leg.To)
			}
			if payee > newest {
				credited[payee] = true
			}
		}
	}
	for i := range parties {
		parties[i].KeepFirst(int(newest))
	}
	return parties
}

// KeepFirst forgets the numbers of all but the first so many accounts.
func (p *Parties) KeepFirst(accounts int) {
	if int(p.Payer) > accounts {
		p.Payer = 0
	}
	if int(p.Payee) > accounts {
		p.Payee = 0
	}
}

// Name is the reverse of Resolve: it sets the addresses of the accounts that the parties give by number, and reports whether
// all of those exist after a layer. It then clears the numbers that are not the base's, so that the parties are fit for Execute.
func (l *Ledger) Name(at *Layer, receipts []chain.Receipt, parties []Parties) (exist bool) {
	for i := range parties {
		if i%warmRun == 0 {
			l.opening.warmRows(parties[i:min(i+warmRun, len(parties))])
		}
		p := &parties[i]
		if int(max(p.Payer, p.Payee)) > at.accounts {
			return false
		}
		if p.Payer != 0 {
			receipts[i].Payer = l.address(at, account(p.Payer-1))
		}
		if p.Payee != 0 {
			receipts[i].Payee = l.address(at, account(p.Payee-1))
		}
		p.KeepFirst(l.accounts.count)
	}
	return true
}

func (l *Ledger) address(at *Layer, number account) chain.Address {
	switch n := int(number); {
	case n < l.opening.Len():
		return l.opening.Address(n)
	case n < l.accounts.count:
		return l.accounts.sectionOf(number).laterAddress(number)
	}
	for layer := at; ; layer = layer.below() {
		if first := layer.accounts - len(layer.addresses); int(number) >= first {
			return layer.addresses[int(number)-first]
		}
	}
}
