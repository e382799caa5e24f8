package database

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
)

// A Scope is the set of accounts whose payments, in and out, an index holds. The zero Scope is all accounts.
type Scope struct {
	accounts map[chain.Address]bool
	share    *api.Share
	// spread are in no share. Each of their payments lies in the share of its other end, and so does a refund of it.
	spread []chain.Address
}

// NewScope checks a description of a scope.
func NewScope(described api.IndexScope) (Scope, error) {
	s := Scope{share: described.Share, spread: described.Spread}
	switch {
	case s.share != nil && len(described.Accounts) > 0:
		return Scope{}, errors.New("an index holds some accounts or a share, not both")
	case s.share != nil && s.share.Index >= s.share.Of:
		return Scope{}, fmt.Errorf("shares are counted from 0, so there is no share %d of %d", s.share.Index, s.share.Of)
	case len(s.spread) > 0 && s.share == nil, len(s.spread) > api.MaxSpread, s.Spreads(chain.Address{}):
		return Scope{}, fmt.Errorf("only an index of a share can spread accounts, and at most %d, none of which is zero", api.MaxSpread)
	case len(described.Accounts) > 0:
		s.accounts = map[chain.Address]bool{}
		for _, account := range described.Accounts {
			s.accounts[account] = true
		}
	}
	return s, nil
}

// All reports whether the scope is all accounts.
func (s Scope) All() bool { return s.accounts == nil && s.share == nil }

// Spreads reports whether each share has only a part of the account's payments.
func (s Scope) Spreads(account chain.Address) bool { return slices.Contains(s.spread, account) }

// Holds reports whether the account is in the scope.
func (s Scope) Holds(account chain.Address) bool {
	if s.share != nil {
		return s.inShare(account) && !s.Spreads(account)
	}
	return s.accounts == nil || s.accounts[account]
}

func (s Scope) inShare(account chain.Address) bool {
	return api.ShareOf(account, s.share.Of) == s.share.Index
}

// CheckGroups names a member that is outside the scope, if there is one.
func (s Scope) CheckGroups(groups ...*access.Group) error {
	for i := 0; i < len(groups) && !s.All(); i++ {
		if at := slices.IndexFunc(groups[i].Members, func(a chain.Address) bool { return !s.Holds(a) }); at >= 0 {
			return fmt.Errorf("this index does not hold %v, a member of the group %q", groups[i].Members[at], groups[i].Name)
		}
	}
	return nil
}

// MayLackRefundsOf reports whether a payment has a part of which the scope holds neither end, and so no refund.
func (s Scope) MayLackRefundsOf(r *chain.Receipt) bool {
	return r.Outcome == chain.Paid && r.HasLeg(func(leg chain.Posting) bool { return leg.Credits() && !s.Holds(leg.From) && !s.Holds(leg.To) })
}

// keeps reports whether a receipt gets a row. Duplicate and void receipts say nothing about their purchase.
func (s Scope) keeps(r *api.Receipt, parties []party) bool {
	return r.Outcome.Settles() && (s.All() || slices.ContainsFunc(parties, func(p party) bool { return s.Holds(p.account) || s.Spreads(p.account) }))
}

// isLean reports whether keys find only the scope's own accounts. Each key is a write that such a share, built for a whole country, cannot spare.
func (s Scope) isLean() bool { return len(s.spread) > 0 }

// findsAllOf reports whether keys find every row that names an account.
func (s Scope) findsAllOf(account chain.Address) bool { return !s.isLean() || s.Holds(account) }

// partiesOf returns those by which a receipt is to be found. A spread account is among them in just one share.
func (s Scope) partiesOf(r *api.Receipt) []party {
	return slices.DeleteFunc(partiesOf(r), func(p party) bool {
		return !s.findsAllOf(p.account) && (!s.Spreads(p.account) || !s.hasOtherEnd(r, p))
	})
}

// hasOtherEnd goes by the first leg that names the party on its side.
func (s Scope) hasOtherEnd(r *api.Receipt, p party) bool {
	for leg := range r.Legs() {
		// The signer of a capture that found no hold is shown as its payer, but nodes go by the payer that it names.
		if p.side == Payee && leg.To == p.account || p.side == Payer && r.Reason == chain.HoldClosed && leg.From != p.account {
			return s.inShare(leg.From)
		} else if p.side == Payer && leg.From == p.account {
			return s.inShare(leg.To)
		}
	}
	return false
}

// String is the same for equal scopes. The database remembers it.
func (s Scope) String() string {
	switch {
	case len(s.spread) > 0:
		return fmt.Sprintf("share %d/%d, spreading %s", s.share.Index, s.share.Of, listAccounts(slices.Values(s.spread)))
	case s.share != nil:
		return fmt.Sprintf("share %d/%d", s.share.Index, s.share.Of)
	case s.accounts != nil:
		return "accounts " + listAccounts(maps.Keys(s.accounts))
	}
	return "all accounts"
}

func listAccounts(accounts iter.Seq[chain.Address]) string {
	var names []string
	for account := range accounts {
		names = append(names, account.String())
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), ",")
}
