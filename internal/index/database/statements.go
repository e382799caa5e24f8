package database

import (
	"context"
	"errors"
	"math/big"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// The database keeps no balances. A statement starts from one that a node gives, and undoes the rows in between.
// So it needs nothing from before its period, and does not mind where the index began or what it has dropped.

// ErrUnbalanced means that the rows cannot have led to a node's balance.
var ErrUnbalanced = errors.New("the index's payments do not agree with a node's balance")

// Statements sums up a span for accounts that owned so much after a partial block of the present chain, which the view must hold.
func (v *View) Statements(ctx context.Context, accounts []chain.Address, owned []chain.Amount, seq uint64, span Span) ([]api.Statement, error) {
	known := PositionOf(v.StoredSeq(seq)+1, 0)
	between, err := v.turnovers(ctx, accounts, Span{min(known, span.To), max(known, span.To)})
	if err != nil {
		return nil, err
	}
	statements, err := v.turnovers(ctx, accounts, span)
	for i := range statements {
		s, later := &statements[i], netOf(&between[i])
		if known < span.To {
			later.Neg(later)
		}
		closing := new(big.Int).Sub(new(big.Int).SetUint64(uint64(owned[i])), later)
		opening := new(big.Int).Sub(closing, netOf(s))
		if !opening.IsUint64() || !closing.IsUint64() {
			return nil, ErrUnbalanced
		}
		s.Opening, s.Closing = chain.Amount(opening.Uint64()), chain.Amount(closing.Uint64())
	}
	return statements, err
}

func netOf(s *api.Statement) *big.Int { return new(big.Int).Sub(&s.In.Amount.Int, &s.Out.Amount.Int) }

// turnovers returns statements without their balances.
func (v *View) turnovers(ctx context.Context, accounts []chain.Address, span Span) ([]api.Statement, error) {
	statements := make([]api.Statement, len(accounts))
	var keys []int64
	for i, account := range accounts {
		statements[i].Account, keys = account, append(keys, v.segments.keys(hashOf(&account, ""), span)...)
	}
	slices.Sort(keys)
	whole := v.segments.within(span)
	saved := slices.DeleteFunc(slices.Clone(keys), func(key int64) bool { return !whole[key>>hashBits] })
	for _, side := range []Side{Payee, Payer} {
		subtotals, err := v.subtotals(ctx, side, keys, saved, span)
		if err != nil {
			return nil, err
		}
		for _, s := range subtotals {
			if i := slices.Index(accounts, s.account); i >= 0 && side == Payee {
				s.addTo(&statements[i].In)
			} else if i >= 0 {
				s.addTo(&statements[i].Out)
			}
		}
	}
	return statements, nil
}

// within returns the numbers of the segments that lie wholly in a span.
func (all segments) within(span Span) map[int64]bool {
	whole := map[int64]bool{}
	for i, next := range all[1:] {
		if span.From <= PositionOf(max(all[i].firstSeq, 1), 0) && PositionOf(next.firstSeq, 0) <= span.To {
			whole[all[i].number] = true
		}
	}
	return whole
}
