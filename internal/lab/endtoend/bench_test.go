package endtoend

import (
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// A report is the last line of --json as a script sees it. A nil figure is infinite.
type report struct {
	Offered, Accepted, Refused, Paid, Declined, Dropped, Unanswered, Revoked, Violations int

	ByGoClient  int                         `json:"by_go_client"`
	SentTwice   int                         `json:"sent_twice"`
	Provisional struct{ P50, Max *float64 } `json:"provisional_ms"`
	Verdict     struct{ Max *float64 }      `json:"verdict_ms"`
	Tills       struct{ Max *float64 }      `json:"tills_ms"`
	TillStorm   struct{ Max *float64 }      `json:"till_storm_ms"`
	Seconds     []struct{ Offered, Finalized int }
	Sites       []struct {
		Site        int
		Provisional struct{ P50 *float64 } `json:"provisional_ms"`
	}
	Check struct {
		Figures struct {
			Captures    int
			Refunds     int
			ByAddedKeys int `json:"by_added_keys"`
		}
	}
	Waits struct {
		Traced, Untraced int
		Steps            []struct {
			Name string
			Mean float64 `json:"mean_ms"`
		}
	}
	Proven  *struct{ Epoch int }
	Setting struct{ Began time.Time }
	Faults  []struct {
		Nodes    []string
		Began    float64 `json:"began_ms"`
		Cue      *struct{ Part int }
		Recovery *float64 `json:"recovery_ms"`
	}
}

// soundReport reads a report, and requires what must hold in any run whose faults are survivable.
func soundReport(t *testing.T, output string) report {
	t.Helper()
	r := lastLine[report](t, output)
	var offered, finalized int
	for _, second := range r.Seconds {
		offered, finalized = offered+second.Offered, finalized+second.Finalized
	}
	if r.Offered != r.Refused+r.Paid+r.Declined+r.Dropped+r.Unanswered || offered != r.Offered || finalized != r.Paid+r.Declined {
		t.Errorf("the counts do not add up: %s", output)
	}
	if r.Violations != 0 || r.Unanswered != 0 || r.Verdict.Max == nil || r.Paid == 0 {
		t.Errorf("the run is not sound: %s", output)
	}
	return r
}

func TestTillsSellOverTLSAndAStormOfThemIsServed(t *testing.T) {
	takeTurn(t)
	output := run(t, strings.Fields("bench --validators 1 --readers 2 --rate 100 --duration 2s --seed 1 --json --tills 200 --till-storm 50")...)
	if r := soundReport(t, output); r.Tills.Max == nil || r.TillStorm.Max == nil {
		t.Errorf("got %s", output)
	}
}

func TestAPlainRun(t *testing.T) {
	for name, network := range map[string]string{
		"regions":       "--validators 5 --readers 2 --regions",
		"no read nodes": "--validators 1 --readers 0",
	} {
		t.Run(name, func(t *testing.T) {
			takeTurn(t)
			history := filepath.Join(t.TempDir(), "history")
			output := run(t, append(strings.Fields("bench --rate 100 --duration 3s --seed 1 --json "+network), "--history", history)...)
			if r := soundReport(t, output); r.Offered != 300 || r.Declined == 0 || r.Provisional.P50 == nil {
				t.Errorf("got %s", output)
			}
			if sites := lastLine[report](t, output).Sites; len(sites) != map[string]int{"regions": 5}[name] {
				t.Errorf("the sites are %+v", sites)
			}
			waits := lastLine[report](t, output).Waits
			if waits.Traced < 200 || waits.Untraced > waits.Traced/10 {
				t.Errorf("too little was traced: %+v", waits)
			}
			for _, step := range waits.Steps {
				// The others can be too quick to show, or overlap with the next.
				if name == "regions" && step.Mean == 0 && slices.Contains([]string{"until it is accepted", "its cut, and to the proposer", "waiting for the beat", "to the shop's validator", "to the read node"}, step.Name) {
					t.Errorf("nothing waited in the step %q: %+v", step.Name, waits)
				}
			}
			fields := lastLine[map[string]any](t, output)
			for _, field := range strings.Fields(`offered accepted refused paid declined dropped unanswered revoked sent_twice violations
				finalized_per_s provisional_ms locked_ms final_ms verdict_ms worst_validator_p99_ms longest_silence_ms longest_final_gap_ms
				cpu_us_per_payment peak_rss_mib seconds`) {
				if _, ok := fields[field]; !ok {
					t.Errorf("the report lacks %s", field)
				}
			}
			run(t, "check", history)
		})
	}
}

func TestATrace(t *testing.T) {
	takeTurn(t)
	dir := t.TempDir()
	// Each purchase is sent three times, so that one stall of a slow machine cannot change how it ends.
	trace := "at_us,payer,payee,amount,validator,purchase\n"
	for _, at := range []int{0, 3e6, 6e6} {
		for _, row := range []string{
			"0,1,40,0,one", "0,1,40,1,one", "0,1,40,2,its twin",
			"2,1,60,0,racer", "2,1,60,1,other racer",
			"3,1,101,0,overdraft", "4,99,100,2,to a new account", "5,1,0,0,zero",
		} {
			trace += fmt.Sprintf("%d,%s\n", at, row)
		}
	}
	write(t, dir, "trace.csv", trace+"13000000,0,1,40,2,one\n")
	scenario := write(t, dir, "scenario.json", `{"validators": 3, "readers": 1, "accounts": 10, "balance": 100, "trace": "trace.csv"}`)
	output := run(t, "bench", "--json", "--scenario", scenario)
	if r := soundReport(t, output); r.Offered != 7 || r.Paid != 4 || r.Declined != 2 || r.Refused != 1 {
		t.Errorf("got %s", output)
	}
}

func scenarioWith(t *testing.T, faults string) string {
	return write(t, t.TempDir(), "scenario.json",
		`{"validators": 5, "readers": 2, "accounts": 1000, "rate": 100, "duration": "6s", "faults": [`+faults+`]}`)
}

func TestTransfersSurviveAProposersDeath(t *testing.T) {
	takeTurn(t)
	scenario := write(t, t.TempDir(), "scenario.json", `{"validators": 5, "readers": 2, "accounts": 1000, "rate": 100, "duration": "8s",
		"faults": [{"at": "2s", "do": "kill", "target": "proposer", "after_partial": 3, "for": "2s"}]}`)
	output := run(t, "bench", "--json", "--seed", "1", "--eth-share", "0.5", "--scenario", scenario)
	if r := soundReport(t, output); r.Offered != 800 || r.Paid < 400 {
		t.Errorf("got %s", output)
	}
}

func TestTheRetailMixSurvivesAProposersDeath(t *testing.T) {
	takeTurn(t)
	scenario := scenarioWith(t, `{"at": "2s", "do": "kill", "target": "proposer", "after_partial": 3, "for": "2s"}`)
	output := run(t, "bench", "--json", "--seed", "1", "--mix", "retail", "--scenario", scenario)
	if r := soundReport(t, output); r.Check.Figures.Captures == 0 || r.Check.Figures.Refunds == 0 || r.Check.Figures.ByAddedKeys == 0 {
		t.Errorf("got %s", output)
	}
}

func TestEachKindOfFault(t *testing.T) {
	for _, c := range []struct {
		do, target, more string
		nodes            int
	}{
		{"kill", "proposer", `, "after_partial": 3`, 1},
		{"kill", "validators:0-4", "", 5},
		{"wipe", "validators:1", "", 1},
		{"wipe", "readers:0", "", 1},
		{"rewind", "next-proposer", "", 1},
		{"pause", "proposer", "", 1},
		{"pause", "readers:1", "", 1},
		{"stall", "readers:0-1", `, "percent": 30`, 2},
		{"isolate", "proposer+1", `, "after_partial": 1`, 2},
		{"delay", "validators:0-1", `, "by": "80ms"`, 2},
		{"mute", "proposer", "", 1},
		{"mute", "readers:0", "", 1},
		{"vanish", "proposer", `, "after_partial": 3`, 1},
		{"vanish", "validators:0-2", "", 3},
		{"vanish", "readers:1", "", 1},
		{"throttle", "validators:0-4", `, "mbit": 5`, 5},
		{"throttle", "readers:0", `, "mbit": 0.05`, 1},
		{"squeeze", "region:1", `, "mbit": 1`, 2},
		{"slow", "readers:0", `, "by": "400ms"`, 1},
		{"loss", "validators:0-4", `, "percent": 1`, 5},
		{"reboot", "region:3", "", 1},
		{"reboot", "readers:0", "", 1},
		{"clock", "validators:0-1", `, "by": "-90s"`, 2},
		{"clock", "readers:0-1", `, "by": "2m"`, 2},
	} {
		t.Run(c.do+" "+c.target, func(t *testing.T) {
			takeTurn(t)
			fault := fmt.Sprintf(`{"at": "1s", "do": %q, "target": %q, "for": "2s"%s}`, c.do, c.target, c.more)
			output := run(t, "bench", "--json", "--regions", "--seed", "2", "--scenario", scenarioWith(t, fault))
			r := soundReport(t, output)
			if len(r.Faults) != 1 || len(r.Faults[0].Nodes) != c.nodes || r.Faults[0].Recovery == nil {
				t.Fatalf("the fault missed its targets, or they did not come back: %s", output)
			}
			if cue := r.Faults[0].Cue; strings.Contains(c.more, "after_partial") && !strings.HasSuffix(c.more, fmt.Sprint(cue.Part)) {
				t.Errorf("the fault came after partial block %d", cue.Part)
			}
		})
	}
}

// A slow machine only lengthens waits, so each of these faults must show in the slowest one.
func TestFaultsOfTheNetworkReachTheShops(t *testing.T) {
	for _, fault := range []string{
		`"do": "mute", "target": "validators:0-4"`,
		`"do": "vanish", "target": "readers:0-1"`,
		`"do": "throttle", "target": "readers:0-1", "mbit": 0.01`,
		`"do": "squeeze", "target": "region:1", "mbit": 0.01`,
		`"do": "slow", "target": "readers:0-1", "by": "2500ms"`,
	} {
		t.Run(fault, func(t *testing.T) {
			takeTurn(t)
			output := run(t, "bench", "--json", "--seed", "2", "--scenario", scenarioWith(t, `{"at": "1s", "for": "3s", `+fault+`}`))
			if slowest := soundReport(t, output).Provisional.Max; slowest != nil && *slowest < 2000 {
				t.Errorf("no purchase waited for the fault to end: %s", output)
			}
		})
	}
}

func TestShippedClientsGetPastNodesThatVanishForGood(t *testing.T) {
	takeTurn(t)
	faults := `{"at": "1s", "do": "vanish", "target": "validators:0-1"}, {"at": "2s", "do": "vanish", "target": "readers:0"}`
	output := run(t, "bench", "--json", "--regions", "--seed", "3", "--clients", "shipped", "--scenario", scenarioWith(t, faults))
	if r := soundReport(t, output); r.SentTwice == 0 || r.Paid+r.Declined != r.Offered || r.Provisional.P50 == nil {
		t.Errorf("got %s", output)
	}
}

// The checker finds any payment in the chain that no recorded send accounts for.
func TestTheGoClientPaysItsShareOfALoadWhileNodesVanish(t *testing.T) {
	takeTurn(t)
	faults := `{"at": "1s", "do": "vanish", "target": "validators:0-1"}`
	output := run(t, "bench", "--json", "--regions", "--seed", "3", "--clients", "shipped", "--go-client-percent", "20", "--scenario", scenarioWith(t, faults))
	if r := soundReport(t, output); r.ByGoClient < r.Offered/10 || r.ByGoClient > r.Offered/3 || r.Paid+r.Declined != r.Offered {
		t.Errorf("got %s", output)
	}
}

func TestFaultsAtTheSameInstant(t *testing.T) {
	takeTurn(t)
	// The kill can be applied only if it waits for both of the faults before it to end.
	faults := `{"at": "1s", "do": "rewind", "target": "validators:0", "for": "1s"},
		{"at": "1s", "do": "reboot", "target": "validators:0", "for": "1s"},
		{"at": "2s", "do": "kill", "target": "validators:0", "for": "1s"}`
	output := run(t, "bench", "--json", "--seed", "2", "--scenario", scenarioWith(t, faults))
	if r := soundReport(t, output); len(r.Faults) != 3 || r.Faults[2].Recovery == nil {
		t.Errorf("the validator did not come back: %s", output)
	}
}

func TestShopsOnTheWrongSideOfAPartitionAreToldOfTheRevocation(t *testing.T) {
	takeTurn(t)
	// A stalled machine can make one cut come too late, so there are three.
	var faults []string
	for _, at := range []string{"1s", "6s", "11s"} {
		faults = append(faults, `{"at": "`+at+`", "do": "isolate", "target": "proposer+1", "followers": true, "after_partial": 1, "for": "2s"}`)
	}
	scenario := write(t, t.TempDir(), "scenario.json", `{"validators": 5, "readers": 5, "accounts": 1000, "rate": 100, "duration": "13s",
		"expect": {"revoked": true}, "faults": [`+strings.Join(faults, ",")+`]}`)
	output := run(t, "bench", "--json", "--regions", "--seed", "6", "--scenario", scenario)
	if r := soundReport(t, output); r.Revoked == 0 {
		t.Errorf("nothing was revoked: %s", output)
	}
}

func TestAMinorityThatStaysDead(t *testing.T) {
	takeTurn(t)
	faults := `{"at": "1s", "do": "kill", "target": "validators:0-1"}, {"at": "1s", "do": "pause", "target": "readers:0"}`
	output := run(t, "bench", "--json", "--seed", "3", "--scenario", scenarioWith(t, faults))
	if r := soundReport(t, output); r.Provisional.P50 == nil {
		t.Errorf("wallets and shops did not move to the survivors: %s", output)
	}
}

// The accounts fill several sections, so the snapshots have shared addresses and take several chunks.
func TestLaterAccountsOutlastRestartsAndLostDisks(t *testing.T) {
	takeTurn(t)
	faults := `{"at": "1s", "do": "wipe", "target": "validators:0", "for": "1s"}, {"at": "1s", "do": "wipe", "target": "readers:0", "for": "1s"},
		{"at": "1s", "do": "kill", "target": "readers:1", "for": "1s"}`
	output := run(t, "bench", "--json", "--seed", "3", "--later-accounts", "60000", "--scenario", scenarioWith(t, faults))
	for _, fault := range soundReport(t, output).Faults {
		if fault.Recovery == nil {
			t.Errorf("%v did not come back: %s", fault.Nodes, output)
		}
	}
}

func TestRandomFaults(t *testing.T) {
	takeTurn(t)
	output := run(t, strings.Fields("bench --json --validators 5 --rate 100 --duration 12s --random-faults --seed 4")...)
	if r := soundReport(t, output); len(r.Faults) == 0 {
		t.Errorf("no fault was drawn: %s", output)
	}
}

func TestAFaultThatCouldNotBeAppliedFailsTheRun(t *testing.T) {
	takeTurn(t)
	faults := `{"at": "0s", "do": "kill", "target": "validators:0"}, {"at": "3s", "do": "pause", "target": "validators:0"}`
	bench := command(t, "bench", "--json", "--scenario", scenarioWith(t, faults))
	bench.Stderr = nil
	if output, err := bench.CombinedOutput(); err == nil || !strings.Contains(string(output), "could not pause validators:0") {
		t.Errorf("the bench ended with %v:\n%s", err, output)
	}
}

func TestSeveralHostsShareOneLoad(t *testing.T) {
	takeTurn(t)
	d, dir := startDevnet(t, "--validators", "3", "--readers", "2", "--accounts", "1000"), t.TempDir()
	shared := []string{
		"load", "--validators", strings.Join(d.Validators, ","), "--readers", strings.Join(d.Readers, ","),
		"--rate", "100", "--duration", "2s", "--seed", "5", "--patience", "12s", "--start", "-",
	}
	file := func(name string) string { return filepath.Join(dir, name) }
	own := startTogether(t,
		command(t, append(shared, "--part", "0/2", "--history", file("h0"), "--results", file("r0"), "--json", "--genesis", d.Dir+"/genesis")...),
		command(t, append(shared, "--part", "1/2", "--history", file("h1"), "--results", file("r1"))...))[0]
	run(t, "check", file("h0"), file("h1"))
	part, whole := soundReport(t, own), soundReport(t, run(t, "report", "--json", file("r0"), file("r1")))
	spans := lastLine[struct{ Spans []map[string]any }](t, run(t, "report", "--json", "--spans", "0s-1s,1s-2s", "--except-lanes", "0,2", file("r0"), file("r1"))).Spans
	if len(spans) != 2 || spans[1]["offered"] == 0.0 || spans[1]["other_lanes_provisional_ms"] == nil {
		t.Errorf("the spans are %v", spans)
	}
	if whole.Offered != 200 || part.Offered == 200 {
		t.Errorf("one host offered %d, and both %d", part.Offered, whole.Offered)
	}
}

// startTogether gives loads their start once all are ready, and returns what each has printed by its end.
func startTogether(t *testing.T, loads ...*exec.Cmd) (printed []string) {
	var inputs []io.Writer
	var outputs []io.Reader
	for _, load := range loads {
		input, output := must(load.StdinPipe()), must(load.StdoutPipe())
		succeed(t, load.Start())
		_, err := fmt.Fscanf(output, "ready\n")
		succeed(t, err)
		inputs, outputs = append(inputs, input), append(outputs, output)
	}
	must(fmt.Fprintln(io.MultiWriter(inputs...), time.Now().Unix()+5))
	for i, load := range loads {
		printed = append(printed, string(must(io.ReadAll(outputs[i]))))
		if err := load.Wait(); err != nil {
			t.Fatalf("%v: %v\n%s", load.Args, err, printed[i])
		}
	}
	return printed
}

func TestALoadShowsItsTokenToEveryNode(t *testing.T) {
	takeTurn(t)
	d, dir := startDevnet(t, "--validators", "1", "--readers", "1", "--accounts", "1000"), t.TempDir()
	token, certificate := "kestrel_load", ""
	guard := func(node string) string {
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(node)))
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") != "Bearer "+token {
				t.Errorf("a request for %s has no token", node)
			}
			proxy.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		certificate = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
		return server.URL
	}
	validator, reader := guard(d.Validators[0]), guard(d.Readers[0])
	soundReport(t, run(t, "load", "--validators", validator, "--readers", reader, "--rate", "50", "--duration", "1s", "--json", "--genesis", d.Dir+"/genesis",
		"--ca", write(t, dir, "ca.crt", certificate), "--node-token", write(t, dir, "token", token)))
}
