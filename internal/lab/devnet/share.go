package devnet

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"

	"kestrel/internal/lab/geo"
)

// A Share makes a devnet one host's part of a network that runs on several. It knows every node, and runs only some.
// Each host has an emulated network of its own, so every host must apply each fault of that network, to all its targets.
type Share struct {
	Addresses Addresses
	// Here names the nodes that this host runs.
	Here []string
	// RealDistances and RealFaults leave those to the network between the hosts. With both, nothing is emulated.
	RealDistances, RealFaults bool
	// RealReboots leaves those to whoever has the hosts' power switches.
	RealReboots bool
}

func (s *Share) count() (validators, readers int) {
	for _, name := range s.Here {
		if strings.HasPrefix(name, "v") {
			validators++
		} else if strings.HasPrefix(name, "r") {
			readers++
		}
	}
	return validators, readers
}

// Addresses are where a network's nodes are reached, each as HOST:PORT.
type Addresses struct {
	// Public has the validators' APIs, and then the read nodes'.
	Public []string `json:"public"`
	// Peers has the validators' ports for each other.
	Peers []string `json:"peers"`
	// Sliced has the sliced nodes' APIs, and then the hubs'.
	Sliced []string `json:"sliced,omitempty"`
}

// Ports returns how many the network needs.
func (c *Config) Ports() int { return 2*c.Validators + c.Readers + c.Sliced + c.Hubs }

// Assign divides so many addresses, in the order of the fields.
func (c *Config) Assign(all []string) Addresses {
	public := c.Validators + c.Readers
	return Addresses{Public: all[:public], Peers: all[public : public+c.Validators], Sliced: all[public+c.Validators:]}
}

// Here returns the nodes that this host runs.
func (n *Network) Here() []*Node { return n.OnlyHere(n.Nodes()) }

// OnlyHere returns those of the nodes that this host runs.
func (n *Network) OnlyHere(nodes []*Node) []*Node {
	share := n.config.Share
	return slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool { return share != nil && !slices.Contains(share.Here, node.Name) })
}

// Emulates reports whether the nodes are on an emulated network, and so whether its faults have any effect.
func (n *Network) Emulates() bool {
	share := n.config.Share
	return share == nil || !share.RealDistances || !share.RealFaults
}

func (c *Config) emulatedMap() *geo.Map {
	if c.Map != nil && c.Share != nil && c.Share.RealDistances {
		return c.Map.WithoutDistances()
	}
	return c.Map
}

// AppliesNetworkFaults is false if those are left to the real network.
func (n *Network) AppliesNetworkFaults() bool {
	return n.config.Share == nil || !n.config.Share.RealFaults
}

// AppliesReboots is false if the host itself loses power.
func (n *Network) AppliesReboots() bool { return n.config.Share == nil || !n.config.Share.RealReboots }

func (n *Network) addresses() (Addresses, error) {
	if share := n.config.Share; share != nil {
		return share.Addresses, nil
	}
	all, err := n.ports.Addresses(n.config.Ports())
	if err != nil {
		return Addresses{}, err
	}
	return n.config.Assign(all), nil
}

// listenOn returns where a node listens so as to be reached at an address. That need not be one of its host's own, as behind NAT.
func listenOn(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if net.ParseIP(host).IsLoopback() {
		return address
	}
	return net.JoinHostPort("0.0.0.0", port)
}

// Metrics returns the node's /metrics.
func (n *Node) Metrics(ctx context.Context) ([]byte, error) {
	return n.ask(ctx, http.MethodGet, "/metrics", "")
}
