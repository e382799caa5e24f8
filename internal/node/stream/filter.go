package stream

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// A filter chooses what a subscription's events carry.
type filter struct {
	accounts map[chain.Address]struct{} // if not nil, the only test
	share    api.Share                  // otherwise this; Of is 0 for no receipts
	payers   bool                       // the share is of both ends of a leg
	spread   []chain.Address            // as in api.SubscribeParams
	signed   bool
	compact  bool // as the subscriber is
	// endings marks the accounts' last bytes. It spares a scan nearly all its look-ups.
	endings [256]bool
	// key is the same for equal filters.
	key [sha256.Size]byte
}

const (
	mostAccounts = 10_000
	// shareWeight is what a share counts against Limits.Accounts: the hub cannot
	// look shares up, and has to try each one on every receipt.
	shareWeight = 500
)

func newFilter(p *api.SubscribeParams, of *Subscriber) (*filter, *api.Error) {
	f := &filter{signed: p.Signed, compact: of.Compact}
	switch {
	case len(p.Accounts) > mostAccounts:
		return nil, api.Errorf(api.CodeOversized, "a subscription follows at most %d accounts: use a share", mostAccounts)
	case p.Accounts != nil && p.Share != nil:
		return nil, api.Errorf(api.CodeInvalidParams, "give accounts or a share, not both")
	case p.Share != nil && p.Share.Index >= p.Share.Of:
		return nil, api.Errorf(api.CodeInvalidParams, "a share's index is below its count")
	case len(p.Spread) > api.MaxSpread || len(p.Spread) > 0 && p.Share == nil:
		return nil, api.Errorf(api.CodeInvalidParams, "spread goes with a share, and has at most %d accounts", api.MaxSpread)
	case p.NoReceipts:
		p.Accounts = nil
	case p.Accounts != nil && len(p.Accounts) == 0: // It keeps none.
	case len(p.Accounts) > 0:
		p.Accounts = Distinct(p.Accounts)
		f.accounts = make(map[chain.Address]struct{}, len(p.Accounts))
	case p.Share != nil:
		f.share, f.payers, f.spread = *p.Share, p.Payers, Distinct(p.Spread)
	default:
		f.share.Of = 1
	}
	description := fmt.Append(nil, f.share, f.payers, f.spread, f.signed, f.compact)
	for _, account := range p.Accounts {
		f.accounts[account], f.endings[account[len(account)-1]] = struct{}{}, true
		description = append(description, account[:]...)
	}
	f.key = sha256.Sum256(description)
	return f, nil
}

// Distinct returns the accounts in order and without repeats, in a slice no larger than they need.
// A subscription is charged for these, so it must hold and check no more.
func Distinct(accounts []chain.Address) []chain.Address {
	sorted := slices.Clone(accounts)
	slices.SortFunc(sorted, func(a, b chain.Address) int { return bytes.Compare(a[:], b[:]) })
	return slices.Clone(slices.Compact(sorted))
}

func (f *filter) weight() int {
	if f.share.Of > 1 || len(f.spread) > 0 {
		return shareWeight
	}
	return len(f.accounts)
}

// A match is a receipt that passed a filter.
type match struct {
	frame *chain.Frame
	index int
}

func (m match) receipt() *chain.Receipt { return &m.frame.Receipts[m.index] }

// scan tries the filter on every receipt.
func (f *filter) scan(frames []*chain.Frame) (matches []match) {
	if f.accounts == nil && f.share.Of == 0 {
		return nil
	}
	for _, frame := range frames {
		for i := range frame.Receipts {
			if r := &frame.Receipts[i]; r.IsPlain() && f.keepsLeg(&r.Payer, &r.Payee) || !r.IsPlain() && f.keeps(r) {
				matches = append(matches, match{frame, i})
			}
		}
	}
	return matches
}

func (f *filter) keeps(r *chain.Receipt) bool {
	return r.HasLeg(func(leg chain.Posting) bool { return f.keepsLeg(&leg.From, &leg.To) })
}

func (f *filter) keepsLeg(from, to *chain.Address) bool {
	if f.accounts == nil {
		return api.ShareOf(*to, f.share.Of) == f.share.Index && !slices.Contains(f.spread, *to) ||
			f.payers && (api.ShareOf(*from, f.share.Of) == f.share.Index || slices.Contains(f.spread, *from))
	}
	return f.follows(from) || f.follows(to)
}

func (f *filter) follows(account *chain.Address) (found bool) {
	if f.endings[account[len(account)-1]] {
		_, found = f.accounts[*account]
	}
	return found
}
