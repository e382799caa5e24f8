package hosts

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/scenario"
)

// Local is the address of a host that is this machine. Several hosts may have it.
const Local = "127.0.0.1"

// A Host is one line of a list of hosts.
type Host struct {
	// Address is the name or IP address by which the other hosts reach it.
	Address    string `json:"address"`
	Validators []int  `json:"validators,omitempty"`
	Readers    []int  `json:"readers,omitempty"`
	Hubs       []int  `json:"hubs,omitempty"`
	Sliced     []Part `json:"sliced,omitempty"`
	Loads      []Part `json:"loads,omitempty"`
}

// A Part is some of the wallets with their shops, or of the sliced nodes: part Part of Parts of those at one site, or without a site of all.
type Part struct {
	Site  *int `json:"site,omitempty"`
	Part  int  `json:"part"`
	Parts int  `json:"parts"`
}

var (
	nodesWord = regexp.MustCompile(`^([vrh])(\d{1,6})(?:-(\d{1,6}))?$`)
	partWord  = regexp.MustCompile(`^(load|sliced)(?::(\d{1,6}))?$`)
)

// ParseList reads a list of hosts. Each line has an address and then what runs there: validators such as v3 or v0-4,
// read nodes such as r7, hubs such as h0, and 'load:2' for the wallets and shops of site 2, or 'load' for those of all sites. 'sliced:2' and 'sliced' do the same
// for sliced nodes. Hosts that name the same part divide it. If no line has more than an address, the hosts take the nodes in turn, and the last takes the load.
func ParseList(text string, s *scenario.Scenario) (hosts []Host, err error) {
	bare := true
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		host := Host{Address: words[0]}
		if host.Address == "localhost" {
			host.Address = Local
		}
		for _, word := range words[1:] {
			if bare = false; !host.add(word) {
				return nil, fmt.Errorf("%s cannot run %q: try v3, v0-4, r7, h0, sliced, sliced:2, load or load:2", host.Address, word)
			}
		}
		hosts = append(hosts, host)
	}
	if bare && len(hosts) > 0 {
		deal(hosts, s)
	}
	divide(hosts, loadsOf)
	divide(hosts, slicedOf)
	return hosts, checkHosts(hosts, s)
}

func (h *Host) add(word string) bool {
	if match := partWord.FindStringSubmatch(word); match != nil {
		var part Part
		if site, err := strconv.Atoi(match[2]); err == nil {
			part.Site = &site
		}
		parts := map[string]*[]Part{"load": &h.Loads, "sliced": &h.Sliced}[match[1]]
		*parts = append(*parts, part)
		return true
	}
	match := nodesWord.FindStringSubmatch(word)
	if match == nil {
		return false
	}
	first, _ := strconv.Atoi(match[2])
	last, err := strconv.Atoi(match[3])
	if err != nil {
		last = first
	}
	nodes := map[string]*[]int{"v": &h.Validators, "r": &h.Readers, "h": &h.Hubs}[match[1]]
	for i := first; i <= last; i++ {
		*nodes = append(*nodes, i)
	}
	return first <= last
}

func deal(hosts []Host, s *scenario.Scenario) {
	for i := range s.Validators + s.Readers {
		if host := &hosts[i%len(hosts)]; i < s.Validators {
			host.Validators = append(host.Validators, i)
		} else {
			host.Readers = append(host.Readers, i-s.Validators)
		}
	}
	for i := range s.Hubs {
		hosts[i%len(hosts)].Hubs = append(hosts[i%len(hosts)].Hubs, i)
	}
	for i := range min(s.Sliced, len(hosts)) {
		hosts[i].Sliced = []Part{{}}
	}
	hosts[len(hosts)-1].Loads = []Part{{}}
}

const allSites = -1

func (l Part) site() int {
	if l.Site == nil {
		return allSites
	}
	return *l.Site
}

func loadsOf(h Host) []Part  { return h.Loads }
func slicedOf(h Host) []Part { return h.Sliced }

func divide(hosts []Host, partsOf func(Host) []Part) {
	bySite := map[int][]*Part{}
	for _, host := range hosts {
		for i, part := range partsOf(host) {
			bySite[part.site()] = append(bySite[part.site()], &partsOf(host)[i])
		}
	}
	for _, parts := range bySite {
		for i, part := range parts {
			part.Part, part.Parts = i, len(parts)
		}
	}
}

// slicedNodes returns those that the host runs.
func (h *Host) slicedNodes(s *scenario.Scenario) (nodes []int) {
	sites := cmp.Or(s.Map, geo.OneSite())
	for _, part := range h.Sliced {
		var all []int
		for i := range s.Sliced {
			if part.Site == nil || *part.Site == sites.ReaderSite(i) {
				all = append(all, i)
			}
		}
		nodes = append(nodes, all[len(all)*part.Part/part.Parts:len(all)*(part.Part+1)/part.Parts]...)
	}
	return nodes
}

// checkHosts requires that every node runs exactly once, and that every purchase is sent.
func checkHosts(hosts []Host, s *scenario.Scenario) error {
	var validators, readers, hubs, sliced, sites []int
	for _, host := range hosts {
		validators, readers = append(validators, host.Validators...), append(readers, host.Readers...)
		hubs, sliced = append(hubs, host.Hubs...), append(sliced, host.slicedNodes(s)...)
		for _, load := range host.Loads {
			sites = append(sites, load.site())
		}
	}
	if err := errors.Join(eachOnce("v", validators, s.Validators), eachOnce("r", readers, s.Readers), eachOnce("h", hubs, s.Hubs), eachOnce("s", sliced, s.Sliced)); err != nil {
		return err
	}
	slices.Sort(sites)
	switch sites = slices.Compact(sites); {
	case slices.Equal(sites, []int{allSites}):
	case s.Map == nil:
		return errors.New("a host must run 'load', which without a map has no site")
	case !slices.Equal(sites, sitesWithWallets(s)):
		return fmt.Errorf("the hosts must run either 'load', or 'load:N' for each of the sites %v", sitesWithWallets(s))
	}
	return nil
}

func sitesWithWallets(s *scenario.Scenario) (sites []int) {
	for i := range s.Validators {
		sites = append(sites, s.Map.ClientSite(i))
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

func eachOnce(kind string, listed []int, count int) error {
	times := make([]int, count)
	for _, i := range listed {
		if i < 0 || i >= count {
			return fmt.Errorf("the scenario has no %s%d", kind, i)
		}
		times[i]++
	}
	if i := slices.IndexFunc(times, func(n int) bool { return n != 1 }); i >= 0 {
		return fmt.Errorf("%s%d must run on one host, and is listed %d times", kind, i, times[i])
	}
	return nil
}
