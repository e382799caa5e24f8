package indexbench

import (
	"maps"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// A Scope says which accounts a database should hold: those of a share, and unless Home is zero only while they are in that.
type Scope struct {
	Share  api.Share
	Spread []chain.Address
	Home   chain.Address
}

// holdings follows a scope from the genesis on, without any of the index's code.
type holdings struct {
	Scope
	// homes are those before the partial block that is being read, and moved the ones that it changes.
	homes, moved map[chain.Address]chain.Address
}

func (h *holdings) inShare(account chain.Address) bool {
	return api.ShareOf(account, h.Share.Of) == h.Share.Index
}

func (h *holdings) has(account chain.Address) bool {
	return account != chain.Address{} && h.inShare(account) && !slices.Contains(h.Spread, account) && (h.Home == chain.Address{} || h.homes[account] == h.Home)
}

// counts reports whether the database has an account's end of a leg.
func (h *holdings) counts(account, other chain.Address) bool {
	return h.has(account) || slices.Contains(h.Spread, account) && h.inShare(other)
}

// sift returns those of a partial block's receipts that should have a row.
func (h *holdings) sift(receipts []api.Receipt) []api.Receipt {
	for i := range receipts {
		if account, moves := receipts[i].Mover(); moves {
			before, again := h.moved[account]
			if !again {
				before = h.homes[account]
			}
			h.moved[account] = receipts[i].HomeAfter(before)
		}
	}
	all := h.Share.Of == 1 && h.Home == chain.Address{}
	return slices.DeleteFunc(receipts, func(r api.Receipt) bool { return !r.Outcome.Settles() || !all && !h.concern(&r) })
}

// concern leaves out the payer that a capture of no hold names, as histories do.
func (h *holdings) concern(r *api.Receipt) bool {
	return r.HasLeg(func(leg chain.Posting) bool {
		return h.counts(leg.To, leg.From) || r.Reason != chain.HoldClosed && h.counts(leg.From, leg.To)
	})
}

// settle goes on to the next partial block.
func (h *holdings) settle() {
	maps.Copy(h.homes, h.moved)
	clear(h.moved)
}

// firstPayee decides where all that a spread account pays in one payment is counted.
func firstPayee(r *api.Receipt) chain.Address {
	for leg := range r.Legs() {
		return leg.To
	}
	return chain.Address{}
}
