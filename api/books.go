package api

import "kestrel/chain"

// This file holds the values of an index's books, which docs/books.md describes.

// MethodBalances takes BalancesParams, and returns Balances.
const MethodBalances = "kestrel_balances"

// One call of MethodBalances takes up to MaxBalances accounts. Each BalancesPerCall of them count as one more call.
const MaxBalances, BalancesPerCall = 250, 64

// BalancesParams asks for the final balances of several accounts.
type BalancesParams struct {
	Accounts  []chain.Address `json:"accounts"`
	NotBefore uint64          `json:"not_before,omitzero"`
}

// Balances has what each account owns, with its held money, as of one final block.
type Balances struct {
	Owned []chain.Amount `json:"owned"`
	AsOf  AsOf           `json:"as_of"`
}

// A Period is the time that an answer covers: from From up to, but not including, To.
type Period struct {
	From Timestamp `json:"from"`
	To   Timestamp `json:"to"`
	// Complete says that this is all that was asked for. Otherwise To is just after the index's latest final block.
	Complete bool `json:"complete"`
	// RefundsIncomplete is as in DayTotals, for entries and settlements. A settlement also has it if such a refund may have been of a fee.
	RefundsIncomplete bool `json:"refunds_incomplete,omitzero"`
}

// A Statement sums up an account's final payments in a period. Its balances include held money, which is still its payer's.
type Statement struct {
	Account chain.Address `json:"account"`
	Opening chain.Amount  `json:"opening"`
	In      Total         `json:"in"`
	Out     Total         `json:"out"`
	Closing chain.Amount  `json:"closing"`
}

// A StatementPage has an account's statement, or those of some of a group's members, by rising address.
type StatementPage struct {
	Period
	Currency   string      `json:"currency"`
	Statements []Statement `json:"statements"`
	Next       string      `json:"next,omitempty"`
	AsOf       IndexAsOf   `json:"as_of"`
}

// The kinds of an Entry.
const (
	EntryPayment    = "payment"
	EntryPart       = "part" // of a split or a capture, beside the payee's own: a fee, for example
	EntryCapture    = "capture"
	EntryRefund     = "refund" // as IndexedPayment.IsRefund defines it
	EntryIssue      = "issue"
	EntryRedemption = "redemption"
	EntrySeizure    = "seizure"
)

// An Entry is one change of an account's balance. A payment can make several.
type Entry struct {
	Time  Timestamp `json:"time"`
	Block uint64    `json:"block"`
	ID    chain.ID  `json:"id"`
	// Leg tells a payment's entries apart, together with Out.
	Leg  int    `json:"leg,omitzero"`
	Kind string `json:"kind"`
	// Out says that the amount left the account.
	Out    bool         `json:"out,omitzero"`
	Amount chain.Amount `json:"amount"`
	// Other is the account on the other side. An issue and a redemption have none.
	Other     chain.Address `json:"other,omitzero"`
	Reference string        `json:"reference"`
	Refunds   chain.ID      `json:"refunds,omitzero"`
}

// An EntryPage has the entries of some payments, the oldest first. It may be empty although another follows.
type EntryPage struct {
	Period
	Entries []Entry   `json:"entries"`
	Next    string    `json:"next,omitempty"`
	AsOf    IndexAsOf `json:"as_of"`
}

// EntryKind returns the kind of the entries for a payment's posting with a number, from 0.
func EntryKind(r *chain.Receipt, isRefund bool, number int, posting chain.Posting) string {
	switch {
	case number > 0:
		return EntryPart
	case isRefund:
		return EntryRefund
	case posting.Type == chain.Captured:
		return EntryCapture
	case posting.Type == chain.Issued:
		return EntryIssue
	case posting.Type == chain.Redeemed:
		return EntryRedemption
	case r.IsSeizure():
		return EntrySeizure
	}
	return EntryPayment
}

// AppendEntries appends what the payment did to an account's balance.
func (p *IndexedPayment) AppendEntries(entries []Entry, account chain.Address) []Entry {
	entry := Entry{Time: p.Time, Block: p.Block, ID: p.ID, Reference: p.Reference}
	if p.IsRefund {
		entry.Refunds = p.Refunds
	}
	for posting := range p.Postings() {
		entry.Kind, entry.Amount = EntryKind(&p.Receipt.Receipt, p.IsRefund, entry.Leg, posting), posting.Amount
		if posting.Amount > 0 && posting.Debits() && posting.From == account {
			entry.Out, entry.Other = true, posting.To
			entries = append(entries, entry)
		}
		if posting.Amount > 0 && posting.Credits() && posting.To == account {
			entry.Out, entry.Other = false, posting.From
			entries = append(entries, entry)
		}
		entry.Leg++
	}
	return entries
}

// A Group is a named set of accounts.
type Group struct {
	Name    string `json:"name"`
	Members int    `json:"members"`
}

// Groups lists those that the caller's token is for.
type Groups struct {
	Groups []Group   `json:"groups"`
	AsOf   IndexAsOf `json:"as_of"`
}

// IssuerPrefix and an issuer's address in lower case make its name in a Settlement. No group can have such a name.
const IssuerPrefix = "issuer:"

// A Settlement reports a period's fees, and its flows between groups and issuers.
type Settlement struct {
	Period
	Currency string    `json:"currency"`
	Parties  []Party   `json:"parties"`
	AsOf     IndexAsOf `json:"as_of"`
}

// A Party is a group or an issuer.
type Party struct {
	Name string `json:"name"`
	// Fees are the parts of splits and captures that its accounts received, and FeesRefunded what they gave back of such parts.
	Fees         Total `json:"fees"`
	FeesRefunded Total `json:"fees_refunded"`
	// Issued and Redeemed are zero for a group.
	Issued   Total `json:"issued"`
	Redeemed Total `json:"redeemed"`
	// Position is what its side received from everybody else, less what it paid or issued to them, and may be negative. A group's
	// side includes the issuers among its members, and an issuer's the groups that it is in. So it is what the other banks owe a bank.
	// Only an index of all accounts gives one, and none of 0.4.0 does.
	Position *Sum `json:"position,omitzero"`
	// Flows leave out what stayed within the party. For a group they add up to the change in its members' balances.
	Flows []Flow `json:"flows"`
}

// A Flow adds up the postings between a party and some other accounts. New money comes from its issuer.
type Flow struct {
	// With names all the groups and the issuer that those accounts belong to. It is empty for everybody else.
	With []string `json:"with"`
	In   Total    `json:"in"`
	Out  Total    `json:"out"`
	// Net is In less Out, and may be negative.
	Net Sum `json:"net"`
}
