package database

import (
	"fmt"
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
}

// NewScope checks a description of a scope.
func NewScope(described api.IndexScope) (Scope, error) {
	s := Scope{share: described.Share}
	switch {
	case s.share != nil && len(described.Accounts) > 0:
		return Scope{}, fmt.Errorf("an index holds some accounts or a share, not both")
	case s.share != nil && s.share.Index >= s.share.Of:
		return Scope{}, fmt.Errorf("shares are counted from 0, so there is no share %d of %d", s.share.Index, s.share.Of)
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

// Holds reports whether the account is in the scope.
func (s Scope) Holds(account chain.Address) bool {
	if s.share != nil {
		return api.ShareOf(account, s.share.Of) == s.share.Index
	}
	return s.accounts == nil || s.accounts[account]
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
	return r.Outcome.Settles() && (s.All() || slices.ContainsFunc(parties, func(p party) bool { return s.Holds(p.account) }))
}

// String is the same for equal scopes. The database remembers it.
func (s Scope) String() string {
	switch {
	case s.share != nil:
		return fmt.Sprintf("share %d/%d", s.share.Index, s.share.Of)
	case s.accounts != nil:
		var names []string
		for account := range maps.Keys(s.accounts) {
			names = append(names, account.String())
		}
		slices.Sort(names)
		return "accounts " + strings.Join(names, ",")
	}
	return "all accounts"
}
