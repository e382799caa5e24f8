package bench

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/load"
	"kestrel/internal/lab/scenario"
	"kestrel/internal/lab/waittrace"
)

// A Report is what a run measured and what its check found.
type Report struct {
	Violations int `json:"violations"`
	load.Summary
	// CPU is the mean for one node, and Memory the largest.
	CPU    ByRole `json:"cpu_us_per_payment"`
	Memory ByRole `json:"peak_rss_mib"`
	SlicedCosts
	// LoadCPU is what the load itself took between its start and its end. A run on separate hosts has none.
	LoadCPU float64 `json:"load_cpu_us_per_payment,omitzero"`
	// Waits is set if any sampled purchase reached its shop.
	Waits *waittrace.Report `json:"waits,omitempty"`
	// Hosts is empty where the system does not count stolen time.
	Hosts []HostTime `json:"hosts,omitempty"`
	// Cores is how many each node used on average during the load, by its name.
	Cores map[string]float64 `json:"cores,omitempty"`
	// Laggards are the nodes that were most often the last to show a partial block.
	Laggards []Laggard `json:"laggards,omitempty"`
	// Restarts has each start of a node after the load's.
	Restarts []Restart `json:"restarts,omitempty"`

	Setting Setting `json:"setting"`
	Seed    uint64  `json:"seed"`
	// Startup runs from the command to the load. A run on separate hosts has none.
	Startup load.Millis   `json:"startup_ms,omitzero"`
	Faults  []FaultReport `json:"faults"`
	Check   *check.Report `json:"check"`
	// TillStorm is how long each till of a storm took to have a request to show.
	TillStorm *load.Percentiles `json:"till_storm_ms,omitempty"`
	// Sealed is set if a read node has shown a seal.
	Sealed *SealLag `json:"sealed_after_final,omitempty"`
	// Proven is set if the run changed the validators.
	Proven *ProvenReceipt `json:"proven,omitempty"`
	// Unmet lists the scenario's expectations that the run did not meet.
	Unmet []string `json:"unmet,omitempty"`
	// Tolerated lists the faults that began late on a shared machine, but that the load still tested.
	Tolerated []string `json:"tolerated,omitempty"`
}

// ByRole is one figure for each kind of node.
type ByRole struct {
	Validator float64 `json:"validator"`
	Reader    float64 `json:"reader"`
}

// A FaultReport is what one fault cost. Its silence, waits and revocations are
// those from its start until a second after its end, or for a lasting one until the end of the run.
type FaultReport struct {
	scenario.Fault
	Nodes []string `json:"nodes"`
	// Began counts from the start of the load, and Cue is the partial block that it waited for.
	Began load.Millis     `json:"began_ms"`
	Cue   *chain.Position `json:"cue,omitempty"`

	// These count from when it was undone: until the last of its validators votes or of its
	// read nodes is current, and until the next block is final.
	Recovery   *load.Millis `json:"recovery_ms,omitempty"`
	Finalizing *load.Millis `json:"finalizing_resumes_ms,omitempty"`

	Silence load.Millis `json:"longest_silence_ms"`
	// The waits of the purchases that were scheduled in the whole seconds around its start.
	CaughtProvisional load.Percentiles `json:"caught_provisional_ms"`
	CaughtFinal       load.Percentiles `json:"caught_final_ms"`
	Revoked           int              `json:"revoked"`
	RevokedValue      chain.Amount     `json:"revoked_value"`
}

// Err says why the run is a failure, if it is.
func (r *Report) Err() error {
	if r.Violations > 0 {
		return errors.New("promises were broken")
	}
	if len(r.Unmet) > 0 {
		return errors.New(strings.Join(r.Unmet, "; "))
	}
	return nil
}

func (r *run) report(results *load.Results, usage map[string]devnet.Usage) *Report {
	var targeted []string
	for i := range r.injections {
		if in := &r.injections[i]; !in.ExcusesNothing() {
			targeted = append(targeted, devnet.Names(in.nodes)...)
		}
	}
	report := &Report{Summary: results.Summary(targeted), Setting: r.setting(), Hosts: r.hosts, Seed: r.Seed, TillStorm: r.stormServed, Faults: make([]FaultReport, len(r.injections))}
	report.Spans, report.Events = results.Spans(r.Spans, targeted), results.Events(r.Spans, targeted)
	report.Cores, report.Restarts = coresOf(usage, results.Duration), restartsOf(r.startups, r.start)
	payments := report.Paid + report.Declined
	report.CPU.Validator, report.Memory.Validator = cost(r.network.Validators, usage, payments)
	report.CPU.Reader, report.Memory.Reader = cost(r.network.Readers, usage, payments)
	report.LoadCPU = math.Round(10*float64(r.loadCPU.Microseconds())/float64(max(payments, 1))) / 10
	for i := range r.injections {
		report.Faults[i] = r.injections[i].report(r.start, results, targeted)
		if f := &report.Faults[i]; f.RecoversWithin != 0 && *f.Recovery > load.InMillis(time.Duration(f.RecoversWithin)) {
			report.Unmet = append(report.Unmet, fmt.Sprintf("after the %s, %s should be ready within %s, and was after: %s", f.Do, f.Target, f.RecoversWithin, f.Recovery))
		}
	}
	if report.SlicedCosts = r.sliced; r.uncaughtLie() {
		report.Unmet = append(report.Unmet, "a sliced node did not catch the parent that omitted its receipts")
	}
	if want := r.Scenario.Expect.Revoked; want != nil && *want != (report.Revoked > 0) {
		report.Unmet = append(report.Unmet, fmt.Sprintf("the scenario expects revoked to be %t, but %d purchases were", *want, report.Revoked))
	}
	return report
}

// cost returns the nodes' mean CPU time for a payment in microseconds, and their largest memory in MiB.
func cost(nodes []*devnet.Node, usage map[string]devnet.Usage, payments int) (cpu, memory float64) {
	for _, node := range nodes {
		cpu += float64(usage[node.Name].CPU.Microseconds()) / float64(len(nodes)*max(payments, 1))
		memory = max(memory, float64(usage[node.Name].PeakMemory)/(1<<20))
	}
	return math.Round(cpu*10) / 10, math.Round(memory)
}

func (in *injection) report(start time.Time, results *load.Results, targeted []string) FaultReport {
	from, until := in.from.Sub(start), time.Duration(math.MaxInt64)
	report := FaultReport{Fault: in.Fault, Nodes: devnet.Names(in.nodes), Began: load.InMillis(from), Cue: in.cue}
	if !in.until.IsZero() {
		undone := in.until.Sub(start)
		until = undone + time.Second
		report.Recovery, report.Finalizing = new(load.Forever), new(load.Forever)
		if !in.recovered.IsZero() {
			*report.Recovery = load.InMillis(in.recovered.Sub(in.until))
		}
		if at, ok := results.Finals.FirstAfter(undone); ok {
			*report.Finalizing = load.InMillis(at - undone)
		}
	}
	caught, during := results.Between(from-chain.SlotDuration, from+chain.SlotDuration), results.Between(from, until)
	report.CaughtProvisional, report.CaughtFinal = caught.Provisional.Percentiles(), caught.Final.Percentiles()
	report.Revoked, report.RevokedValue = during.Revoked, during.RevokedValue
	report.Silence = results.LongestSilence(from, until, targeted)
	return report
}

func (r *Report) String() string {
	var text strings.Builder
	for _, unmet := range r.Unmet {
		fmt.Fprintf(&text, "FAILED: %s\n\n", unmet)
	}
	for _, late := range r.Tolerated {
		fmt.Fprintf(&text, "tolerated on a shared machine: %s\n\n", late)
	}
	fmt.Fprint(&text, r.Summary)
	if s := r.TillStorm; s != nil {
		fmt.Fprintf(&text, "the storm's tills were served: half in %s, 99%% in %s, all in %s\n", s.P50, s.P99, s.Max)
	}
	if r.Sealed != nil {
		fmt.Fprintln(&text, r.Sealed)
	}
	fmt.Fprintf(&text, "a validator: %.1f µs of CPU a payment, at most %.0f MiB\n", r.CPU.Validator, r.Memory.Validator)
	fmt.Fprintf(&text, "a read node: %.1f µs of CPU a payment, at most %.0f MiB\n", r.CPU.Reader, r.Memory.Reader)
	r.describeSliced(&text)
	if r.LoadCPU > 0 {
		fmt.Fprintf(&text, "the load: %.1f µs of CPU a payment, without what it signed before the start\n", r.LoadCPU)
	}
	if fmt.Fprintf(&text, "seed %d", r.Seed); r.Startup > 0 {
		fmt.Fprintf(&text, "; %.1f s from the command to the load", float64(r.Startup)/1000)
	}
	fmt.Fprintln(&text)
	if r.Waits != nil {
		fmt.Fprintf(&text, "\n%s", r.Waits)
	}
	for _, table := range []string{laggardTable(r.Laggards), roleTable(r.Hosts), loadTable(r.Hosts), hostTable(r.Hosts), r.restartTable()} {
		if table != "" {
			fmt.Fprintf(&text, "\n%s", table)
		}
	}
	for _, f := range r.Faults {
		fmt.Fprintf(&text, "\n%s %s at %.1f s\n    silence %s; caught in it, p99: provisional %s, final %s; %d revoked, worth %s\n",
			f.Do, f.Target, float64(f.Began)/1000, f.Silence, f.CaughtProvisional.P99, f.CaughtFinal.P99, f.Revoked, f.RevokedValue)
		if f.For != nil {
			fmt.Fprintf(&text, "    undone after %s; then all ready again: %s; next final block: %s\n", f.For, f.Recovery, f.Finalizing)
		}
	}
	if p := r.Proven; p != nil {
		fmt.Fprintf(&text, "\na client that knew only the chain id proved a receipt of block %d, in epoch %d, which has %d keys of the genesis\n", p.Block, p.Epoch, p.GenesisKeys)
	}
	if r.Check != nil {
		fmt.Fprintf(&text, "\n%s\n", r.Check)
	}
	return text.String()
}
