package netem

import (
	"context"
	"net"
	"time"

	"kestrel/internal/transport"
)

// A Child is a sliced node's place on an emulated network. It reaches its parents as a client does, so one at its own site without delay.
type Child struct {
	File string
	Site int
	// Parents has each one's site, by its HOST:PORT.
	Parents map[string]int
	// Mbit, unless it is zero, puts a link of that size between the child and all its parents. That takes the place of its site's.
	Mbit float64
}

// Net returns the network as the child sees it.
func (c *Child) Net(inner transport.Net) (transport.Net, error) {
	table, err := mapTable(c.File)
	if err != nil {
		return nil, err
	}
	thin := new(site)
	thin.in.setRate(time.Now(), int64(c.Mbit*1e6))
	thin.out.setRate(time.Now(), int64(c.Mbit*1e6))
	paths := map[string]path{}
	for address, site := range c.Parents {
		there := table.path(c.Site, site)
		if c.Mbit > 0 {
			there.from = thin
		}
		if there.from != there.to {
			paths[address] = there
		}
	}
	return childNet{inner, paths}, nil
}

type childNet struct {
	transport.Net
	paths map[string]path
}

func (n childNet) Dialer(allow func(string) error) transport.DialFunc {
	near := n.Net.Dialer(allow)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if there, far := n.paths[address]; far {
			return there.dialer(near)(ctx, network, address)
		}
		return near(ctx, network, address)
	}
}
