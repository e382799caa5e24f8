package hosts

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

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
	Loads      []Load `json:"loads,omitempty"`
}

// A Load is some of the wallets, with their shops: part Part of Parts of those at one site, or without a site of all.
type Load struct {
	Site  *int `json:"site,omitempty"`
	Part  int  `json:"part"`
	Parts int  `json:"parts"`
}

var (
	nodesWord = regexp.MustCompile(`^([vr])(\d{1,6})(?:-(\d{1,6}))?$`)
	loadWord  = regexp.MustCompile(`^load(?::(\d{1,6}))?$`)
)

// ParseList reads a list of hosts. Each line has an address and then what runs there: validators such as v3 or v0-4,
// read nodes such as r7, and 'load:2' for the wallets and shops of site 2, or 'load' for those of all sites. Hosts that name the
// same load divide it. If no line has more than an address, the hosts take the nodes in turn, and the last takes the load.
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
				return nil, fmt.Errorf("%s cannot run %q: try v3, v0-4, r7, load or load:2", host.Address, word)
			}
		}
		hosts = append(hosts, host)
	}
	if bare && len(hosts) > 0 {
		deal(hosts, s)
	}
	divideLoads(hosts)
	return hosts, checkHosts(hosts, s)
}

func (h *Host) add(word string) bool {
	if match := loadWord.FindStringSubmatch(word); match != nil {
		var load Load
		if site, err := strconv.Atoi(match[1]); err == nil {
			load.Site = &site
		}
		h.Loads = append(h.Loads, load)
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
	nodes := &h.Validators
	if match[1] == "r" {
		nodes = &h.Readers
	}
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
	hosts[len(hosts)-1].Loads = []Load{{}}
}

const allSites = -1

func (l Load) site() int {
	if l.Site == nil {
		return allSites
	}
	return *l.Site
}

func divideLoads(hosts []Host) {
	bySite := map[int][]*Load{}
	for _, host := range hosts {
		for i, load := range host.Loads {
			bySite[load.site()] = append(bySite[load.site()], &host.Loads[i])
		}
	}
	for _, loads := range bySite {
		for i, load := range loads {
			load.Part, load.Parts = i, len(loads)
		}
	}
}

// checkHosts requires that every node runs exactly once, and that every purchase is sent.
func checkHosts(hosts []Host, s *scenario.Scenario) error {
	if s.Sliced > 0 {
		return errors.New("sliced nodes run only on one machine, in kestrel bench")
	}
	var validators, readers, sites []int
	for _, host := range hosts {
		validators, readers = append(validators, host.Validators...), append(readers, host.Readers...)
		for _, load := range host.Loads {
			sites = append(sites, load.site())
		}
	}
	if err := errors.Join(eachOnce("v", validators, s.Validators), eachOnce("r", readers, s.Readers)); err != nil {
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
