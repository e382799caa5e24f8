package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/hosts"
	"kestrel/internal/lab/load"
	"kestrel/internal/lab/scenario"
	"kestrel/internal/node/heap"
	"kestrel/internal/textfile"
)

type hostsCommand struct {
	Plan    hostsPlanCommand    `cmd:"" help:"Write the plan of a run into a new folder, and print each host's address."`
	Prepare hostsPrepareCommand `cmd:"" help:"On a host: derive the genesis and the keys, so that its step starts sooner."`
	Step    hostsStepCommand    `cmd:"" help:"On a host: run its nodes, its load and its share of the faults, and save the results."`
	Merge   hostsMergeCommand   `cmd:"" help:"Make one report of all the hosts' results, and check their histories."`
}

type hostsPlanCommand struct {
	Folder string `arg:"" type:"path" help:"The run's folder."`

	Hosts           string        `required:"" type:"existingfile" help:"The list of hosts. Each line is an address and what runs there, such as 'v3', 'r0 r5', 'sliced:2' or 'load:2'."`
	Scenario        string        `required:"" type:"existingfile" help:"The network, the load and the faults, as for 'kestrel bench'."`
	Places          mapFlags      `embed:""`
	Distances       hosts.Source  `required:"" enum:"real,emulated" help:"real: the hosts are as far apart as the map says. emulated: the nodes add its round trips."`
	NetworkFaults   hosts.Source  `default:"emulated" enum:"real,emulated" help:"Who applies cuts, delays, thin links and wrong clocks. real: you do. emulated: the nodes do."`
	Clients         load.Clients  `default:"shipped" enum:"plain,shipped" help:"As for 'kestrel bench'."`
	Reboots         hosts.Source  `default:"emulated" enum:"real,emulated" help:"Who applies the fault 'reboot'. real: you cut the hosts' power, and then run their steps again. emulated: the hosts restart their nodes."`
	GoClientPercent int           `placeholder:"N" help:"As for 'kestrel bench'."`
	TapPercent      float64       `placeholder:"N" help:"As for 'kestrel bench'."`
	Tills           int           `placeholder:"N" help:"Keep so many Go clients connected to each sliced node, or without any to each read node. Each sells every 100 s."`
	Seed            *uint64       `help:"The seed of the mix, the keys and the genesis (default: a new one)."`
	Patience        time.Duration `default:"15s" help:"How long every host waits for verdicts after the last send and the last fault."`
	Port            int           `default:"7400" help:"The first of the ports, of which a validator takes two and any other node one. 0 finds free ones, if all hosts are this machine."`
}

func (c *hostsPlanCommand) Run(context.Context) (err error) {
	plan := hosts.Plan{
		Seed: seedOrNew(c.Seed), Clients: c.Clients, Distances: c.Distances, NetworkFaults: c.NetworkFaults, Reboots: c.Reboots,
		GoClientPercent: c.GoClientPercent, TapPercent: c.TapPercent, Tills: c.Tills, Patience: scenario.Duration(c.Patience), Command: "kestrel " + strings.Join(os.Args[1:], " "),
	}
	defaults := scenario.Scenario{Validators: benchValidators, Readers: 2, Accounts: 10_000, Balance: uint64(1000 * chain.Unit)}
	if defaults.Map, err = c.Places.read(); err != nil {
		return err
	}
	if defaults.Map != nil {
		defaults.Validators = cmp.Or(len(defaults.Map.Validators), defaults.Validators)
	}
	if plan.Scenario, err = scenario.Read(c.Scenario, defaults); err != nil {
		return err
	}
	list, err := textfile.Read(c.Hosts)
	if err != nil {
		return err
	}
	if plan.Hosts, err = hosts.ParseList(string(list), &plan.Scenario); err != nil {
		return fmt.Errorf("%s: %w", c.Hosts, err)
	}
	if err := plan.Save(c.Folder, c.Port); err != nil {
		return err
	}
	for _, host := range plan.Hosts {
		fmt.Println(host.Address)
	}
	return nil
}

// hostFlags are those of the commands that run on a host.
type hostFlags struct {
	Folder string `arg:"" type:"existingdir" help:"A copy of the run's folder, with the plan."`
	Dir    string `required:"" type:"path" help:"Where to keep the genesis and the nodes' disks."`
}

type hostsPrepareCommand struct {
	On hostFlags `embed:""`
}

func (c *hostsPrepareCommand) Run(ctx context.Context) error {
	plan, err := hosts.ReadPlan(c.On.Folder)
	if err != nil {
		return err
	}
	return plan.Prepare(ctx, c.On.Dir)
}

type hostsStepCommand struct {
	On hostFlags `embed:""`

	Host  int       `required:"" placeholder:"N" help:"This host's place in the list, from 0."`
	Start startFlag `required:"" placeholder:"UNIX" help:"When the load begins, in seconds since 1970, the same on every host. With -, print 'ready' when ready, and then read it from standard input."`
	Out   string    `required:"" type:"path" help:"A new folder for the results. 'merge' wants it as hostN in the run's folder."`
}

func (c *hostsStepCommand) Run(ctx context.Context) error {
	plan, err := hosts.ReadPlan(c.On.Folder)
	if err != nil {
		return err
	}
	step := hosts.Step{Plan: plan, Host: c.Host, Start: c.Start.await, Dir: c.On.Dir, Out: c.Out, Progress: os.Stderr}
	return step.Run(ctx)
}

type hostsMergeCommand struct {
	Folder string `arg:"" type:"existingdir" help:"The run's folder, with each host's results in hostN. It gets report.json."`

	Rigour        rigourFlags    `embed:""`
	Spans         load.SpanQuery `embed:""`
	ReserveMemory uint64         `placeholder:"MIB" help:"Take so much memory at the start, on huge pages. On a virtual machine, a long run is then checked sooner."`
	JSON          bool           `help:"End with the report as one line of JSON."`
}

func (c *hostsMergeCommand) Run(ctx context.Context) error {
	if c.ReserveMemory > 0 {
		<-heap.Reserve(ctx, c.ReserveMemory*heap.MiB)
	}
	report, err := hosts.Merge(ctx, c.Folder, c.Spans, c.Rigour.limits())
	if err != nil {
		return err
	}
	if err := printReport(report, c.JSON); err != nil {
		return err
	}
	return report.Err()
}
