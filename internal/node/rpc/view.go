package rpc

import (
	"kestrel/api"
	"kestrel/chain"
)

// An answer's data, its as_of and its stale must come from one view. So a call first looks at the node's health, then reads
// the replica, and has asOf describe what it read. A call that waits either begins again with look, and
// uses nothing from before, or keeps the old look, and with it the old health.

// look begins a view. Whatever is read afterwards is at least as new as the health that it notes.
func (c *call) look() { c.health, c.waited = c.server.Node.Health(), false }

// asOf describes data that was read at a position, since the call's last look. If the call has waited meanwhile,
// a node that has caught up does not vouch for what it read before, nor does one that has gone stale or revoked that position.
func (c *call) asOf(at chain.Position) api.AsOf {
	stale := !c.health.current()
	if c.waited && !stale {
		now := c.server.Node.Health()
		stale = !now.current() || c.server.revoked(at)
	}
	return api.AsOf{Position: at, Stale: stale, Slow: c.health.Slow}
}

// asOfHead is asOf for the latest partial block that clients may see.
func (c *call) asOfHead() api.AsOf {
	return c.asOf(c.server.Replica.Tip(chain.Provisional).Position())
}

// revoked reports whether a position that this node has shown may have left its chain. After a snapshot it cannot tell.
func (s *server) revoked(at chain.Position) bool {
	header, err := s.Replica.Header(at.Seq)
	return err != nil || header.Hash != at.Hash
}
