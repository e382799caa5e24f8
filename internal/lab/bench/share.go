package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/history"
	"kestrel/internal/lab/load"
	"kestrel/internal/lab/netem"
	"kestrel/internal/lab/scenario"
	"kestrel/internal/wait"
)

// StrikesProcesses reports whether a fault is done to the nodes' processes and disks, and not to their network or clocks.
func StrikesProcesses(f *scenario.Fault) bool {
	return slices.Contains([]scenario.Action{scenario.Kill, scenario.Reboot, scenario.Wipe, scenario.Rewind, scenario.Pause, scenario.Stall}, f.Do)
}

// Applied is a fault as it happened, on one host or on all.
type Applied struct {
	// Nodes are all its targets, wherever they run.
	Nodes []string `json:"nodes"`
	// Cue is the partial block that set it off, if one did.
	Cue *chain.Position `json:"cue,omitempty"`
	// From is zero if it was not applied, and Until if it was not undone.
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until,omitzero"`
	// Recovered is when the last of its nodes was ready again. It means nothing if one was Stuck.
	Recovered time.Time `json:"recovered,omitzero"`
	Stuck     bool      `json:"stuck,omitempty"`
	Failure   string    `json:"failure,omitempty"`
}

// Merge adds another host's share of the same fault.
func (a *Applied) Merge(other Applied) {
	if other.From.IsZero() {
		return
	}
	if a.From.IsZero() || other.From.Before(a.From) {
		a.Nodes, a.Cue, a.From = other.Nodes, other.Cue, other.From
	}
	a.Until, a.Recovered, a.Stuck = later(a.Until, other.Until), later(a.Recovered, other.Recovered), a.Stuck || other.Stuck
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// A Share applies one host's share of a scenario's faults, in a devnet that runs only some of the nodes.
type Share struct{ run run }

// NewShare copies the disks that the faults will rewind to.
func NewShare(ctx context.Context, s *scenario.Scenario, network *devnet.Network, progress io.Writer) (*Share, error) {
	share := &Share{run{Config: Config{Scenario: *s, Progress: progress}, network: network}}
	if err := network.Remember(ctx, network.OnlyHere(share.run.rewound())...); err != nil {
		return nil, fmt.Errorf("copying disks to rewind to: %w", err)
	}
	return share, nil
}

// Apply applies and undoes the faults on schedule, and returns when their nodes have recovered or the context ends.
// One that fails does not stop the rest, since the other hosts carry on.
func (s *Share) Apply(ctx context.Context, start time.Time) []Applied {
	s.run.start = start
	faults := s.run.Scenario.Faults
	applied := make([]Applied, len(faults))
	var all sync.WaitGroup
	for i, turn := range takeTurns(faults) {
		all.Go(func() { applied[i] = s.apply(ctx, &injection{Fault: faults[i], turn: turn}) })
	}
	all.Wait()
	return applied
}

func (s *Share) apply(ctx context.Context, in *injection) (applied Applied) {
	network := s.run.network
	if in.Do == scenario.Reboot && !network.AppliesReboots() {
		return s.asScheduled(ctx, in)
	}
	apply, undo := s.run.steps(ctx, &in.Fault)
	// This does one of them to the nodes that are this host's concern, and keeps its failure, so that the turn passes on.
	act := func(step func(...*devnet.Node) error) {
		var err error
		if StrikesProcesses(&in.Fault) {
			err = step(network.OnlyHere(in.nodes)...)
		} else if network.AppliesNetworkFaults() {
			err = step(in.nodes...)
		}
		if err != nil {
			applied.Failure = cmp.Or(applied.Failure, err.Error())
		}
	}
	unfinished := in.turn.begin(ctx, func() error {
		if s.aim(ctx, in) {
			applied.Nodes, applied.Cue, applied.From = devnet.Names(in.nodes), in.cue, time.Now()
			here := network.OnlyHere(in.nodes)
			if (in.Do == scenario.Kill || in.Do == scenario.Pause) && len(here) == len(in.nodes) && !slices.ContainsFunc(here, (*devnet.Node).Running) {
				applied.Failure = "its targets are already dead"
			}
			act(apply)
			s.run.say(applied.From, "%s %s", in.Do, describe(in.nodes))
		}
		return nil
	})
	if in.For != nil {
		wait.Until(ctx, applied.From.Add(time.Duration(*in.For)))
		unfinished = errors.Join(unfinished, in.turn.end(ctx, func() error {
			if applied.From.IsZero() {
				return nil // The merge knows whether this host had a part in it.
			}
			if ctx.Err() == nil {
				act(undo)
				applied.Until = time.Now()
			}
			return ctx.Err()
		}))
	}
	if unfinished != nil {
		applied.Failure = "the run ended first"
	} else if in.nodes = network.OnlyHere(in.nodes); len(in.nodes) > 0 && !applied.Until.IsZero() {
		in.awaitRecovery(ctx)
		applied.Recovered, applied.Stuck = in.recovered, in.recovered.IsZero()
	}
	return applied
}

// asScheduled passes over a fault that this process cannot witness. The merge is told its true times.
func (s *Share) asScheduled(ctx context.Context, in *injection) Applied {
	applied := Applied{Nodes: devnet.Names(s.run.targets(&in.Fault, nil)), From: s.run.start.Add(time.Duration(in.At))}
	nothing := func() error { return nil }
	if in.turn.begin(ctx, nothing) == nil && in.For != nil && in.turn.end(ctx, nothing) == nil {
		applied.Until = applied.From.Add(time.Duration(*in.For))
	}
	return applied
}

// aim waits for the fault's time and cue, and finds its nodes. It reports whether this host has a part in the fault.
func (s *Share) aim(ctx context.Context, in *injection) bool {
	network, at := s.run.network, s.run.start.Add(time.Duration(in.At))
	var header *chain.Header
	if in.Cued() {
		if StrikesProcesses(&in.Fault) && len(network.Here()) == 0 {
			return false
		}
		wait.Until(ctx, at.Add(-devnet.CueLead))
		if header = network.AwaitSharedCue(ctx, at, in.AfterPartial); header == nil {
			return false
		}
		in.cue = new(header.Position())
	} else if !wait.Until(ctx, at) {
		return false
	}
	in.nodes = s.run.targets(&in.Fault, header)
	return !StrikesProcesses(&in.Fault) || len(network.OnlyHere(in.nodes)) > 0
}

// Measured is what all the hosts of a run found, added up.
type Measured struct {
	Start   time.Time
	Results *load.Results
	// Usage is by the node's name.
	Usage    map[string]devnet.Usage
	Hosts    []HostTime
	Startups []devnet.Startup
	Sliced   SlicedCosts
	// Faults has an entry for each of the scenario's.
	Faults []Applied
}

// Report returns the run's report, which still lacks its check, and the faults that the check must be told of.
func (m *Measured) Report(config Config) (*Report, []history.Fault) {
	r := &run{Config: config, start: m.Start, hosts: m.Hosts, startups: m.Startups, sliced: m.Sliced, network: new(devnet.Network)}
	for i := range config.Scenario.Validators {
		r.network.Validators = append(r.network.Validators, &devnet.Node{Name: netem.Validator(i)})
	}
	for i := range config.Scenario.Readers {
		r.network.Readers = append(r.network.Readers, &devnet.Node{Name: netem.Reader(i)})
	}
	var faults []history.Fault
	for i, a := range m.Faults {
		if a.From.IsZero() {
			continue
		}
		in := injection{Fault: config.Scenario.Faults[i], cue: a.Cue, from: a.From, until: a.Until}
		for _, name := range a.Nodes {
			in.nodes = append(in.nodes, &devnet.Node{Name: name})
		}
		if !a.Stuck {
			in.recovered = later(a.Recovered, a.Until)
		}
		r.injections, faults = append(r.injections, in), append(faults, *in.record())
	}
	return r.report(m.Results, m.Usage), faults
}
