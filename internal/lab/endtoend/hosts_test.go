package endtoend

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/bench"
	"kestrel/internal/lab/history"
	"kestrel/internal/lab/ports"
)

// claimRange returns the first of enough ports in a row for any of these runs. A plan's own claims end with its process, before its nodes start.
func claimRange(t *testing.T) string {
	const count = 64
	for {
		claims := ports.From(0)
		addresses := must(claims.Addresses(count))
		if first := netip.MustParseAddrPort(addresses[0]).Port(); netip.MustParseAddrPort(addresses[count-1]).Port() == first+count-1 {
			t.Cleanup(claims.Release)
			return strconv.Itoa(int(first))
		}
		claims.Release()
	}
}

// onHosts runs scripts/hosts with every host on this machine, and returns its folder and all that it printed.
func onHosts(t *testing.T, program, list, scenario string, flags ...string) (folder, output string, err error) {
	dir := t.TempDir()
	folder = filepath.Join(dir, "run")
	script := exec.CommandContext(t.Context(), "../../../scripts/hosts", append([]string{
		folder, "--hosts", write(t, dir, "list", list), "--scenario", write(t, dir, "scenario.json", scenario), "--port", claimRange(t), "--seed", "1", "--patience", "5s",
	}, flags...)...)
	script.Env = append(command(t).Env, "KESTREL="+program, "WORK="+dir, "LEAD=5")
	printed, err := script.CombinedOutput()
	if left, _ := filepath.Glob(filepath.Join(dir, "kestrel-hosts-*")); len(left) > 0 {
		t.Errorf("the hosts still have %v", left)
	}
	return folder, string(printed), err
}

func TestSeparateHostsAgreeOnTheirFaultsAndMakeOneCheckedReport(t *testing.T) {
	takeTurn(t)
	folder, output, err := onHosts(t, program, "localhost v0 load:0 load:1\nlocalhost v1 r0\nlocalhost v2 r1\nlocalhost load:2", `{
		"validators": 3, "readers": 2, "rate": 100, "duration": "7s", "faults": [
		{"at": "1s", "do": "kill", "target": "proposer", "after_partial": 3, "for": "1s"},
		{"at": "4s", "do": "isolate", "target": "validators:2", "for": "2s"}]}`, "--regions", "--distances", "emulated")
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	text, _ := os.ReadFile(filepath.Join(folder, "report.json"))
	r := soundReport(t, string(text))
	if r.Offered != 700 || len(r.Faults) != 2 {
		t.Fatalf("got %s", text)
	}
	checkEvents(t, string(text), faultEdges(t, folder, len(r.Faults)), 7*time.Second)
	kill := r.Faults[0]
	if len(kill.Nodes) != 1 || kill.Cue.Part != 3 || kill.Recovery == nil {
		t.Errorf("the kill: %+v", kill)
	}
	// The nodes' own logs show that one of them died, and no other.
	for _, v := range []string{"0", "1", "2"} {
		log, _ := os.ReadFile(filepath.Join(folder, "host"+v, "logs", "v"+v+".log"))
		if starts := strings.Count(string(log), "validator started"); starts != 1+strings.Count(kill.Nodes[0], v) {
			t.Errorf("%s was killed, and v%s started %d times:\n%s", kill.Nodes[0], v, starts, log)
		}
	}
	// If validator 2 was also the one that was killed, the isolation may catch it before it has a lock from after its start.
	// docs/api.md then has it refuse as behind. In every other case it must say that it is cut off.
	isolated := r.Setting.Began.Add(time.Duration(r.Faults[1].Began * float64(time.Millisecond)))
	refusals := refusalsSince(t, folder, "v2", isolated)
	rejoining := lastVoting(t, filepath.Join(folder, "host2", "logs", "v2.log")).After(isolated.Add(-chain.SlotDuration))
	if refusals[api.CodeCutOff] == 0 && (!rejoining || refusals[api.CodeBehind] == 0) {
		t.Errorf("the isolated validator refused nothing, or for the wrong reason: %v", refusals)
	}
	if hosts := lastLine[struct{ Hosts []any }](t, string(text)).Hosts; runtime.GOOS == "linux" && len(hosts) != 4 {
		t.Errorf("the stolen time is given for %v", hosts)
	}
	if own := strings.Count(output, "whose p99 of 'paid' is"); runtime.GOOS == "linux" && own != 2 {
		t.Errorf("%d hosts have a wait of their own, and two had load", own)
	}
	if r.Waits.Traced < r.Offered/2 {
		t.Errorf("too little was traced: %+v", r.Waits)
	}
	if metrics, _ := filepath.Glob(filepath.Join(folder, "host*", "metrics", "*.gz")); len(metrics) != 5 {
		t.Errorf("there are metrics of %v", metrics)
	}
}

// faultEdges returns when each fault truly began and ended, by the hosts' own records.
func faultEdges(t *testing.T, folder string, count int) (edges []time.Duration) {
	var start time.Time
	faults := make([]bench.Applied, count)
	for _, name := range must(filepath.Glob(filepath.Join(folder, "host*", "outcome.json.gz"))) {
		var outcome struct {
			Start  time.Time
			Faults []bench.Applied
		}
		succeed(t, json.NewDecoder(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(name)))))).Decode(&outcome))
		start = outcome.Start
		for i, share := range outcome.Faults {
			faults[i].Merge(share)
		}
	}
	for _, f := range faults {
		if !f.From.After(start) || !f.Until.After(f.From) {
			t.Fatalf("a fault was not both applied and undone: %+v", f)
		}
		edges = append(edges, f.From.Sub(start), f.Until.Sub(start))
	}
	return edges
}

// checkEvents requires a report's events to be the edges during the load, except those that come less than a second after an event.
func checkEvents(t *testing.T, report string, edges []time.Duration, load time.Duration) {
	var events []time.Duration
	for _, event := range lastLine[struct {
		Events []struct {
			At time.Duration `json:"at_ms"`
		}
	}](t, report).Events {
		events = append(events, event.At*time.Millisecond)
	}
	if len(events) == 0 {
		t.Errorf("there is no event for the edges %v", edges)
	}
	for i, event := range events {
		isEdge := slices.ContainsFunc(edges, func(edge time.Duration) bool { return edge < load && edge.Round(time.Millisecond) == event })
		if !isEdge || i > 0 && event-events[i-1] < time.Second {
			t.Errorf("of the events %v, %v is too many for the edges %v", events, event, edges)
		}
	}
	for _, edge := range edges {
		covers := func(event time.Duration) bool {
			return event <= edge.Round(time.Millisecond) && edge-event < time.Second
		}
		if edge < load && !slices.ContainsFunc(events, covers) {
			t.Errorf("the events %v leave out the edge at %v", events, edge)
		}
	}
}

// refusalsSince counts the valid sends that a node refused, by their code.
func refusalsSince(t *testing.T, folder, node string, since time.Time) map[api.Code]int {
	counts := map[api.Code]int{}
	for _, name := range must(filepath.Glob(filepath.Join(folder, "host*", "load*.history"))) {
		for record, err := range history.Read(bytes.NewReader(must(os.ReadFile(name))), history.KindSend) {
			if err != nil {
				t.Fatal(err)
			}
			if send := record.(*history.Send); send.Node == node && !send.Invalid && send.Error != nil && send.Answered.After(since) {
				counts[send.Error.Code]++
			}
		}
	}
	return counts
}

// lastVoting returns when a validator last logged that it had begun to vote.
func lastVoting(t *testing.T, log string) time.Time {
	lines := regexp.MustCompile(`time=(\S+) level=INFO msg=voting `).FindAllStringSubmatch(string(must(os.ReadFile(log))), -1)
	if len(lines) == 0 {
		t.Fatalf("%s never says that the validator votes", log)
	}
	return must(time.Parse(time.RFC3339, lines[len(lines)-1][1]))
}

func TestARealNetworksFaultsCountOnlyWhenSomeoneSaysThatTheyHappened(t *testing.T) {
	takeTurn(t)
	folder, output, err := onHosts(t, program, "localhost\nlocalhost", `{
		"validators": 1, "readers": 1, "rate": 100, "duration": "2s", "faults": [{"at": "1s", "do": "vanish", "target": "validators:0"}]}`,
		"--distances", "real", "--network-faults", "real")
	if err == nil || !strings.Contains(output, "1 faults were left to the real network") {
		t.Fatalf("%v\n%s", err, output)
	}
	_, rest, _ := strings.Cut(output, "the load starts at ")
	start, _, _ := strings.Cut(rest, ",")
	write(t, folder, "network-faults.json", `[{"from": `+start+`.5}]`)
	output = run(t, "hosts", "merge", folder, "--json")
	// Nobody did apply it, so every purchase went through.
	r := soundReport(t, output)
	began := lastLine[struct {
		Faults []struct {
			Began json.Number `json:"began_ms"`
		}
	}](t, output).Faults[0].Began
	if r.Paid+r.Declined != 200 || began != "500" || !slices.Equal(r.Faults[0].Nodes, []string{"v0"}) {
		t.Errorf("got %s", output)
	}
}

func TestARunWaitsForAHostThatIsSlowToStart(t *testing.T) {
	takeTurn(t)
	slow := write(t, t.TempDir(), "kestrel", "#!/bin/sh\ncase $* in *'--host 1'*) sleep 12 ;; esac\nexec '"+program+"' \"$@\"\n")
	succeed(t, os.Chmod(slow, 0o700))
	folder, output, err := onHosts(t, slow, "localhost\nlocalhost", `{"validators": 1, "readers": 1, "rate": 100, "duration": "1s"}`, "--distances", "real")
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	if r := soundReport(t, string(must(os.ReadFile(filepath.Join(folder, "report.json"))))); r.Offered != 100 {
		t.Errorf("got %s", output)
	}
}
