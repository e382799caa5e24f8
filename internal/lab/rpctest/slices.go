package rpctest

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/protocol/tree"
)

// sliceFeed returns a feed that vouches for the node's head while its health is good.
func (n *Node) sliceFeed() *slicefeed.Server {
	replica, started := n.Reader, time.Now()
	var source slicefeed.Source = slicefeed.NewFull(replica, func() slicefeed.Status {
		health := n.Health()
		status := slicefeed.Status{Clock: time.Second + time.Since(started), Lane: health.Lane, Header: replica.Tip(chain.Provisional)}
		if health.Stale || !health.CaughtUp {
			status.Age = tree.MaxAge
		}
		return status
	})
	if wrap := n.cluster.WrapSlices; wrap != nil {
		source = wrap(source)
	}
	return slicefeed.NewServer(slicefeed.Config{Replica: replica.Chain, Feed: replica.Feed, Source: source, Children: Children})
}
