package httpapi

import (
	"context"

	"kestrel/api"
	"kestrel/chain"
)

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
		return answer, err
	}
}
