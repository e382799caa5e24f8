package rpctest

import (
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// Successor starts one node of the chain that goes on from the end of a node's log. This cluster's nodes are not told. Close it first.
func (c *Cluster) Successor(from *chaintest.Node) *Cluster {
	next := start(&Cluster{net: c.net, listen: c.listen, release: func() {}}, 0, 0, rpc.Limits{})
	exported := c.NewNode(replica.Options{})
	if exported.Follow(from); exported.Head() != exported.Locked() { // These partial blocks have no sub-blocks to be judged by.
		exported.LockAt(exported.Head().Header.Seq)
	}
	next.Network = exported.Successor()
	next.Serve(next.NewNode(replica.Options{}), rpc.Limits{})
	return next
}
