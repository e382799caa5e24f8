package cli

import (
	"context"
	"crypto/tls"
	"net"

	"kestrel/client"
	"kestrel/internal/node/daemon"
)

// What follows is shared with the lab's commands, in cmd/kestrel, so that a flag means the same everywhere.

// IndexPort is where the commands look for an index by default.
const IndexPort = indexPort

// Level is a flag's value: provisional (or paid), locked or final.
type Level = level

// ReserveFlags set a new network's terms for new accounts.
type ReserveFlags = reserveFlags

// TrustFlags say whose TLS certificates to accept, and which token to show.
type TrustFlags struct{ trustFlags }

// Load reads the files that the flags name. A nil configuration stands for the system's.
func (f *TrustFlags) Load() (trust *tls.Config, token string, err error) {
	if trust, err = f.trust(); err == nil {
		token, err = f.token()
	}
	return trust, token, err
}

// ClientFlags say which nodes to talk to.
type ClientFlags struct{ clientFlags }

// Connect returns a client of those nodes.
func (f *ClientFlags) Connect(ctx context.Context) (*client.Client, error) { return f.connect(ctx) }

// A NodePlugin is a struct of further flags for the commands that run a node. So kestrel has the network's emulation, and kestreld does not link it.
type NodePlugin interface {
	// Apply may change the node's settings. It returns the listener to serve the API on, beneath TLS.
	Apply(s *daemon.Settings, api net.Listener) (net.Listener, error)
}

// Extend gives a plugin to each of those commands.
func (c *OperatorCommands) Extend(validator, reader, sliced NodePlugin) {
	c.Validator.Plugins = append(c.Validator.Plugins, validator)
	c.Reader.Plugins = append(c.Reader.Plugins, reader)
	c.Sliced.Plugins = append(c.Sliced.Plugins, sliced)
}
