package database

import (
	"iter"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// A party is one account on one side of a payment, however many of its legs name the account there.
//
// A payment's own row stands for at most one on each side. Any other has a row in the table parties.
// So a plain payment costs one row, and a fee one more.
type party struct {
	side    Side
	account chain.Address
	amount  chain.Amount
	// posted says that the amount did move.
	posted bool
}

// appendParties lists the payees before the payers. An issue or a redemption has a party only if it took effect.
func appendParties(parties []party, r *api.Receipt) []party {
	paid := r.Outcome == chain.Paid
	for _, side := range [...]Side{Payee, Payer} {
		for leg := range r.LegsToShow() {
			account, moves := leg.To, leg.Credits()
			if side == Payer {
				account, moves = leg.From, leg.Debits()
			}
			named := leg.Type == chain.Moved || moves && paid || leg.Debits() == leg.Credits() && account != chain.Address{}
			if !named {
				continue
			}
			at := slices.IndexFunc(parties, func(p party) bool { return p.side == side && p.account == account })
			if at < 0 {
				at, parties = len(parties), append(parties, party{side: side, account: account})
			}
			if moves && paid {
				parties[at].amount, parties[at].posted = parties[at].amount+leg.Amount, true
			}
		}
	}
	return parties
}

func partiesOf(r *api.Receipt) []party { return appendParties(make([]party, 0, 2), r) }

// accountsOf yields each account among some parties once.
func accountsOf(parties []party) iter.Seq[chain.Address] {
	return func(yield func(chain.Address) bool) {
		for i, p := range parties {
			if !slices.ContainsFunc(parties[:i], func(earlier party) bool { return earlier.account == p.account }) && !yield(p.account) {
				return
			}
		}
	}
}

// inOwnRow reports whether the payment's own row stands for the party.
func (p *party) inOwnRow(r *api.Receipt) bool {
	return r.Details.IsZero() || p.posted && (p.side == Payer && p.account == r.Payer || p.side == Payee && p.account == r.Payee && p.amount == r.Amount)
}

// spentColumn is what left the account of the payer that the row stands for, if that is not its amount.
func spentColumn(r *api.Receipt) any {
	if _, spent := r.Flows(r.Payer); spent != 0 && spent != r.Amount {
		return int64(spent)
	}
	return nil
}

var partyColumns = []string{"position", "time_ms", "amount", "account_key", "reference_key", "side", "outcome", "account", "reference"}

func (e *entry) appendPartyRows(rows [][]any) [][]any {
	r, in := e.Receipt, e.in
	if r.Details.IsZero() {
		return rows
	}
	for _, p := range e.parties {
		if p.inOwnRow(r) {
			continue
		}
		var amount any
		if p.posted {
			amount = int64(p.amount)
		}
		rows = append(rows, []any{
			int64(PositionOf(r.Seq, r.Index)), int64(r.Time), amount, in.key(hashOf(&p.account, "")), in.key(hashOf(&p.account, r.Reference)),
			string(p.side), r.Outcome.String(), p.account[:], r.Reference,
		})
	}
	return rows
}

// rowKeys returns the keys of a payment's own row. On a side where the row stands for no party,
// they are nil, or else have their last bit flipped, so that no query for the address finds it.
func (e *entry) rowKeys() (payer, payee, reference any) {
	r := e.Receipt
	key := func(side Side, account *chain.Address, reference string) any {
		if slices.ContainsFunc(e.parties, func(p party) bool { return p.side == side && p.inOwnRow(r) }) {
			return e.in.key(hashOf(account, reference))
		} else if e.sparse {
			return nil
		}
		return e.in.key(hashOf(account, reference) ^ 1)
	}
	return key(Payer, &r.Payer, ""), key(Payee, &r.Payee, ""), key(Payee, &r.Payee, r.Reference)
}

// spellOut sets the members that repeat a payment's details for readers of JSON.
func spellOut(p *api.IndexedPayment) {
	if p.Details.IsZero() {
		return
	}
	if p.Parts, p.Whole = slices.Collect(p.Postings()), p.Total(); p.IsCapture() || p.IsRelease() {
		p.OfHold = new(p.Capture())
	}
	if p.IsKeyChange() {
		p.OfKeys = new(p.KeyChange())
	}
}
