// Package hosts runs a scenario on separate hosts, in three parts that share nothing but files.
//
// A Plan says what each host runs. Step is one host's whole share: it needs the plan, its own number and the
// time of the start, and talks to no coordinator. Merge makes one report of what the steps left, and checks their histories.
// Nothing here logs in anywhere or copies a file between hosts: scripts/hosts does that.
package hosts

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/bench"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/load"
	"kestrel/internal/lab/netem"
	"kestrel/internal/lab/ports"
	"kestrel/internal/lab/scenario"
)

// The files of a plan's folder. Those of host N are in the folder hostN.
const (
	planFile  = "plan.json"
	traceFile = "trace.csv"
)

// A Source says where distances, or the faults of the network, come from.
type Source string

const (
	// Real ones are those of the network between the hosts. Whoever runs that network applies its faults.
	Real Source = "real"
	// Emulated ones are added by the nodes, as in a devnet. The hosts' clocks must then agree within about a millisecond.
	Emulated Source = "emulated"
)

// A Plan is all that the hosts of a run must agree on, but for the time of the start.
type Plan struct {
	Scenario scenario.Scenario `json:"scenario"`
	// Map is the scenario's, which a scenario's own JSON leaves out.
	Map *geo.Map `json:"map,omitempty"`
	// Seed fixes the load, the keys and the genesis.
	Seed          uint64       `json:"seed"`
	Clients       load.Clients `json:"clients"`
	Distances     Source       `json:"distances"`
	NetworkFaults Source       `json:"network_faults"`
	// Reboots that are Real end the hosts' steps too, which someone must then run again.
	Reboots Source `json:"reboots"`
	// GoClientPercent, TapPercent and Tills are as in load.Config.
	GoClientPercent int     `json:"go_client_percent,omitempty"`
	TapPercent      float64 `json:"tap_percent"`
	Tills           int     `json:"tills"`
	// Patience is how long purchases and nodes get to come to rest. No host can know when the others have, so all wait it out.
	Patience scenario.Duration `json:"patience"`
	Hosts    []Host            `json:"hosts"`
	// Addresses is set by Save.
	Addresses devnet.Addresses `json:"addresses"`
	// Command is how the run was asked for. It only goes into the report.
	Command string `json:"command"`
}

// Save gives every node its ports, and writes the plan into a folder, with a copy of its trace. Ports count up
// from firstPort through the whole network, so hosts may share a machine. Without one, free ports of this machine are taken.
func (p Plan) Save(dir string, firstPort int) (err error) {
	if err := p.check(); err != nil {
		return err
	}
	if p.Addresses, err = p.assignPorts(firstPort); err != nil {
		return err
	}
	if err := makeEmpty(dir); err != nil {
		return err
	}
	if p.Map = p.Scenario.Map; p.Scenario.Trace != "" {
		trace, err := os.ReadFile(p.Scenario.Trace)
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(dir, traceFile), trace, 0o644); err != nil {
			return err
		}
		p.Scenario.Trace = traceFile
	}
	return writeJSON(filepath.Join(dir, planFile), p)
}

// ReadPlan reads the plan in a folder.
func ReadPlan(dir string) (*Plan, error) {
	p := new(Plan)
	if err := readJSON(filepath.Join(dir, planFile), p); err != nil {
		return nil, err
	}
	if p.Scenario.Map = p.Map; p.Scenario.Trace != "" {
		p.Scenario.Trace = filepath.Join(dir, traceFile)
	}
	return p, p.check()
}

func (p *Plan) check() error {
	shape := p.shape("")
	if err := errors.Join(shape.Check(), p.Scenario.Check()); err != nil {
		return err
	}
	if p.Scenario.Uneven > 0 {
		return errors.New("separate hosts have speeds of their own, so a scenario for them cannot set uneven")
	}
	if p.Scenario.LaterAccounts > 0 {
		return errors.New("later accounts need a snapshot that one machine makes for all, so they cannot be had on separate hosts")
	}
	if p.Tills < 0 || !(p.TapPercent >= 0 && p.TapPercent <= 100) || p.GoClientPercent < 0 || p.GoClientPercent > 100 {
		return errors.New("a number of tills cannot be negative, and the shares of taps and of the Go client are from 0 to 100 percent")
	}
	for _, f := range p.Scenario.Faults {
		switch {
		case p.Reboots == Real && !p.leftToNetwork(&f):
			return fmt.Errorf("the fault at %s: a host that loses power forgets its faults, so with real reboots all must be real", f.At)
		case f.EndsByItself() || f.Followers:
			return fmt.Errorf("the fault at %s: rekey, replace and followers need a coordinator, so they cannot be had on separate hosts", f.At)
		case !p.leftToNetwork(&f) && (f.Do == scenario.Throttle || f.Do == scenario.Squeeze):
			// Each host would fill a queue of its own, and together they would send many times what the link carries.
			return fmt.Errorf("the fault at %s: separate hosts cannot emulate a link that they share, so a %s needs a real network's faults", f.At, f.Do)
		case p.leftToNetwork(&f) && f.Do == scenario.Omit:
			return fmt.Errorf("the fault at %s: no real network can make a node lie, so an omit needs emulated faults", f.At)
		case p.leftToNetwork(&f) && f.Cued():
			return fmt.Errorf("the fault at %s: a real network cannot wait for a partial block, so name its validators", f.At)
		}
	}
	return checkHosts(p.Hosts, &p.Scenario)
}

// leftToNetwork reports whether someone other than the hosts has to apply a fault.
func (p *Plan) leftToNetwork(f *scenario.Fault) bool {
	return p.NetworkFaults == Real && !bench.StrikesProcesses(f) || p.Reboots == Real && f.Do == scenario.Reboot
}

func (p *Plan) assignPorts(first int) (a devnet.Addresses, err error) {
	shape := p.shape("")
	validators, readers := shape.Validators, shape.Readers
	all := make([]string, shape.Ports())
	if first == 0 {
		if slices.ContainsFunc(p.Hosts, func(h Host) bool { return h.Address != Local }) {
			return a, fmt.Errorf("free ports can be found only if every host is %s", Local)
		}
		claims := ports.From(0)
		defer claims.Release()
		all, err = claims.Addresses(len(all))
	} else if first+len(all) > math.MaxUint16 {
		return a, fmt.Errorf("there are not %d ports from %d on", len(all), first)
	} else {
		for _, host := range p.Hosts {
			assign := func(i int) { all[i] = net.JoinHostPort(host.Address, strconv.Itoa(first+i)) }
			for _, v := range host.Validators {
				assign(v)
				assign(validators + readers + v)
			}
			for _, r := range host.Readers {
				assign(validators + r)
			}
			for _, s := range host.slicedNodes(&p.Scenario) {
				assign(2*validators + readers + s)
			}
			for _, h := range host.Hubs {
				assign(2*validators + readers + shape.Sliced + h)
			}
		}
	}
	if err != nil {
		return a, err
	}
	return shape.Assign(all), nil
}

// shape has no reserve, as in a bench run.
func (p *Plan) shape(dir string) devnet.Config {
	s := &p.Scenario
	return devnet.Config{
		KeyMix: devnet.KeyMix(p.Scenario.P256Percent),
		Name:   fmt.Sprint("hosts-", p.Seed), Validators: s.Validators, Readers: s.Readers, Sliced: s.Sliced, Hubs: s.Hubs, HubMbit: s.HubMbit, Accounts: s.Accounts,
		Balance: chain.Amount(s.Balance), Map: s.Map, Dir: dir, PeakRate: s.PeakRate(), AnchorSync: time.Duration(s.AnchorSync), LoseUnsynced: s.LoseUnsynced,
		TraceWaits: true,
	}
}

// loadShare returns about how much of the load a host sends.
func (p *Plan) loadShare(host Host) (share float64) {
	for _, part := range host.Loads {
		parts := max(part.Parts, 1)
		if part.Site != nil && p.Scenario.Map != nil {
			parts *= len(p.Scenario.Map.ClientSites())
		}
		share += 1 / float64(parts)
	}
	return share
}

// share is what a host's devnet runs and emulates.
func (p *Plan) share(host Host) *devnet.Share {
	share := &devnet.Share{Addresses: p.Addresses, RealDistances: p.Distances == Real, RealFaults: p.NetworkFaults == Real, RealReboots: p.Reboots == Real}
	for _, v := range host.Validators {
		share.Here = append(share.Here, netem.Validator(v))
	}
	for _, r := range host.Readers {
		share.Here = append(share.Here, netem.Reader(r))
	}
	for _, s := range host.slicedNodes(&p.Scenario) {
		share.Here = append(share.Here, devnet.SlicedName(s))
	}
	for _, h := range host.Hubs {
		share.Here = append(share.Here, devnet.HubName(h))
	}
	return share
}

// archivists returns the validators whose hosts copy the final chain into a history. The chain is large, so a copy never crosses the network.
// Validators that fell behind together lack the same blocks, so there is one at each site: the first whose process no fault names, if there is one.
func (p *Plan) archivists() []int {
	struck := make([]bool, p.Scenario.Validators)
	for _, f := range p.Scenario.Faults {
		if !f.Target.Moving() && (bench.StrikesProcesses(&f) || f.For == nil) {
			validators, _ := p.Scenario.Targets(&f, 0, 0)
			for _, v := range validators {
				struck[v] = true
			}
		}
	}
	sites, bySite := cmp.Or(p.Scenario.Map, geo.OneSite()), map[int]int{}
	for v := range struck {
		site := sites.ValidatorSite(v)
		if chosen, ok := bySite[site]; !ok || struck[chosen] && !struck[v] {
			bySite[site] = v
		}
	}
	return slices.Sorted(maps.Values(bySite))
}

// quiet returns how long after the start no load records anything more, given the length of the schedule.
func (p *Plan) quiet(schedule time.Duration) time.Duration {
	for _, f := range p.Scenario.Faults {
		end := f.At
		if f.For != nil {
			end += *f.For
		}
		schedule = max(schedule, time.Duration(end))
	}
	return schedule + time.Duration(p.Patience) + load.StopPatience
}
