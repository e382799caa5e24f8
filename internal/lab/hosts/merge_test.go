package hosts

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/lab/bench"
	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/scenario"
)

func planWith(t *testing.T, networkFaults Source, fault string) *Plan {
	t.Helper()
	s, err := scenario.Parse([]byte(`{"validators": 2, "accounts": 2, "rate": 1, "duration": "9s", "faults": [`+fault+`]}`), scenario.Scenario{Map: geo.Regions()})
	if err != nil {
		t.Fatal(err)
	}
	hosts, err := ParseList("a v0\nb v1\nc load", &s)
	if err != nil {
		t.Fatal(err)
	}
	return &Plan{Scenario: s, Hosts: hosts, NetworkFaults: networkFaults}
}

func TestAPlanRefusesAFaultThatWouldNotBeWhatItSays(t *testing.T) {
	for _, c := range []struct {
		source      Source
		fault, want string
	}{
		{Emulated, `{"do": "throttle", "target": "validators:0", "mbit": 5}`, "a link that they share"},
		{Emulated, `{"do": "squeeze", "target": "region:0", "mbit": 5}`, "a link that they share"},
		{Real, `{"do": "isolate", "target": "proposer"}`, "cannot wait for a partial block"},
		{Real, `{"do": "rekey", "target": "validators:0"}`, "need a coordinator"},
		{Real, `{"do": "kill", "target": "validators:0", "followers": true}`, "need a coordinator"},
	} {
		if err := planWith(t, c.source, c.fault).check(); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s gives %v", c.fault, err)
		}
	}
}

func TestARealNetworkCannotMakeAParentLie(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"validators": 1, "readers": 1, "sliced": 1, "accounts": 9, "rate": 1, "duration": "9s",
		"faults": [{"do": "omit", "target": "readers:0"}]}`), scenario.Scenario{})
	if err != nil {
		t.Fatal(err)
	}
	if err := (&Plan{Scenario: s, NetworkFaults: Real}).check(); err == nil || !strings.Contains(err.Error(), "needs emulated faults") {
		t.Error(err)
	}
}

func TestRealRebootsAreLeftToTheOperatorAndAllowNoFaultThatAHostMustRemember(t *testing.T) {
	const reboot = `{"do": "reboot", "target": "validators:0", "for": "1s"}`
	plan := planWith(t, Real, reboot+`, {"do": "isolate", "target": "validators:1"}`)
	plan.Reboots = Real
	if err := plan.check(); err != nil {
		t.Error(err)
	}
	if err := plan.takeNetworkTimes(t.TempDir()+"/none", make([]bench.Applied, 2)); err == nil || !strings.HasPrefix(err.Error(), "2 faults were left") {
		t.Errorf("without the faults' times: %v", err)
	}
	plan = planWith(t, Real, reboot+`, {"do": "pause", "target": "validators:1"}`)
	plan.Reboots = Real
	if err := plan.check(); err == nil || !strings.Contains(err.Error(), "forgets its faults") {
		t.Errorf("with a pause: %v", err)
	}
}

func TestARunFailsUnlessItsHostsAppliedOneAndTheSameFault(t *testing.T) {
	var none bench.Applied
	at := func(nodes ...string) bench.Applied { return bench.Applied{Nodes: nodes, From: time.Unix(1, 0)} }
	const kill, isolate = `{"do": "kill", "target": "proposer+1"}`, `{"do": "isolate", "target": "proposer"}`
	for _, c := range []struct {
		fault  string
		shares []bench.Applied
		want   string
	}{
		{kill, []bench.Applied{at("v0", "v1"), at("v0", "v1"), none}, ""},
		{kill, []bench.Applied{none, none, none}, "no host applied it"},
		{kill, []bench.Applied{at("v0", "v1"), none, none}, "host 1 missed"},
		{kill, []bench.Applied{at("v0", "v1"), at("v1", "v0"), none}, "host 1 aimed at"},
		{kill, []bench.Applied{at("v0", "v1"), at("v0", "v1"), {Failure: "it broke"}}, "host 2: it broke"},
		{isolate, []bench.Applied{at("v0"), at("v0"), at("v0")}, ""},
		{isolate, []bench.Applied{at("v0"), none, at("v0")}, "host 1 missed"},
	} {
		plan := planWith(t, Emulated, c.fault)
		var outcomes []outcome
		for _, share := range c.shares {
			outcomes = append(outcomes, outcome{Faults: []bench.Applied{share}})
		}
		measured, err := plan.addUp(outcomes)
		if err != nil {
			t.Fatal(err)
		}
		if got := strings.Join(plan.failures(outcomes, measured.Faults), "; "); (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("%s as %v gives %q", c.fault, c.shares, got)
		}
	}
}

func TestEachStartAndEndDuringTheLoadIsAnEvent(t *testing.T) {
	start := time.Unix(1000, 0)
	after := func(ms time.Duration) time.Time { return start.Add(ms * time.Millisecond) }
	got := events([]bench.Applied{
		{From: after(5000), Until: after(12_000)}, {From: after(1300), Until: after(4900)}, {From: after(7000)}, {},
	}, start, 10*time.Second)
	if want := []time.Duration{1300 * time.Millisecond, 4900 * time.Millisecond, 7 * time.Second}; !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestARealRebootEndsWhenItsLastNodeIsReady(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	startups := []devnet.Startup{{Node: "v0", Began: at(12), Ready: at(15)}, {Node: "v1", Began: at(12), Ready: at(14)}, {Node: "v2", Began: at(12)}}
	all, stuck := bench.Applied{Nodes: []string{"v0", "v1"}, From: at(10)}, bench.Applied{Nodes: []string{"v1", "v2"}, From: at(10)}
	takeRecovery(&all, startups)
	if takeRecovery(&stuck, startups); all.Stuck || !all.Recovered.Equal(at(15)) || !stuck.Stuck {
		t.Errorf("got %+v and %+v", all, stuck)
	}
}
