package scenario

import (
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"kestrel/internal/lab/geo"
)

func TestEveryScenarioInTheRepositoryIsSound(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.json")
	if len(paths) == 0 {
		t.Fatal("no scenarios")
	}
	for _, path := range paths {
		if s, err := Read(path, Scenario{}); err != nil || len(s.Faults) == 0 {
			t.Errorf("%s has %d faults: %v", path, len(s.Faults), err)
		}
	}
}

func TestEveryScenarioForHostsIsSound(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/hosts/*.json")
	if len(paths) == 0 {
		t.Fatal("no scenarios")
	}
	for _, path := range paths {
		if _, err := Read(path, Scenario{}); err != nil {
			t.Error(err)
		}
	}
}

const scenarioStart = `{"validators": 4, "readers": 2, "rate": 10, "duration": "1s", "faults": [`

func TestAFaultThatCannotBeAppliedIsFoundBeforeTheRun(t *testing.T) {
	for fault, want := range map[string]string{
		`{"at": "1s", "do": "melt", "target": "proposer"}`:                     "none of",
		`{"at": "1s", "do": "delay", "target": "proposer"}`:                    `needs a "by"`,
		`{"at": "1s", "do": "kill", "target": "validators:4"}`:                 "more nodes",
		`{"at": "1s", "do": "kill", "target": "readers:0-2"}`:                  "more nodes",
		`{"at": "1s", "do": "kill", "target": "proposer+4"}`:                   "more nodes",
		`{"at": "1s", "do": "kill", "target": "validators:2-1"}`:               "no target",
		`{"at": "1s", "do": "clock", "target": "proposer"}`:                    `needs a "by"`,
		`{"at": "1s", "do": "delay", "target": "proposer", "by": "-1s"}`:       "negative",
		`{"at": "1s", "do": "kill", "target": "region:4"}`:                     "more nodes",
		`{"at": "1s", "do": "kill", "target": "region:5"}`:                     "no target",
		`{"at": "1s", "do": "throttle", "target": "proposer"}`:                 `needs an "mbit"`,
		`{"at": "1s", "do": "loss", "target": "proposer", "percent": 100}`:     `needs a "percent"`,
		`{"at": "1s", "do": "squeeze", "target": "region:1"}`:                  `needs an "mbit"`,
		`{"at": "1s", "do": "squeeze", "target": "validators:1", "mbit": 1}`:   "whole region",
		`{"at": "1s", "do": "slow", "target": "readers:1"}`:                    `needs a "by"`,
		`{"at": "1s", "do": "slow", "target": "readers:1", "by": "-1s"}`:       "negative",
		`{"at": "1s", "do": "slow", "target": "validators:1", "by": "1s"}`:     "for read nodes",
		`{"at": "1s", "do": "stall", "target": "readers:1"}`:                   `needs a "percent"`,
		`{"at": "1s", "do": "stall", "target": "proposer", "percent": 96}`:     "up to 95",
		`{"at": "1s", "do": "kill"}`:                                           "no target",
		`{"at": "1s", "do": "kill", "target": "proposer", "after_partial": 6}`: "no partial block 6",
		`{"at": "-1s", "do": "kill", "target": "proposer"}`:                    "negative",
	} {
		if _, err := Parse([]byte(scenarioStart+fault+"]}"), Scenario{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", fault, err, want)
		}
	}
}

func TestARegionIsEveryFifthValidator(t *testing.T) {
	s := Scenario{Validators: 13, Readers: 9}
	if got := fmt.Sprint(s.Targets(&Fault{Do: Kill, Target: "region:2"}, 0, 0)); got != "[2 7 12] []" {
		t.Errorf("got %s", got)
	}
}

func TestTargetsFollowTheMap(t *testing.T) {
	m := geo.Regions()
	m.Validators, m.Clients = []int{3, 1, 3, 0}, []int{0, 3, 3, 3, 3}
	s := Scenario{Validators: 4, Readers: 4, Rate: 1, Duration: 1, Map: m}
	for want, fault := range map[string]Fault{
		"[0 2] []":    {Do: Kill, Target: "region:3"},
		"[0 2] [1 3]": {Do: Squeeze, Target: "region:3"},
		"[] [1 2]":    {Do: Slow, Target: "readers:1-2"},
		"[3 0] []":    {Do: Kill, Target: "proposer+1"},
		"[1] []":      {Do: Kill, Target: "next-proposer"},
	} {
		if got := fmt.Sprint(s.Targets(&fault, 3, 1)); got != want {
			t.Errorf("%s %s: got %s, want %s", fault.Do, fault.Target, got, want)
		}
	}
	if got := fmt.Sprint(s.Targets(&Fault{Do: Kill, Target: "proposer-region"}, 2, 1)); got != "[0 2] []" {
		t.Errorf("the region of proposer 2 is %s", got)
	}
	if s.Faults = []Fault{{Do: Kill, Target: "region:2"}}; s.Check() == nil {
		t.Error("a site without validators passed as a target")
	}
	if s.Faults, s.Validators = nil, 5; s.Check() == nil {
		t.Error("5 validators passed on a map of 4")
	}
}

func TestRandomFaultsFollowTheirSeedAndAreAllUndone(t *testing.T) {
	drawn := map[Action]bool{}
	for seed := range uint64(200) {
		s := Scenario{Validators: 1 + int(seed%9), Readers: int(seed % 4), Rate: 1, Duration: Duration(time.Minute)}
		s.Faults = RandomFaults(seed, &s, time.Minute)
		if err := s.Check(); err != nil || !reflect.DeepEqual(s.Faults, RandomFaults(seed, &s, time.Minute)) {
			t.Fatalf("seed %d gives faults that change, or that cannot be applied: %v", seed, err)
		}
		for _, fault := range s.Faults {
			drawn[fault.Do] = true
			target, _ := fault.Target.parse()
			forgets := (fault.Do == Wipe || fault.Do == Rewind) && target.group != groupReaders
			if fault.For == nil || forgets && 2*(target.last-target.first+1) >= s.Validators {
				t.Fatalf("seed %d: %+v goes beyond the promises", seed, fault)
			}
		}
	}
	if len(drawn) != len(randomActions) {
		t.Errorf("only %v were drawn", drawn)
	}
}

func FuzzScenario(f *testing.F) {
	f.Add(scenarioStart + `{"at": "1s", "do": "kill", "target": "readers:0-1", "for": "1s"}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		s, err := Parse([]byte(text), Scenario{})
		if err != nil {
			return
		}
		for _, fault := range s.Faults {
			if target, err := fault.Target.parse(); err != nil || target.last >= max(s.Validators, s.Readers) {
				t.Fatalf("%+v passed: %v", fault, err)
			}
		}
	})
}
