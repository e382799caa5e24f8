package bench

import (
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"kestrel/internal/lab/devnet"
)

func TestEveryScenarioInTheRepositoryIsSound(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.json")
	if len(paths) == 0 {
		t.Fatal("no scenarios")
	}
	for _, path := range paths {
		if s, err := ReadScenario(path, Scenario{}); err != nil || len(s.Faults) == 0 {
			t.Errorf("%s has %d faults: %v", path, len(s.Faults), err)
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
		`{"at": "1s", "do": "kill"}`:                                           "no target",
		`{"at": "1s", "do": "kill", "target": "proposer", "after_partial": 6}`: "no partial block 6",
		`{"at": "-1s", "do": "kill", "target": "proposer"}`:                    "negative",
	} {
		if _, err := parseScenario([]byte(scenarioStart+fault+"]}"), Scenario{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", fault, err, want)
		}
	}
}

func TestARegionIsEveryFifthValidator(t *testing.T) {
	network := new(devnet.Network)
	for i := range 13 {
		network.Validators = append(network.Validators, &devnet.Node{Name: fmt.Sprint("v", i), Index: i})
	}
	target, err := Target("region:2").parse()
	if got := describe(target.nodes(network, nil)); err != nil || got != "v2 v7 v12" {
		t.Errorf("got %q, %v", got, err)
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
		s, err := parseScenario([]byte(text), Scenario{})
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
