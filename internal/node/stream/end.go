package stream

import "kestrel/api"

// ended returns nil unless the operators have ended the chain. No subscription is live after that.
func (h *Hub) ended() *api.Error {
	if end := h.config.Replica.Ending().End(); end != nil {
		return api.Errorf(api.CodeEnded, "%v", end.Err())
	}
	return nil
}

// closeAll ends the live subscriptions. It needs the lock held.
func (h *Hub) closeAll(why *api.Error) {
	n := h.told.closing(why, true)
	for _, a := range h.directory.byFilter {
		for member := range a.members {
			h.remove(member)
			member.tell(n, nil)
		}
	}
}

// closing returns the notice that ends a subscription after this one.
func (n *notice) closing(why *api.Error, stale bool) *notice {
	last := n.repeat(api.EventEnded, stale)
	last.event.Error = why
	why.Data.AsOf = &api.AsOf{Position: last.head, Stale: stale}
	return last
}

// close ends a subscription that is not live.
func (s *Subscription) close(why *api.Error, stale bool) {
	if s.subscriber.Unsubscribe(s.id) {
		s.tell(s.told.closing(why, stale), nil)
	}
}
