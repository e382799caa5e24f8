package indexbench

import (
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// A Scope says which accounts a database should hold. It uses none of the index's code.
type Scope struct {
	Share  api.Share
	Spread []chain.Address
}

func (h *Scope) inShare(account chain.Address) bool {
	return api.ShareOf(account, h.Share.Of) == h.Share.Index
}

func (h *Scope) has(account chain.Address) bool {
	return account != chain.Address{} && h.inShare(account) && !slices.Contains(h.Spread, account)
}

// counts reports whether the database has an account's end of a leg.
func (h *Scope) counts(account, other chain.Address) bool {
	return h.has(account) || slices.Contains(h.Spread, account) && h.inShare(other)
}

// sift returns those of a partial block's receipts that should have a row.
func (h *Scope) sift(receipts []api.Receipt) []api.Receipt {
	return slices.DeleteFunc(receipts, func(r api.Receipt) bool { return !r.Outcome.Settles() || h.Share.Of > 1 && !h.concern(&r) })
}

// concern leaves out the payer that a capture of no hold names, as histories do.
func (h *Scope) concern(r *api.Receipt) bool {
	return r.HasLeg(func(leg chain.Posting) bool {
		return h.counts(leg.To, leg.From) || r.Reason != chain.HoldClosed && h.counts(leg.From, leg.To)
	})
}

// firstPayee decides where all that a spread account pays in one payment is counted.
func firstPayee(r *api.Receipt) chain.Address {
	for leg := range r.Legs() {
		return leg.To
	}
	return chain.Address{}
}
