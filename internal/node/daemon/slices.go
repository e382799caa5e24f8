package daemon

import (
	"kestrel/api"
	"kestrel/internal/node/relay"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/state/replica"
)

// A validator has little time to spare for sliced nodes. It feeds a few, so that a small network needs no full read node.
const validatorsChildren, readersChildren = 16, 4096

// SliceFeed returns the server that feeds this node's sliced children.
func (d *Shell) SliceFeed(role api.Role, feed *replica.Feed, source slicefeed.Source) *slicefeed.Server {
	config := slicefeed.Config{
		Replica: d.chain, Feed: feed, Source: source, Children: readersChildren, Metrics: d.Metrics, Hub: role == api.RoleSliced,
		Allows: func(remote string) bool { return relay.Allows(d.settings.RelayTo, remote) },
	}
	if role == api.RoleValidator {
		config.Children = validatorsChildren
	}
	if d.settings.WrapSlices != nil {
		config.Source = d.settings.WrapSlices(config.Source)
	}
	return slicefeed.NewServer(config)
}
