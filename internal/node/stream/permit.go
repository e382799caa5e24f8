package stream

import "kestrel/api"

// permitInterval is how many notices a subscription without receipts goes between two checks of its permit: a few seconds' worth.
const permitInterval = 64

// Require makes the subscription end with the permit's error, once there is one. The permit is asked
// before each event with receipts, and now and then besides. Call it before CatchUp.
func (s *Subscription) Require(permit func() *api.Error) { s.permit = permit }

func (s *Subscription) checkPermit(due bool) *api.Error {
	if !due || s.permit == nil {
		return nil
	}
	return s.permit()
}
