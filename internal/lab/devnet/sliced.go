package devnet

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/geo"
)

// So many sliced nodes run as they are deployed, each in its own process with its own folder. The others run crowdSize to a process, and in memory.
const soloSliced, crowdSize = 2, 125

// mostUnshared is how many sliced nodes 32 cores can run, if each checks all signatures itself.
const mostUnshared = 2000

// SlicedShareChecks reports whether the sliced nodes of one process check each header's and certificate's signatures only once, which real ones cannot.
func (n *Network) SlicedShareChecks() bool { return n.config.Sliced > mostUnshared }

// A SlicedNode follows one home from two read nodes.
type SlicedNode struct {
	// Name is "s17", and the keeper is then account 17.
	Name    string
	Keeper  chain.Address
	Listen  string
	Parents []string
	Region  int
}

// URL returns the node's address.
func (s *SlicedNode) URL() string { return "http://" + s.Listen }

// layOutSliced spreads the sliced nodes over the read nodes. Each takes the next nearest one as its second parent.
// They are not on the emulated network, so they reach either parent without delay.
func (n *Network) layOutSliced() error {
	addresses, err := n.ports.Addresses(n.config.Sliced)
	if err != nil {
		return err
	}
	for i, address := range addresses {
		first := n.Readers[i%len(n.Readers)]
		parents := []*Node{first}
		others := slices.DeleteFunc(slices.Clone(n.Readers), func(r *Node) bool { return r == first })
		if len(others) > 0 {
			nearest := geo.Rings(n.config.sites(), first.Region, others, func(r *Node) int { return r.Region })[0]
			parents = append(parents, nearest[i/len(n.Readers)%len(nearest)])
		}
		n.Sliced = append(n.Sliced, SlicedNode{fmt.Sprint("s", i), n.config.KeyMix.Address(i), address, URLs(parents), first.Region})
	}
	solo := min(soloSliced, len(n.Sliced))
	for i, s := range n.Sliced[:solo] {
		host := n.newSlicedHost(i, 1)
		host.arguments = append(host.arguments, "--data", n.Path("data/"+s.Name), "--listen", s.Listen, "--slices", s.Keeper.String(), "--parents", commas(s.Parents))
	}
	for i := solo; i < len(n.Sliced); i += crowdSize {
		host, file := n.newSlicedHost(i, 2), n.Path(n.Sliced[i].Name+".json")
		host.arguments = append([]string{"sliced-crowd", file, fmt.Sprint("--share=", n.SlicedShareChecks())}, host.arguments[1:]...)
		text, _ := json.Marshal(n.Sliced[i:min(i+crowdSize, len(n.Sliced))]) // Plain values cannot fail.
		if err := os.WriteFile(file, text, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// newSlicedHost adds the process that runs some sliced nodes, and is named after the first.
func (n *Network) newSlicedHost(first, cores int) *Node {
	s := &n.Sliced[first]
	host := &Node{
		Name: s.Name, Role: api.RoleSliced, Index: first, Region: s.Region, URL: s.URL(),
		program: n.config.Program, environment: append(os.Environ(), fmt.Sprint("GOMAXPROCS=", cores)), exits: n.exits, log: n.Path("logs/" + s.Name + ".log"),
		arguments: []string{string(api.RoleSliced), "--genesis", n.folder.genesis()},
	}
	n.SlicedHosts = append(n.SlicedHosts, host)
	return host
}

// startSliced does not wait on a chain that began before version 5, since it may have no slices yet.
func (n *Network) startSliced(ctx context.Context) error {
	if err := each(n.SlicedHosts, (*Node).start); err != nil || !n.Genesis.Network.Protocol.Rules().Slices {
		return err
	}
	return n.AwaitReady(ctx, n.SlicedHosts...)
}

// Omit makes read nodes hide or alter the receipts that they send to their sliced children.
func (n *Network) Omit(nodes ...*Node) error { return n.control.Omit(Names(nodes), 1) }

// StopOmitting undoes an Omit.
func (n *Network) StopOmitting(nodes ...*Node) error { return n.control.Omit(Names(nodes), -1) }
