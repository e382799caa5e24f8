package relay

import (
	"net/netip"

	"kestrel/internal/node/slicefeed"
)

// SliceStatus returns what the node's sliced children are told of its freshness, which is what its followers are.
func (s *Server) SliceStatus() slicefeed.Status {
	status := s.status()
	return slicefeed.Status{Clock: status.Clock, Age: status.Age, Lane: status.Lane, Header: &status.header}
}

// Allows reports whether an address is in a node's --relay-to, which is empty if all are.
func Allows(relayTo []netip.Prefix, remote string) bool {
	return len(relayTo) == 0 || Networks(relayTo).Contain(remote)
}
