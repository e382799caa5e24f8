package devnet

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/netem"
)

// So many sliced nodes run as they are deployed, each in its own process with its own folder, and so does every hub. The others run crowdSize to a process, and in memory.
const soloSliced, crowdSize = 2, 125

// mostUnshared is how many sliced nodes 32 cores can run, if each checks all signatures itself.
const mostUnshared = 2000

// SlicedShareChecks reports whether the sliced nodes of one process check each header's and certificate's signatures only once, which real ones cannot.
func (n *Network) SlicedShareChecks() bool { return len(n.slicedHere(n.Sliced)) > mostUnshared }

// A SlicedNode follows one home from two parents, or as a hub all the homes of its site.
type SlicedNode struct {
	// Name is "s17", and the keeper is then account 17. A hub's is "h3".
	Name    string
	Index   int
	Keepers []chain.Address
	Address string
	Parents []string
	Region  int
	// Emulation is nil if nothing emulated lies between it and its parents.
	Emulation *netem.Child
}

// SlicedName returns the name of sliced node i.
func SlicedName(i int) string { return fmt.Sprint("s", i) }

// HubName returns the name of hub i.
func HubName(i int) string { return fmt.Sprint("h", i) }

// URL returns the node's address.
func (s *SlicedNode) URL() string { return "http://" + s.Address }

// Listen returns where it listens.
func (s *SlicedNode) Listen() string { return listenOn(s.Address) }

func (s *SlicedNode) host() string {
	host, _, _ := net.SplitHostPort(s.Address) // The devnet made it.
	return host
}

// layOutSliced puts sliced nodes and hubs at the sites in turn, as read nodes are. A site's nodes follow its hubs, or without any the nearest read nodes.
func (n *Network) layOutSliced(addresses []string) error {
	var readers []SlicedNode
	for _, r := range n.Readers {
		readers = append(readers, SlicedNode{Address: strings.TrimPrefix(r.URL, "http://"), Region: r.Region})
	}
	sites := n.config.sites()
	for i, address := range addresses[n.config.Sliced:] {
		hub := SlicedNode{Name: HubName(i), Index: i, Address: address, Region: sites.ReaderSite(i)}
		n.giveParents(&hub, readers, n.config.HubMbit)
		n.Hubs = append(n.Hubs, hub)
	}
	for i, address := range addresses[:n.config.Sliced] {
		s := SlicedNode{Name: SlicedName(i), Index: i, Keepers: []chain.Address{n.config.KeyMix.Address(i)}, Address: address, Region: sites.ReaderSite(i)}
		var hubs []SlicedNode
		for h := range n.Hubs {
			if hub := &n.Hubs[h]; hub.Region == s.Region {
				hub.Keepers, hubs = append(hub.Keepers, s.Keepers...), append(hubs, *hub)
			}
		}
		if len(hubs) == 0 {
			hubs = readers
		}
		n.giveParents(&s, hubs, 0)
		n.Sliced = append(n.Sliced, s)
	}
	return n.hostSliced()
}

// giveParents chooses the two nearest candidates, or one behind a thin link, as the manual advises. The nodes of a site take equally near ones in turn, from two hosts if they can.
func (n *Network) giveParents(s *SlicedNode, candidates []SlicedNode, mbit float64) {
	sites := n.config.sites()
	child := &netem.Child{File: n.folder.emulation(), Site: s.Region, Parents: map[string]int{}, Mbit: mbit}
	parents, taken := 2, ""
	if mbit > 0 {
		parents = 1
	}
	for turn := s.Index / len(sites.ClientSites()); len(s.Parents) < parents && len(candidates) > 0; {
		nearest := geo.Rings(sites, s.Region, candidates, func(c SlicedNode) int { return c.Region })[0]
		if apart := slices.DeleteFunc(slices.Clone(nearest), func(c SlicedNode) bool { return c.host() == taken }); len(apart) > 0 {
			nearest = apart
		}
		parent := nearest[turn%len(nearest)]
		taken = parent.host()
		s.Parents, child.Parents[parent.Address], turn = append(s.Parents, parent.URL()), parent.Region, turn/len(nearest)
		if mbit > 0 || n.Emulates() && parent.Region != s.Region {
			s.Emulation = child
		}
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(c SlicedNode) bool { return c.Address == parent.Address })
	}
}

func (n *Network) slicedHere(nodes []SlicedNode) []SlicedNode {
	share := n.config.Share
	return slices.DeleteFunc(slices.Clone(nodes), func(s SlicedNode) bool { return share != nil && !slices.Contains(share.Here, s.Name) })
}

// hostSliced gives this host's sliced nodes and hubs their processes.
func (n *Network) hostSliced() error {
	cores, crowded := runtime.GOMAXPROCS(0), n.slicedHere(n.Sliced)
	for ; len(crowded) > 0 && crowded[0].Index < soloSliced; crowded = crowded[1:] {
		n.SlicedHosts = append(n.SlicedHosts, n.newSoloHost(&crowded[0], 1))
	}
	crowds := slices.Collect(slices.Chunk(crowded, crowdSize))
	for _, crowd := range crowds {
		// All get each partial block at once, and would queue for a small share of the processors while the rest are idle.
		host, file := n.newSlicedHost(&crowd[0], min(max(2*cores/len(crowds), 2), cores)), n.Path(crowd[0].Name+".json")
		host.arguments = append([]string{"sliced-crowd", file, fmt.Sprint("--share=", n.SlicedShareChecks())}, host.arguments[1:]...)
		text, _ := json.Marshal(crowd) // Plain values cannot fail.
		if err := os.WriteFile(file, text, 0o600); err != nil {
			return err
		}
		n.SlicedHosts = append(n.SlicedHosts, host)
	}
	for _, hub := range n.slicedHere(n.Hubs) {
		n.HubHosts = append(n.HubHosts, n.newSoloHost(&hub, min(4, cores)))
	}
	return nil
}

func (n *Network) newSoloHost(s *SlicedNode, cores int) *Node {
	host := n.newSlicedHost(s, cores)
	keepers := make([]string, len(s.Keepers))
	for i, keeper := range s.Keepers {
		keepers[i] = keeper.String()
	}
	host.arguments = append(host.arguments, "--data", n.Path("data/"+s.Name), "--listen", s.Listen(), "--parents", commas(s.Parents))
	for some := range slices.Chunk(keepers, 1000) { // Linux limits the length of one argument.
		host.arguments = append(host.arguments, "--slices", commas(some))
	}
	if n.config.Share != nil {
		host.arguments = append(host.arguments, openToEveryone)
	}
	if s.Emulation != nil {
		text, _ := json.Marshal(s.Emulation)
		host.arguments = append(host.arguments, "--emulate-child", string(text))
	}
	return host
}

// newSlicedHost returns a process that runs some sliced nodes, and is named after the first.
func (n *Network) newSlicedHost(s *SlicedNode, cores int) *Node {
	return &Node{
		Name: s.Name, Role: api.RoleSliced, Index: s.Index, Region: s.Region, URL: s.URL(),
		program: n.config.Program, environment: append(os.Environ(), fmt.Sprint("GOMAXPROCS=", cores)), exits: n.exits, log: n.Path("logs/" + s.Name + ".log"),
		arguments: []string{string(api.RoleSliced), "--genesis", n.folder.genesis()}, exactTimers: n.config.Share != nil,
	}
}

// startSliced does not wait on a chain that began before version 5, since it may have no slices yet.
func (n *Network) startSliced(ctx context.Context) error {
	for _, hosts := range [][]*Node{n.HubHosts, n.SlicedHosts} {
		if err := each(hosts, (*Node).start); err != nil {
			return err
		} else if !n.Genesis.Network.Protocol.Rules().Slices {
			continue
		} else if err := n.AwaitReady(ctx, hosts...); err != nil {
			return err
		}
	}
	return nil
}

// Omit makes read nodes hide or alter the receipts that they send to their sliced children.
func (n *Network) Omit(nodes ...*Node) error { return n.control.Omit(Names(nodes), 1) }

// StopOmitting undoes an Omit.
func (n *Network) StopOmitting(nodes ...*Node) error { return n.control.Omit(Names(nodes), -1) }
