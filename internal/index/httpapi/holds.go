package httpapi

import (
	"context"

	"kestrel/api"
	"kestrel/chain"
)

func (q *queries) hold(p *params) query {
	var id chain.ID
	p.decode("id", &id)
	return func(ctx context.Context, s *snapshot) (any, error) {
		payment, err := s.find(ctx, id)
		if err != nil {
			return nil, err
		} else if payment.Hold == nil {
			return nil, badParameter("id", "that payment placed no hold")
		}
		// Every step names the hold's two accounts, so an index that has the hold has them all.
		steps, err := s.HoldSteps(ctx, []chain.ID{id}, s.visible.To)
		if err == nil {
			err = s.present(ctx, steps)
		}
		return api.HoldAnswer{Payment: payment, Steps: steps, AsOf: s.asOf}, err
	}
}
