// Package bench runs a scenario: it starts a devnet, puts it under load while
// faults strike, stops it, and has the history checked against every promise.
//
// It owns the order of those steps, the faults' timing and the report. Packages
// devnet, load and check do the work.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/load"
	"kestrel/internal/lab/scenario"
	"kestrel/internal/lab/waittrace"
	"kestrel/internal/wait"
)

// drainPatience is how long purchases and nodes get, after the last send and the last fault, to come to rest.
const drainPatience = 30 * time.Second

// Config describes a run.
type Config struct {
	Scenario scenario.Scenario
	Seed     uint64
	// EthShare is the share of purchases that are sent as Ethereum transfers.
	EthShare float64
	Clients  load.Clients
	// GoClientPercent, TapPercent and JSONSends are as in load.Config.
	GoClientPercent int
	TapPercent      float64
	JSONSends       bool
	// Tills is as in load.Config, and TillStorm more connect all at once. With either, the read nodes use TLS.
	Tills, TillStorm int
	// ReaderCores is as in devnet.Config.
	ReaderCores int
	// RandomFaults adds faults drawn from the seed.
	RandomFaults bool
	// Dir keeps the network's logs and disks, and History the history. Otherwise both are temporary.
	Dir, History string
	// Program is the kestrel executable; by default, this one.
	Program string
	// Command is how the run was asked for. It only goes into the report.
	Command  string
	Limits   check.Limits
	Spans    load.SpanQuery
	Progress io.Writer
}

type run struct {
	Config
	schedule   load.Schedule
	network    *devnet.Network
	load       *load.Load
	start      time.Time // of the load
	injections []injection
	// stormServed is how long the tills of the storm took.
	stormServed *load.Percentiles
	sealLag     *SealLag
	sliced      SlicedCosts
	loadCPU     time.Duration
	hosts       []HostTime
	startups    []devnet.Startup
	// ethereumAccounts is how many accounts pay the transfers.
	ethereumAccounts int
}

// Run runs a scenario. An error means that the run itself failed; Report.Err says whether the chain did.
func Run(ctx context.Context, config Config) (*Report, error) {
	r := &run{Config: config}
	r.Progress = &lockedWriter{out: config.Progress}
	if err := r.plan(); err != nil {
		return nil, err
	}
	began := time.Now()
	fmt.Fprintf(r.Progress, "seed %d; starting %d validators and %d read nodes with %d accounts\n",
		r.Seed, r.Scenario.Validators, r.Scenario.Readers, r.Scenario.Accounts+r.Scenario.LaterAccounts)
	shape := r.shape()
	if shape.LaterAccounts > 0 {
		shape.InUse = r.schedule.InUse(shape.Accounts + shape.LaterAccounts)
	}
	network, err := devnet.Start(ctx, shape)
	if err != nil {
		return nil, err
	}
	r.network = network
	report, err := r.measureAndCheck(ctx)
	if err = errors.Join(err, network.Stop()); err != nil {
		return nil, err
	}
	report.Startup = load.InMillis(r.load.Start().Sub(began))
	return report, nil
}

// shape leaves the reserve at zero. The load opens accounts far faster than people do, and counts on spending whole balances.
func (r *run) shape() devnet.Config {
	s := r.Scenario
	return devnet.Config{
		KeyMix:     devnet.KeyMix(s.P256Percent),
		Validators: s.Validators, Readers: s.Readers, Sliced: s.Sliced, Hubs: s.Hubs, HubMbit: s.HubMbit, Accounts: s.Accounts, LaterAccounts: s.LaterAccounts, Balance: chain.Amount(s.Balance),
		EthereumAccounts: r.ethereumAccounts, Map: s.Map, Dir: r.Dir, Program: r.Program,
		SecureReaders: r.Tills+r.TillStorm > 0, ReaderCores: r.ReaderCores, PeakRate: s.PeakRate(),
		AnchorSync: time.Duration(s.AnchorSync), LoseUnsynced: s.LoseUnsynced, TraceWaits: true,
	}
}

// plan fixes the load and the faults.
func (r *run) plan() (err error) {
	if r.Scenario.Map == nil && slices.ContainsFunc(r.Scenario.Faults, func(f scenario.Fault) bool { return f.Do == scenario.Squeeze }) {
		r.Scenario.Map = geo.Regions().WithoutDistances() // Nodes and clients must be somewhere, to be behind a link.
	}
	shape := r.shape()
	if err := errors.Join(shape.Check(), r.Scenario.Check()); err != nil {
		return err
	}
	if min(r.Tills, r.TillStorm, r.ReaderCores) < 0 {
		return errors.New("a number of tills or of cores cannot be negative")
	} else if shape.SecureReaders && shape.Readers == 0 {
		return errors.New("tills need a read node")
	}
	if r.schedule, err = load.ScheduleOf(&r.Scenario, r.Seed); err != nil {
		return err
	}
	if !(r.EthShare >= 0 && r.EthShare <= 1) {
		return fmt.Errorf("the share of Ethereum transfers is from 0 to 1, not %v", r.EthShare)
	}
	r.schedule, r.ethereumAccounts = r.schedule.WithTransfers(r.EthShare, shape.Balance)
	if r.RandomFaults {
		r.Scenario.Faults = append(scenario.RandomFaults(r.Seed, &r.Scenario, r.schedule.Duration), r.Scenario.Faults...)
	}
	for i, turn := range takeTurns(r.Scenario.Faults) {
		r.injections = append(r.injections, injection{Fault: r.Scenario.Faults[i], turn: turn})
	}
	return nil
}

func (r *run) measureAndCheck(ctx context.Context) (*Report, error) {
	if !r.network.Fresh() {
		return nil, fmt.Errorf("%s holds a chain that has already run, whose payments this history would lack", r.Dir)
	}
	if r.History == "" {
		r.History = r.network.Path("history")
	}
	file, err := os.Create(r.History)
	if err != nil {
		return nil, err
	}
	report, err := r.supervised(ctx, func(ctx context.Context) (*Report, error) {
		new(r.shape()).ReserveForLoad(ctx, 1, r.schedule.Duration)
		return r.measure(ctx, file)
	})
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	r.network.Halt()

	fmt.Fprintln(r.Progress, "checking the history")
	checked, err := check.Files(ctx, []string{r.History}, r.Limits)
	if err != nil {
		return nil, fmt.Errorf("checking the history: %w", err)
	}
	report.Check, report.Violations = checked, checked.Count()
	return report, nil
}

// supervised does some work, unless a node ends by itself meanwhile.
func (r *run) supervised(ctx context.Context, work func(context.Context) (*Report, error)) (*Report, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case exit := <-r.network.Exits():
			cancel(exit)
		case <-ctx.Done():
		}
	}()
	report, err := work(ctx)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return report, err
}

func (r *run) measure(ctx context.Context, history io.Writer) (_ *Report, err error) {
	if err := r.network.Remember(ctx, r.rewound()...); err != nil {
		return nil, fmt.Errorf("copying disks to rewind to: %w", err)
	}
	r.load, err = load.Prepare(ctx, load.Config{
		KeyMix:  devnet.KeyMix(r.Scenario.P256Percent),
		Network: r.network.Genesis.Network, Validators: Endpoints(r.network.Validators), Readers: Endpoints(r.network.Readers), Sliced: SlicedEndpoints(r.network.Sliced),
		LaterAccounts: r.Scenario.LaterAccounts, Map: r.Scenario.Map, FarDialer: r.network.ClientDialer, Tills: r.Tills, PublicReaders: r.shape().SecureReaders,
		Schedule: r.schedule, Balance: chain.Amount(r.Scenario.Balance), Clients: r.Clients, GoClientPercent: r.GoClientPercent, TapPercent: r.TapPercent, JSONSends: r.JSONSends, SampleWaits: true, History: history, Progress: r.Progress,
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.load.Close()) }()

	r.start = r.load.Start()
	usage, err := r.offer(ctx)
	if err != nil {
		return nil, err
	}
	results := r.load.Stop(ctx)
	r.startups = devnet.StartupsSince(r.start, r.network.Nodes())
	for i := range r.injections {
		r.load.Record(r.injections[i].record())
	}
	var proven *ProvenReceipt
	if r.changesValidators() {
		if proven, err = r.proveAsNewcomer(ctx); err != nil {
			return nil, fmt.Errorf("a client that knows only the genesis could not prove a receipt: %w", err)
		}
	}
	fmt.Fprintln(r.Progress, "fetching the final chain")
	if err := r.load.RecordChain(ctx, r.network.Genesis.Opening.Rows(), r.network.Past); err != nil {
		return nil, err
	}
	report := r.report(results, usage)
	report.Proven, report.Sealed = proven, r.sealLag
	waits, err := waittrace.Explain(r.start, r.Scenario.Map, results.Samples, r.network.Path("logs"))
	report.AddWaits(waits)
	return report, err
}

// offer runs the load and the faults until all has come to rest, and returns what each node spent on the load.
func (r *run) offer(ctx context.Context) (usage map[string]devnet.Usage, err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	recovery, endRecovery := context.WithCancel(ctx)
	defer endRecovery()

	var active, recovering sync.WaitGroup
	for i := range r.injections {
		in := &r.injections[i]
		active.Go(func() {
			if err := r.inject(ctx, in); err != nil {
				fail(fmt.Errorf("could not %s %s at %s: %w", in.Do, in.Target, in.At, err))
			} else if in.For != nil {
				recovering.Go(func() {
					if in.awaitRecovery(recovery); !in.recovered.IsZero() {
						r.say(in.recovered, "ready again: %s", describe(in.nodes))
					}
				})
			}
		})
	}
	if r.Scenario.Uneven > 0 {
		for v := range r.Scenario.Validators {
			active.Go(func() {
				if err := r.makeUneven(ctx, v); err != nil {
					fail(fmt.Errorf("could not slow validator %d down: %w", v, err))
				}
			})
		}
	}
	if r.TillStorm > 0 {
		active.Go(func() {
			var err error
			if r.stormServed, err = r.storm(ctx); err != nil {
				fail(fmt.Errorf("the storm of tills: %w", err))
			}
		})
	}
	active.Go(func() { usage = Meter(ctx, r.network.Nodes(), r.start, r.schedule.Duration) })
	active.Go(func() {
		if host := MeterHost(ctx, "this machine", r.start, r.schedule.Duration); host != nil {
			r.hosts = []HostTime{*host}
		}
	})
	active.Go(func() { r.sliced = MeterSliced(ctx, r.network, r.start, r.schedule.Duration) })
	active.Go(func() { r.loadCPU = meterSelf(ctx, r.start, r.schedule.Duration) })
	active.Go(func() { r.sealLag = timeSeals(ctx, r.network.Readers, r.start, r.schedule.Duration) })
	r.load.Offer(ctx)
	active.Wait()

	patience := max(drainPatience, r.Limits.Recovery)
	for i := range r.injections {
		patience = max(patience, time.Duration(r.injections[i].RecoversWithin))
	}
	impatient := time.AfterFunc(patience, endRecovery)
	defer impatient.Stop()
	r.load.Drain(ctx, drainPatience)
	recovering.Wait()
	return usage, context.Cause(ctx)
}

// Meter returns, by name, the CPU time that each node used during a span of time, and its peak memory until the end of that.
func Meter(ctx context.Context, nodes []*devnet.Node, start time.Time, duration time.Duration) map[string]devnet.Usage {
	usage := make(map[string]devnet.Usage)
	wait.Until(ctx, start)
	for _, node := range nodes {
		usage[node.Name] = node.Usage()
	}
	wait.Until(ctx, start.Add(duration))
	for _, node := range nodes {
		after := node.Usage()
		after.CPU -= usage[node.Name].CPU
		usage[node.Name] = after
	}
	return usage
}

// meterSelf is Meter for this process.
func meterSelf(ctx context.Context, start time.Time, duration time.Duration) time.Duration {
	usedAt := func(at time.Time) time.Duration {
		wait.Until(ctx, at)
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for other arguments.
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := usedAt(start)
	return usedAt(start.Add(duration)) - before
}

func (r *run) say(at time.Time, format string, args ...any) {
	fmt.Fprintf(r.Progress, "%5.1fs  %s\n", at.Sub(r.start).Seconds(), fmt.Sprintf(format, args...))
}

// Endpoints returns the nodes as a load knows them.
func Endpoints(nodes []*devnet.Node) []load.Endpoint {
	list := make([]load.Endpoint, len(nodes))
	for i, node := range nodes {
		list[i] = load.Endpoint{Name: node.Name, URL: node.URL, Region: node.Region, TLS: node.TLS, Token: node.Token}
	}
	return list
}

// A lockedWriter lets the load and the faults share one writer.
type lockedWriter struct {
	mu  sync.Mutex
	out io.Writer
}

func (w *lockedWriter) Write(text []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.out.Write(text)
}
