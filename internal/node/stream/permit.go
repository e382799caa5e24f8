package stream

import "kestrel/api"

// permitInterval is how many notices a subscription without receipts goes between two checks of its permit: a few seconds' worth.
const permitInterval = 64

// Require makes the subscription end with the permit's error, once there is one. The permit is asked
// before each event with receipts, and now and then besides. Call it before CatchUp.
func (s *Subscription) Require(permit func() *api.Error) { s.permit = permit }

// Within makes the subscription end, with the check's error, just before the first partial block that fails it. Its cursor then leads on
// without a gap at another node. If that is the next one already, it ends the subscription in silence, and returns the error. The check may be nil.
func (s *Subscription) Within(check func(seq uint64) *api.Error) *api.Error {
	// A node that has yet to see a move, has missed it, or has another branch, cannot judge until it has brought the cursor onto its own chain.
	if s.covers = check; check == nil || s.subscriber.hub.config.Feed.Lacks(s.cursor) {
		return nil
	}
	refusal := check(s.cursor.Head() + 1)
	if refusal != nil {
		s.subscriber.Unsubscribe(s.id)
	}
	return refusal
}

// checkPermit returns why the subscription may not be told a notice. The permit is asked only if it is due.
func (s *Subscription) checkPermit(n *notice, due bool) *api.Error {
	if s.covers != nil && n.event.Type == api.EventPartial {
		if refusal := s.covers(n.event.Position.Seq); refusal != nil {
			return refusal
		}
	}
	if !due || s.permit == nil {
		return nil
	}
	return s.permit()
}
