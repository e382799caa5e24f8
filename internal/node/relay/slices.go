package relay

import "kestrel/internal/node/slicefeed"

// SliceStatus returns what the node's sliced children are told of its freshness, which is what its followers are.
func (s *Server) SliceStatus() slicefeed.Status {
	status := s.status()
	return slicefeed.Status{Clock: status.Clock, Age: status.Age, Lane: status.Lane, Header: &status.header}
}

// Allows reports whether a caller's address may follow this node.
func (s *Server) Allows(remote string) bool { return s.allows(remote) }
