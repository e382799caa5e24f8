package stream

import (
	"kestrel/api"
	"kestrel/chain"
)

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

// qualify returns the notice, or for a revocation of which the node may not hold all the subscription's receipts, one that says so.
func (s *Subscription) qualify(n *notice) *notice {
	if s.covers == nil || n.event.Type != api.EventRevoked || s.covers(n.event.Position.Seq+1) == nil && !s.movesIn(n.frames) {
		return n
	}
	own := &notice{event: n.event, frames: n.frames, head: n.head, at: n.at, backlog: n.backlog}
	own.event.Incomplete = true
	return own
}

// movesIn reports whether one of the accounts may have changed its home in time for one of some partial blocks.
func (s *Subscription) movesIn(frames []*chain.Frame) bool {
	for _, frame := range frames[:max(len(frames)-1, 0)] {
		for i := range frame.Receipts {
			if mover, moves := frame.Receipts[i].Mover(); moves {
				if _, followed := s.accounts[mover]; followed {
					return true
				}
			}
		}
	}
	return false
}
