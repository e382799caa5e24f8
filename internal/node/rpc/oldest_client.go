package rpc

// A library that is older than the chain's oldest client would misread it, so a node refuses it: see journal/refusing-old-programs.md.
// A caller that shows no sign of being a library, such as curl or an Ethereum wallet, is always served.

import (
	"strings"

	"kestrel/api"
	"kestrel/api/compact"
	"kestrel/chain"
)

// A clientVersion is what a connection's subprotocols say of its program.
type clientVersion struct {
	// claimed is the latest version that it implements, or zero.
	claimed chain.Protocol
	// isLibrary says that it has offered what only a library does, whether or not it claims a version.
	isLibrary bool
}

func clientVersionOf(offered string) clientVersion {
	has := func(subprotocol string) bool { return strings.Contains(offered, subprotocol) }
	return clientVersion{api.VersionOf(offered), offered == compact.Subprotocol || has(api.GreetingSubprotocol) || has(compact.EventsSubprotocol)}
}

const bySubprotocol = "the subprotocol " + api.VersionSubprotocol + "N"

func tooOld(present *chain.Committee, claimedBy string) *api.Error {
	return api.Errorf(api.CodeInvalidRequest, "%v: the chain runs version %d of the protocol, and serves clients that claim %d or more by %s",
		chain.ErrOutdated, present.Protocol, present.OldestClient, claimedBy)
}

// refuseOldClient ends all service for a connection that claims too early a version, also if it is from before the switch.
func (s *server) refuseOldClient(v clientVersion) *api.Error {
	if present := s.Replica.Network().Committee; v.claimed != 0 && v.claimed < present.OldestClient {
		return tooOld(present, bySubprotocol)
	}
	return nil
}

// refuseOldCaller is refuseOldClient for a call.
func (c *call) refuseOldCaller() *api.Error {
	if c.session == nil {
		return nil
	}
	return c.server.refuseOldClient(c.session.version)
}

// refuseUnstatedSender spares a library from before version 4, which claims none, a payment whose receipt it could not check.
func (c *call) refuseUnstatedSender() *api.Error {
	present := c.server.Replica.Network().Committee
	if c.session != nil && c.session.version == (clientVersion{isLibrary: true}) && present.OldestClient >= chain.OldestLiveProtocol {
		return tooOld(present, bySubprotocol)
	}
	return nil
}

// withVersionCheck adds refuseOldClient to a subscription's permit, which may be nil. So no receipt of a later version gets past it.
func (s *server) withVersionCheck(v clientVersion, permit func() *api.Error) func() *api.Error {
	return func() *api.Error {
		if refusal := s.refuseOldClient(v); refusal != nil || permit == nil {
			return refusal
		}
		return permit()
	}
}
