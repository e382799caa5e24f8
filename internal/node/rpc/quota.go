package rpc

import (
	"sync/atomic"

	"kestrel/api"
	"kestrel/internal/limit"
	"kestrel/internal/transport/socket"
)

const (
	// fewCalls is as many as a wallet or a till has in flight.
	fewCalls = 8
	// fewPermits is as many of those as need a goroutine.
	fewPermits = 4
	// smallAnswer holds any error, and any receipt without its proof.
	smallAnswer = 2 << 10
)

// quota returns how many of some places, which all clients use, may be taken if the call is to
// have one. The last quarter is kept from busy connections, and the last eighth from crowds, so that no one client can shut the rest out.
func (c *call) quota(places int) int {
	switch {
	case c.caller.inFlight.Load() > fewCalls:
		return places - places/4
	case c.caller.source.isCrowd():
		return places - places/8
	}
	return places
}

// heldPermits counts how many permits of one of the node's semaphores a source has.
type heldPermits struct{ count atomic.Int64 }

// tryAcquire takes a permit, if the call's quota allows. There are too few of them to go by connections alone,
// so the last quarter and the last eighth are also kept from sources that already have many, or several.
func (h *heldPermits) tryAcquire(c *call, permits limit.Semaphore) bool {
	places := cap(permits)
	quota := c.quota(places)
	switch held := h.count.Add(1); {
	case held > fewConnections:
		quota = min(quota, places-places/4)
	case held > fewPermits:
		quota = min(quota, places-places/8)
	}
	acquired := permits.TryAcquire(quota)
	if !acquired {
		h.count.Add(-1)
	}
	return acquired
}

func (h *heldPermits) release(permits limit.Semaphore) {
	permits.Release()
	h.count.Add(-1)
}

// hold says why the node cannot keep a large answer until its client has read it. Refusing to read
// requests is not enough: calls that finish later were all let in while nothing was waiting.
func (c *call) hold(size int) *api.Error {
	if c.batch != nil {
		if c.batch.full() {
			return errLargeBatch()
		}
		size += c.batch.committed()
	}
	if c.session != nil && c.session.socket.Full() || size > socket.Allowance && c.caller.source.backlogs.Exhausted() {
		return errUnread()
	}
	return nil
}

func errUnread() *api.Error {
	return api.Errorf(api.CodeOverloaded, "too many answers are waiting to be read").After(retryHint)
}
