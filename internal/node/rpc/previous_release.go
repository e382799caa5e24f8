package rpc

// Programs of 0.1.0 would misread version 3 of the protocol, so a node refuses them there: see journal/refusing-old-programs.md.
// Most are stopped as they connect, by the version that they claim in kestrel_epochs. This file is for those that have no reason
// to make that call, because they connected before the switch, or because the chain began in version 3.

import (
	"cmp"
	"fmt"
	"strings"
	"sync/atomic"

	"kestrel/api"
	"kestrel/api/compact"
	"kestrel/chain"
	"kestrel/internal/node/stream"
)

// previousProtocol is the latest version that 0.1.0 implements.
const previousProtocol chain.Protocol = 2

// unstatedProtocol is the latest that 0.2.0 implements, whose libraries offer no [api.VersionSubprotocol].
const unstatedProtocol chain.Protocol = 3

// A clientRelease is what a connection has shown of its program's release.
type clientRelease struct {
	// The subprotocols prove that it is 0.1.0's Go client, or that it is later. They do not tell 0.1.0's SDK from a client of somebody's own.
	previous, later bool
	// implements is the latest version that it is known to implement, or zero.
	implements chain.Protocol
	// opening says that it has made that SDK's first call. joinedIn is the chain's version when it made the second, or zero.
	opening  bool
	joinedIn atomic.Uint32
}

func (r *clientRelease) noteSubprotocols(offered string) {
	r.previous = offered == compact.Subprotocol
	r.later = strings.Contains(offered, api.GreetingSubprotocol) || strings.Contains(offered, compact.EventsSubprotocol)
	if r.implements = api.VersionOf(offered); r.later {
		r.implements = cmp.Or(r.implements, unstatedProtocol)
	}
}

// refuseOldSender spares a wallet a payment whose receipt it could not check. A library of 0.2.0 would otherwise learn only after each send that it is too old.
func (c *call) refuseOldSender() *api.Error {
	if c.session == nil || c.session.release.implements == 0 {
		return nil
	}
	if present := c.server.Replica.Network().Protocol; c.session.release.implements < present.Rules().OldestClient {
		return tooOld(present, fmt.Sprint("which a sender must claim by the subprotocol ", api.VersionSubprotocol, present))
	}
	return nil
}

// noteOpening looks for the two calls with which 0.1.0's SDK opens every connection. It must see refused ones too.
func (c *call) noteOpening() {
	if c.session == nil || c.session.release.later || string(c.Params) != "{}" {
		return
	}
	switch r := &c.session.release; {
	case c.Method == api.MethodNetwork && string(c.ID) == "1":
		r.opening = true
	case c.Method == api.MethodStatus && string(c.ID) == "2" && r.opening:
		r.joinedIn.Store(uint32(c.server.Replica.Network().Protocol))
	}
}

func servesPreviousRelease(p chain.Protocol) bool { return p.Rules().OldestClient <= previousProtocol }

// checkRelease returns why a connection cannot be served, if it cannot. One that may be old, and is from before the switch,
// must connect again. That costs a later program nothing more, and makes an old one claim its version.
func (s *server) checkRelease(r *clientRelease) *api.Error {
	joinedIn := chain.Protocol(r.joinedIn.Load())
	if !r.previous && joinedIn == 0 {
		return nil
	}
	switch present := s.Replica.Network().Protocol; {
	case servesPreviousRelease(present):
	case r.previous:
		return tooOld(present, "which release 0.1.0 would misread")
	case servesPreviousRelease(joinedIn):
		return api.Errorf(api.CodeBehind, "the chain has switched to version %d of the protocol: connect again", present)
	}
	return nil
}

// admitRelease is checkRelease for a call. It closes a connection that must be made again, since no error has the old SDK do that.
func (c *call) admitRelease() *api.Error {
	if c.session == nil {
		return nil
	}
	refusal := c.server.checkRelease(&c.session.release)
	if refusal != nil && !c.session.release.previous {
		c.session.socket.Close()
	}
	return refusal
}

// withReleaseCheck adds checkRelease to a subscription's permit, which may be nil. So no receipt of a later version gets past it.
func (s *server) withReleaseCheck(r *clientRelease, permit func() *api.Error) func() *api.Error {
	return func() *api.Error {
		if refusal := s.checkRelease(r); refusal != nil || permit == nil {
			return refusal
		}
		return permit()
	}
}

// refusePreviousTill refuses the subscription that docs/api.md reserves for tills of 0.1.0, which could call a paid request expired.
func (c *call) refusePreviousTill(p *api.SubscribeParams) *api.Error {
	joinedIn := chain.Protocol(c.session.release.joinedIn.Load())
	replays := p.FromSeq != 0 || strings.Contains(string(p.Cursor), stream.TillMark)
	if servesPreviousRelease(joinedIn) || !replays || !p.Signed || p.Quiet || len(p.Accounts) != 1 {
		return nil
	}
	return tooOld(joinedIn, "in which such a subscription needs the subprotocol "+api.GreetingSubprotocol)
}
