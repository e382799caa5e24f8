package daemon

import (
	"kestrel/api"
	"kestrel/internal/node/slicefeed"
)

// A validator has little time to spare for sliced nodes. It feeds a few, so that a small network needs no full read node.
const validatorsChildren, readersChildren = 16, 4096

func (d *Daemon) sliceFeed(role *Role) *slicefeed.Server {
	config := slicefeed.Config{
		Replica: d.Replica.Chain, Feed: d.Replica.Feed, Children: readersChildren, Metrics: d.Metrics,
		Source: slicefeed.NewFull(d.Replica.Reader, role.Relay.SliceStatus), Allows: role.Relay.Allows,
	}
	if role.Name == api.RoleValidator {
		config.Children = validatorsChildren
	}
	if d.settings.WrapSlices != nil {
		config.Source = d.settings.WrapSlices(config.Source)
	}
	return slicefeed.NewServer(config)
}
