package rpc

import (
	"kestrel/api"
	"kestrel/internal/limit"
	"kestrel/internal/transport/socket"
)

const (
	// fewCalls is as many as a wallet or a till has in flight.
	fewCalls = 8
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

// tryAcquire takes a permit, if the call's quota allows.
func (c *call) tryAcquire(permits limit.Semaphore) bool {
	return permits.TryAcquire(c.quota(cap(permits)))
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
