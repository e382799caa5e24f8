package httpapi

import (
	"context"

	"kestrel/api"
	"kestrel/chain"
)

// A DoubtfulTally is from a book that may have refunds from before the index began.
type DoubtfulTally struct {
	Account chain.Address
	Payment chain.ID
	Book    chain.RefundBook
	Path    chain.TallyPath
}

// tally is open to whoever may see the payment. Beside that one's own tally, it shows only hashes.
func (q *queries) tally(p *params) query {
	var id chain.ID
	var payee chain.Address
	p.decode("id", &id)
	if p.decode("payee", &payee); payee == (chain.Address{}) {
		p.refuse("payee", "name the account that is to refund")
	}
	return func(ctx context.Context, s *snapshot) (_ any, err error) {
		original, err := s.find(ctx, id)
		if err != nil {
			return nil, err
		}
		if err := grantOf(ctx).refunder.check(payee, &original.Receipt.Receipt); err != nil {
			return nil, err
		}
		if _, isPayee := original.PartFor(payee); !isPayee {
			return nil, failure(api.IndexInvalid, "payee: the payment gave nothing to %v", payee)
		}
		if !s.scope.Holds(payee) && !s.scope.Spreads(payee) {
			return nil, failure(api.IndexNotHeld, "this index does not hold %v, and so lacks its refunds of other payments", payee)
		}
		answer := api.TallyAnswer{Epoch: s.Epoch, AsOf: s.asOf}
		answer.Book, answer.Path, err = s.Tally(ctx, payee, original.ID, s.visible.To)
		if err == nil && s.MayLackRefundsIn(answer.Book) {
			// This answer's refund may be overtaken. The libraries then ask again.
			q.Follower.RecallRefunds(ctx, DoubtfulTally{payee, original.ID, answer.Book, answer.Path})
		}
		return answer, err
	}
}
