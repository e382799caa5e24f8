package hosts

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/lab/bench"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/load"
)

// mergeFault merges a run of 9 s in which the hosts began its one fault at these milliseconds. It has no histories.
func mergeFault(t *testing.T, fault string, began [3]time.Duration, limits check.Limits) *bench.Report {
	t.Helper()
	dir, start := t.TempDir(), time.Unix(1_800_000_000, 0)
	plan := planWith(t, Emulated, fault)
	if err := plan.Save(dir, 9000); err != nil {
		t.Fatal(err)
	}
	for host, ms := range began {
		results := load.NewResults()
		results.Duration = 9 * time.Second
		o := outcome{Start: start, Loads: []*load.Results{results}, Faults: []bench.Applied{{Nodes: []string{"v0"}, From: start.Add(ms * time.Millisecond)}}}
		if lasts := plan.Scenario.Faults[0].For; lasts != nil {
			o.Faults[0].Until = o.Faults[0].From.Add(time.Duration(*lasts))
		}
		if err := errors.Join(os.Mkdir(hostDir(dir, host), 0o755), writeJSON(filepath.Join(hostDir(dir, host), outcomeFile), &o)); err != nil {
			t.Fatal(err)
		}
	}
	report, err := Merge(t.Context(), dir, load.SpanQuery{}, limits)
	if err != nil {
		t.Fatal(err)
	}
	report.Unmet = slices.DeleteFunc(report.Unmet, func(why string) bool { return strings.HasPrefix(why, "the histories could not be checked") })
	return report
}

func TestALateFaultFailsTheRunAndASharedMachineExcusesOnlyOneThatWasTested(t *testing.T) {
	const (
		cued    = `{"at": "1s", "do": "kill", "target": "proposer", "after_partial": 3, "for": "1s"}` // It is due at 1.3 s.
		timed   = `{"at": "4s", "do": "isolate", "target": "validators:0", "for": "2s"}`
		brief   = `{"at": "4s", "do": "isolate", "target": "validators:0", "for": "500ms"}`
		lasting = `{"at": "1s", "do": "isolate", "target": "validators:0"}`
		last    = `{"at": "8.5s", "do": "isolate", "target": "validators:0"}`
		after   = `{"at": "10s", "do": "isolate", "target": "validators:0"}`

		late, untested, ended = "the limit is 1s", "too late for the load", "after the load had ended"
	)
	all := func(ms time.Duration) [3]time.Duration { return [3]time.Duration{ms, ms, ms} }
	for _, c := range []struct {
		fault string
		began [3]time.Duration
		want  string
	}{
		{cued, all(2300), ""},
		{cued, all(2301), late},
		{cued, all(8000), late},
		{cued, all(8001), untested},
		{cued, all(9300), ended},
		{timed, all(5000), ""},
		{timed, [3]time.Duration{4000, 5001, 4000}, late},
		{timed, [3]time.Duration{4000, 6000, 4000}, "after another had undone it"},
		{timed, [3]time.Duration{4000, 4000, 9000}, ended},
		{brief, [3]time.Duration{4000, 4800, 4000}, "after another had undone it"},
		{lasting, all(5000), late},
		{lasting, all(5001), untested},
		{last, all(8600), ""},
		{last, all(9100), ended},
		{after, all(10_000), ""},
		{after, all(11_001), late},
	} {
		for _, shared := range []bool{false, true} {
			report := mergeFault(t, c.fault, c.began, check.Limits{SharedMachine: shared})
			want, tolerated := c.want, shared && c.want == late
			if tolerated {
				want = ""
			}
			if (report.Err() == nil) != (want == "") || !strings.Contains(strings.Join(report.Unmet, "; "), want) ||
				strings.Contains(report.String(), "tolerated on a shared machine") != tolerated {
				t.Errorf("%s at %d ms, shared %t: want %q, got %v", c.fault, c.began, shared, c.want, report.Err())
			}
		}
	}
}
