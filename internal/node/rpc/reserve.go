package rpc

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// A WebSocket may make reserveBurst calls of each method from the reserve at once, and one more in each reserveInterval.
	// That covers a client's dial, and its question for the status every 5 s.
	reserveBurst, reserveInterval = 3, 2 * time.Second
	// reserveRate bounds all of a source's together, since a new connection has a new share. It is about 90 dials a second.
	reserveRate = 5000
)

// takeReserve reports whether a call that is over its source's rate is served all the same, because its client may need it
// to learn of a forced restart. Otherwise those who share a token could keep one another believing the removed validators.
//
// An ordinary restart gets no such help, since the nodes whose locks may disprove it would still refuse to show them.
func (c *call) takeReserve(m method) bool {
	if !m.showsRestart || c.session == nil {
		return false
	}
	if restart := c.server.Replica.Network().LastRestart(); restart == nil || !restart.Forced() {
		return false
	}
	share := c.session.shareOfReserve(c.Method)
	c.reserved = share.Tokens() >= 1 && c.caller.source.reserve.take(m.costAt(reserveRate)) && share.Allow()
	return c.reserved
}

// shareOfReserve is for one method, so that a client which polls the status can still get the proofs.
func (s *session) shareOfReserve(method string) *rate.Limiter {
	if s.reserve == nil {
		s.reserve = map[string]*rate.Limiter{}
	}
	if s.reserve[method] == nil {
		s.reserve[method] = rate.NewLimiter(rate.Every(reserveInterval), reserveBurst)
	}
	return s.reserve[method]
}
