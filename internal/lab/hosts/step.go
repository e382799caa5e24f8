package hosts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/bench"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/load"
	"kestrel/internal/wait"
)

// What a step leaves in its folder, beside logs/ and metrics/. The outcome is written last.
const (
	outcomeFile = "outcome.json.gz"
	chainFile   = "chain.history"
)

func historyFile(load int) string { return fmt.Sprintf("load%d.history", load) }

// lingering is how long nodes run on once all loads are quiet, so that the last block that a client saw can become final.
const lingering = 3 * time.Second

// copyConnections is how many connections copy the chain from one validator. Each keeps about a core busy.
const copyConnections = 6

// An outcome is what one host measured and did.
type outcome struct {
	Machine string                  `json:"machine"`
	Start   time.Time               `json:"start"`
	Loads   []*load.Results         `json:"loads"`
	Usage   map[string]devnet.Usage `json:"usage"`
	Time    *bench.HostTime         `json:"time,omitempty"`
	Sliced  bench.SlicedCosts       `json:"sliced"`
	// Startups are those of its nodes after the start of the load.
	Startups []devnet.Startup `json:"startups,omitempty"`
	// Faults has an entry for each of the scenario's.
	Faults []bench.Applied `json:"faults"`
	// Final is the last final block of the host's validators once the loads were quiet.
	Final uint64 `json:"final"`
	// Copied are the blocks in the host's copy of the chain, in order. CopyFailure says what cut that short.
	Copied      []uint64 `json:"copied"`
	CopyFailure string   `json:"copy_failure"`
	// Failures are what went wrong with the run, without ending it.
	Failures []string `json:"failures"`
}

// A Step is one host's share of a run.
type Step struct {
	Plan *Plan
	// Host is its place in the plan's list, from 0.
	Host int
	// Start is called once the host's nodes and loads are ready, and returns when the load begins, the same on every host.
	Start func(context.Context) (time.Time, error)
	// Dir gets the genesis and the nodes' disks, and Out the results.
	Dir, Out string
	// Program is the kestrel executable; by default, this one.
	Program  string
	Progress io.Writer

	network  *devnet.Network
	schedule load.Schedule

	mu      sync.Mutex
	outcome outcome
}

// Prepare derives the genesis and the keys, which for millions of accounts takes a while. Step does it if nobody has.
func (p *Plan) Prepare(ctx context.Context, dir string) error {
	_, err := devnet.Init(ctx, p.shape(dir))
	return err
}

// Run starts the host's nodes, plays its part from the start to the end of the run, and stops them.
// Once the load has begun, a failure does not end it: the other hosts could not know, and would measure a smaller network.
func (s *Step) Run(ctx context.Context) (err error) {
	if s.Host < 0 || s.Host >= len(s.Plan.Hosts) {
		return fmt.Errorf("the plan has hosts 0 to %d, and no host %d", len(s.Plan.Hosts)-1, s.Host)
	}
	if s.schedule, err = load.ScheduleOf(&s.Plan.Scenario, s.Plan.Seed); err != nil {
		return err
	}
	if err := errors.Join(makeEmpty(s.Out), os.Mkdir(filepath.Join(s.Out, "metrics"), 0o755)); err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, os.CopyFS(filepath.Join(s.Out, "logs"), os.DirFS(filepath.Join(s.Dir, "logs"))))
		if err == nil {
			err = writeJSON(filepath.Join(s.Out, outcomeFile), &s.outcome)
		}
	}()
	shape := s.Plan.shape(s.Dir)
	shape.Share, shape.Program = s.Plan.share(s.Plan.Hosts[s.Host]), s.Program
	go shape.ReserveForLoad(ctx, s.Plan.loadShare(s.Plan.Hosts[s.Host]), s.schedule.Duration)
	if s.network, err = devnet.Start(ctx, shape); err != nil {
		return err
	}
	return errors.Join(s.play(ctx), ctx.Err(), s.network.Stop())
}

func (s *Step) play(ctx context.Context) error {
	host := s.Plan.Hosts[s.Host]
	rebooted := !s.network.Fresh()
	used := fmt.Errorf("%s holds a chain that has already run, whose payments the histories would lack", s.Dir)
	if rebooted && (s.Plan.Reboots != Real || len(host.Loads) > 0) {
		return used
	}
	faults, err := bench.NewShare(ctx, &s.Plan.Scenario, s.network, s.Progress)
	if err != nil {
		return err
	}
	s.outcome = outcome{Machine: bench.Machine(), Loads: make([]*load.Results, len(host.Loads))}
	var all sync.WaitGroup
	defer all.Wait()
	start, err := s.startLoads(ctx, &all)
	if err != nil {
		return err
	}
	if rebooted && time.Now().Before(start) {
		return used
	}
	quiet := start.Add(s.Plan.quiet(s.schedule.Duration))
	running, stop := context.WithDeadline(ctx, quiet)
	defer stop()

	processes := slices.Concat(s.network.Here(), s.network.HubHosts, s.network.SlicedHosts)
	for _, node := range processes {
		all.Go(func() {
			s.note(sampleMetrics(running, node, start, filepath.Join(s.Out, "metrics", node.Name+".gz")))
		})
	}
	all.Go(func() { s.outcome.Usage = bench.Meter(ctx, s.network.Here(), start, s.schedule.Duration) })
	all.Go(func() { s.outcome.Sliced = bench.MeterSliced(ctx, s.network, start, s.schedule.Duration) })
	all.Go(func() {
		name := fmt.Sprintf("%d, %s: %s", s.Host, host.Address, cmp.Or(strings.Join(devnet.Names(processes), " "), "load"))
		s.outcome.Time = bench.MeterHost(ctx, name, start, s.schedule.Duration)
	})
	all.Go(func() { s.outcome.Faults = faults.Apply(running, start) })
	all.Go(func() { s.watchExits(running) })
	all.Wait()

	s.outcome.Startups = devnet.StartupsSince(start, s.network.Here())
	s.outcome.Final = load.LatestFinal(ctx, s.ownOf(host.Validators)...)
	if from := s.ownOf(s.Plan.archivists()); len(from) > 0 && ctx.Err() == nil {
		fmt.Fprintln(s.Progress, "copying the final chain")
		if err := s.saveChain(ctx, from); err != nil { // The other copies may make up for it.
			fmt.Fprintln(s.Progress, "the copy is cut short:", err)
			s.outcome.CopyFailure = err.Error()
		}
	}
	if len(processes) > 0 {
		wait.Until(ctx, quiet.Add(lingering))
	}
	return nil
}

// startLoads runs the host's loads in a group. It asks for the start once all of them are ready or have failed.
func (s *Step) startLoads(ctx context.Context, group *sync.WaitGroup) (time.Time, error) {
	loads := s.Plan.Hosts[s.Host].Loads
	var preparing sync.WaitGroup
	preparing.Add(len(loads))
	start := sync.OnceValues(func() (time.Time, error) {
		preparing.Wait()
		return s.askForStart(ctx)
	})
	for i, part := range loads {
		group.Go(func() {
			prepared := sync.OnceFunc(preparing.Done)
			defer prepared()
			s.note(s.offer(ctx, i, part, func(context.Context) (time.Time, error) {
				prepared()
				return start()
			}))
		})
	}
	return start()
}

func (s *Step) askForStart(ctx context.Context) (_ time.Time, err error) {
	if s.outcome.Start, err = s.Start(ctx); err != nil {
		return time.Time{}, err
	}
	now := time.Now()
	lead := s.outcome.Start.Sub(now)
	switch {
	case lead >= 0:
		fmt.Fprintf(s.Progress, "the host is ready, %s before the start\n", lead.Round(time.Second))
	case s.network.Fresh():
		return time.Time{}, fmt.Errorf("the host was ready %s after the start", -lead.Round(time.Millisecond))
	default:
		fmt.Fprintf(s.Progress, "the host is ready again, %s after the start\n", -lead.Round(time.Millisecond))
	}
	return now.Add(lead), nil // This has the monotonic clock, which no fault sets.
}

func (s *Step) note(failure error) {
	if failure != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		fmt.Fprintln(s.Progress, failure)
		s.outcome.Failures = append(s.outcome.Failures, failure.Error())
	}
}

func (s *Step) watchExits(ctx context.Context) {
	for {
		select {
		case exit := <-s.network.Exits():
			s.note(exit)
		case <-ctx.Done():
			return
		}
	}
}

// offer runs the host's i-th load.
func (s *Step) offer(ctx context.Context, i int, part Part, start func(context.Context) (time.Time, error)) (err error) {
	file, err := os.Create(filepath.Join(s.Out, historyFile(i)))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	config := load.Config{
		KeyMix:  devnet.KeyMix(s.Plan.Scenario.P256Percent),
		Network: s.network.Genesis.Network, Validators: bench.Endpoints(s.network.Validators), Readers: bench.Endpoints(s.network.Readers),
		Schedule: s.schedule, Map: s.Plan.Scenario.Map, Balance: chain.Amount(s.Plan.Scenario.Balance), Clients: s.Plan.Clients,
		Sliced: bench.SlicedEndpoints(s.network.Sliced), GoClientPercent: s.Plan.GoClientPercent, TapPercent: s.Plan.TapPercent, Tills: s.Plan.Tills, SampleWaits: true,
		Region: part.Site, Part: part.Part, Parts: part.Parts, Start: start, History: file, Progress: s.Progress,
	}
	if s.network.Emulates() {
		config.FarDialer = s.network.ClientDialer
	}
	l, err := load.Prepare(ctx, config)
	if err != nil {
		return err
	}
	l.Offer(ctx)
	l.Drain(ctx, time.Until(l.Start().Add(s.Plan.quiet(s.schedule.Duration)-load.StopPatience)))
	s.outcome.Loads[i] = l.Stop(ctx)
	return l.Close()
}

// ownOf returns those of the validators that run on this host.
func (s *Step) ownOf(validators []int) (own []load.Endpoint) {
	for v, endpoint := range bench.Endpoints(s.network.Validators) {
		if slices.Contains(validators, v) && slices.Contains(s.Plan.Hosts[s.Host].Validators, v) {
			own = append(own, endpoint)
		}
	}
	return own
}

// saveChain copies as much of the final chain as the validators have.
func (s *Step) saveChain(ctx context.Context, from []load.Endpoint) error {
	file, err := os.Create(filepath.Join(s.Out, chainFile))
	if err != nil {
		return err
	}
	genesis := s.network.Genesis
	s.outcome.Copied, err = load.SaveChain(ctx, file, genesis.Network, genesis.Opening.Rows(), slices.Repeat(from, copyConnections)...)
	return errors.Join(err, file.Close())
}
