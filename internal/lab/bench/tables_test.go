package bench

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/load"
	"kestrel/internal/lab/scenario"
	"kestrel/internal/lab/waittrace"
)

func TestTheReportSaysWhereTheTimeWentAndWhoWasLast(t *testing.T) {
	start, p99 := time.Unix(1_800_000_000, 0), func(ms load.Millis) load.Percentiles { return load.Percentiles{P99: ms} }
	at := func(ms time.Duration) time.Time { return start.Add(ms * time.Millisecond) }
	r := &Report{
		Hosts: []HostTime{
			{Nodes: []string{"v0"}, Stolen: 5, Busy: 40, Kernel: 10, Sent: 100},
			{Nodes: []string{"v1"}, Stolen: 10, Busy: 50, Kernel: 15, Disk: 1, Sent: 200},
			{Nodes: []string{"v2"}, Stolen: 55, Busy: 30, Kernel: 12, Disk: 2, Sent: 150, Resent: 40, Timeouts: 3},
			{Host: "3", Sites: []string{"Dallas"}, Stolen: 60, Provisional: new(p99(700)), Own: &load.OwnSummary{Sending: p99(90), Reading: p99(350), Without: p99(280)}},
		},
		Cores:  map[string]float64{"v0": 2.5, "v1": 3, "v2": 1.25, "r0": 9},
		Faults: []FaultReport{{Fault: scenario.Fault{Do: scenario.Reboot}, Nodes: []string{"v1", "v2"}}},
		Restarts: restartsOf([]devnet.Startup{
			{Node: "v1", Began: at(5000), Answered: at(5400), Ready: at(7000)}, {Node: "v2", Began: at(5000), Answered: at(6900)},
		}, start),
	}
	r.AddWaits(&waittrace.Report{Phases: []waittrace.Phase{{Name: "validators" + waittrace.ShowIt, Laggards: []waittrace.Laggard{{Node: "v2", Percent: 82}}}}})
	var lines []string
	for line := range strings.Lines(r.String()) {
		lines = append(lines, strings.Join(strings.Fields(line), " "))
	}
	for _, want := range []string{
		"v2 82% 55.0% 1.25 2.50 reboot",
		"3 of validators 30; 35 12; 15 1; 2 39; 55 10; 55 150; 200 0; 40 0; 3",
		"3 Dallas 60.0% 700 ms 280 ms 90 ms 350 ms",
		"validators answer 400 ms 1900 ms 1900 ms",
		"v1 5.0 s 400 ms 2000 ms 10.0%",
		"v2 5.0 s 1900 ms never 55.0%",
	} {
		if !slices.Contains(lines, want) {
			t.Errorf("no line is %q in\n%s", want, r)
		}
	}
}
