package hosts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kestrel/internal/lab/bench"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/load"
	"kestrel/internal/lab/scenario"
	"kestrel/internal/lab/waittrace"
)

const (
	// networkFaultsFile says when the faults that were left to a real network began and ended.
	networkFaultsFile = "network-faults.json"
	reportFile        = "report.json"
)

// A period is an entry of networkFaultsFile, in seconds since 1970. A fault that was never undone has no end.
type period struct {
	From  float64 `json:"from"`
	Until float64 `json:"until"`
}

func hostDir(dir string, host int) string { return filepath.Join(dir, fmt.Sprint("host", host)) }

// Merge makes one report of the plan's folder, into which each host's results have been copied, and saves it there.
// Unless the query names events, each fault's start and end is one. An error means that there is no report; Report.Err says whether the run failed.
func Merge(ctx context.Context, dir string, query load.SpanQuery, limits check.Limits) (*bench.Report, error) {
	plan, err := ReadPlan(dir)
	if err != nil {
		return nil, err
	}
	outcomes := make([]outcome, len(plan.Hosts))
	for i := range outcomes {
		if err := readJSON(filepath.Join(hostDir(dir, i), outcomeFile), &outcomes[i]); err != nil {
			return nil, fmt.Errorf("host %d, %s, did not finish: %w", i, plan.Hosts[i].Address, err)
		}
	}
	measured, err := plan.addUp(outcomes)
	if err != nil {
		return nil, err
	}
	if err := plan.takeNetworkTimes(filepath.Join(dir, networkFaultsFile), measured.Faults); err != nil {
		return nil, err
	}
	for i, f := range plan.Scenario.Faults {
		if plan.Reboots == Real && f.Do == scenario.Reboot {
			takeRecovery(&measured.Faults[i], measured.Startups)
		}
	}
	if len(query.Events) == 0 {
		query.Events = events(measured.Faults, measured.Start, measured.Results.Duration)
	}
	report, faults := measured.Report(bench.Config{Scenario: plan.Scenario, Seed: plan.Seed, Command: plan.Command, Spans: query})
	report.Setting.Machine = plan.describe(outcomes)
	late, tolerated := plan.lateness(outcomes, measured, limits.SharedMachine)
	report.Unmet, report.Tolerated = slices.Concat(report.Unmet, plan.failures(outcomes, measured.Faults), late), tolerated
	var logs []string
	for i, host := range plan.Hosts {
		if len(plan.share(host).Here) > 0 { // An empty folder may not survive its copying.
			logs = append(logs, filepath.Join(hostDir(dir, i), "logs"))
		}
	}
	waits, err := waittrace.Explain(measured.Start, plan.Scenario.Map, measured.Results.Samples, logs...)
	if report.AddWaits(waits); err != nil {
		report.Unmet = append(report.Unmet, "the nodes' traces could not be read: "+err.Error())
	}

	limits.Faults = faults
	final, err := wholeChain(dir, outcomes)
	if err == nil {
		report.Check, err = check.Files(ctx, append(plan.histories(dir), final), limits)
	}
	if err != nil {
		report.Unmet = slices.Insert(report.Unmet, 0, "the histories could not be checked: "+err.Error())
	} else {
		report.Violations = report.Check.Count()
	}
	return report, writeJSON(filepath.Join(dir, reportFile), report)
}

func (p *Plan) addUp(outcomes []outcome) (*bench.Measured, error) {
	m := &bench.Measured{
		Start: outcomes[0].Start, Results: load.NewResults(), Usage: map[string]devnet.Usage{}, Faults: make([]bench.Applied, len(p.Scenario.Faults)),
	}
	for host, o := range outcomes {
		if !o.Start.Equal(m.Start) || len(o.Faults) != len(m.Faults) {
			return nil, fmt.Errorf("hosts 0 and %d took part in different runs", host)
		}
		own := load.NewResults()
		for _, results := range o.Loads {
			if results == nil {
				return nil, fmt.Errorf("host %d did not send its load: %s", host, strings.Join(o.Failures, "; "))
			}
			for i := range results.Samples {
				results.Samples[i].Host = fmt.Sprint("host", host)
			}
			own.Merge(results)
		}
		m.Results.Merge(own)
		m.Startups = append(m.Startups, o.Startups...)
		maps.Copy(m.Usage, o.Usage)
		m.Sliced.Sliced, m.Sliced.Hub = cmp.Or(m.Sliced.Sliced, o.Sliced.Sliced), cmp.Or(m.Sliced.Hub, o.Sliced.Hub)
		if o.Time != nil {
			if o.Time.Nodes = p.share(p.Hosts[host]).Here; len(o.Loads) > 0 {
				summary := own.Summary(nil)
				o.Time.Provisional, o.Time.Own = &summary.Provisional, &summary.Own
				for _, site := range summary.Sites {
					o.Time.Sites = append(o.Time.Sites, site.Name)
				}
			}
			m.Hosts = append(m.Hosts, *o.Time)
		}
		for i := range m.Faults {
			m.Faults[i].Merge(o.Faults[i])
		}
	}
	return m, nil
}

// takeNetworkTimes replaces the scheduled times of a real network's faults with the true ones. The hosts cannot
// tell whether those faults happened at all, so without that word there is no report.
func (p *Plan) takeNetworkTimes(path string, applied []bench.Applied) error {
	var left []int
	for i := range p.Scenario.Faults {
		if p.leftToNetwork(&p.Scenario.Faults[i]) {
			left = append(left, i)
		}
	}
	var periods []period
	if err := readJSON(path, &periods); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(periods) != len(left) {
		return fmt.Errorf(`%d faults were left to the real network, and %s has %d: list when each began and ended, in the scenario's order `+
			`and in seconds since 1970, as [{"from": 1799000010.2, "until": 1799000020.3}], and merge again`, len(left), path, len(periods))
	}
	for n, i := range left {
		fault, period := &p.Scenario.Faults[i], periods[n]
		if period.From <= 0 || (fault.For != nil) != (period.Until > period.From) {
			return fmt.Errorf("%s: entry %d does not fit the %s at %s", path, n, fault.Do, fault.At)
		}
		if applied[i].From = time.UnixMilli(int64(period.From * 1000)); fault.For != nil {
			applied[i].Until = time.UnixMilli(int64(period.Until * 1000))
		}
	}
	return nil
}

// takeRecovery finds when the nodes of a real reboot were ready again. No host could watch that as part of the fault.
func takeRecovery(reboot *bench.Applied, startups []devnet.Startup) {
	for _, node := range reboot.Nodes {
		i := slices.IndexFunc(startups, func(s devnet.Startup) bool { return s.Node == node && s.Began.After(reboot.From) })
		if i < 0 || startups[i].Ready.IsZero() {
			reboot.Stuck = true
		} else if startups[i].Ready.After(reboot.Recovered) {
			reboot.Recovered = startups[i].Ready
		}
	}
}

// events returns when the faults began and ended during the load. Waits are kept by the second, so changes that are closer count as one.
func events(faults []bench.Applied, start time.Time, duration time.Duration) (kept []time.Duration) {
	var all []time.Duration
	for _, f := range faults {
		all = append(all, f.From.Sub(start), f.Until.Sub(start))
	}
	slices.Sort(all)
	for _, at := range all {
		if at >= 0 && at < duration && (len(kept) == 0 || at-kept[len(kept)-1] >= time.Second) {
			kept = append(kept, at.Round(time.Millisecond))
		}
	}
	return kept
}

// failures lists why the run is not the one that was planned.
func (p *Plan) failures(outcomes []outcome, applied []bench.Applied) (failures []string) {
	for host, o := range outcomes {
		for _, failure := range o.Failures {
			failures = append(failures, fmt.Sprintf("host %d: %s", host, failure))
		}
	}
	for i, f := range p.Scenario.Faults {
		fail := func(why string, args ...any) {
			failures = append(failures, fmt.Sprintf("could not %s %s at %s: %s", f.Do, f.Target, f.At, fmt.Sprintf(why, args...)))
		}
		if applied[i].From.IsZero() {
			fail("no host applied it")
		}
		for host, o := range outcomes {
			own := o.Faults[i]
			holdsTarget := slices.ContainsFunc(p.share(p.Hosts[host]).Here, func(node string) bool { return slices.Contains(applied[i].Nodes, node) })
			switch {
			case own.Failure != "":
				fail("host %d: %s", host, own.Failure)
			case own.From.IsZero() && (holdsTarget || !bench.StrikesProcesses(&f)):
				fail("host %d missed its partial block", host)
			case !own.From.IsZero() && !slices.Equal(own.Nodes, applied[i].Nodes):
				fail("host %d aimed at %v, and another at %v", host, own.Nodes, applied[i].Nodes)
			}
		}
	}
	return failures
}

// histories returns the loads'. They go before the chain's, since the check takes the first one's clock.
func (p *Plan) histories(dir string) (paths []string) {
	for host, h := range p.Hosts {
		for i := range h.Loads {
			paths = append(paths, filepath.Join(hostDir(dir, host), historyFile(i)))
		}
	}
	return paths
}

// describe says what the run was on.
func (p *Plan) describe(outcomes []outcome) string {
	counts := map[string]int{}
	for _, o := range outcomes {
		counts[o.Machine]++
	}
	var kinds []string
	for _, machine := range slices.Sorted(maps.Keys(counts)) {
		kinds = append(kinds, fmt.Sprintf("%d hosts with %s", counts[machine], machine))
	}
	return fmt.Sprintf("%s; %s distances, %s faults of the network", strings.Join(kinds, "; "), p.Distances, p.NetworkFaults)
}
