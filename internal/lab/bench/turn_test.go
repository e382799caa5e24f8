package bench

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/lab/scenario"
)

// playTurns runs faults on a fake clock, and returns the order in which their beginnings (+) and ends (-)
// were done. A step takes as long as slow says, and otherwise no time.
func playTurns(t *testing.T, faults string, slow map[string]time.Duration) (order []string) {
	s, err := scenario.Parse([]byte(`{"validators": 4, "readers": 2, "rate": 10, "duration": "1s", "faults": [`+faults+"]}"), scenario.Scenario{})
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		var all sync.WaitGroup
		var mu sync.Mutex
		act := func(name string) func() error {
			return func() error {
				time.Sleep(slow[name])
				mu.Lock()
				defer mu.Unlock()
				order = append(order, name)
				return nil
			}
		}
		for i, turn := range takeTurns(s.Faults) {
			fault := s.Faults[i]
			all.Go(func() {
				time.Sleep(time.Duration(fault.At))
				err := turn.begin(t.Context(), act(fmt.Sprint("+", fault.Do)))
				if err == nil && fault.For != nil {
					time.Sleep(time.Duration(*fault.For))
					err = turn.end(t.Context(), act(fmt.Sprint("-", fault.Do)))
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
		all.Wait()
	})
	return order
}

func TestFaultsAtOneInstantTakeTurns(t *testing.T) {
	for name, c := range map[string]struct {
		faults string
		slow   map[string]time.Duration
		want   string
	}{
		"an end comes before a beginning": {
			`{"at": "3s", "do": "pause", "target": "validators:0"}, {"at": "1s", "do": "kill", "target": "validators:0", "for": "2s"}`,
			map[string]time.Duration{"-kill": time.Second}, "+kill -kill +pause",
		},
		"faults that begin together overlap": {
			`{"at": "1s", "do": "rewind", "target": "validators:0", "for": "300ms"}, {"at": "1s", "do": "reboot", "target": "validators:0", "for": "300ms"}`,
			map[string]time.Duration{"+rewind": time.Second}, "+reboot +rewind -reboot -rewind",
		},
		"no end waits for a cue": {
			`{"at": "1s", "do": "kill", "target": "validators:0-2", "for": "1s"}, {"at": "1s", "do": "pause", "target": "proposer"}`,
			map[string]time.Duration{"+pause": 2 * time.Second}, "+kill -kill +pause",
		},
		"a slow fault holds up none at another instant": {
			`{"at": "1s", "do": "kill", "target": "validators:0", "for": "1s"}, {"at": "3s", "do": "pause", "target": "validators:1"}`,
			map[string]time.Duration{"-kill": 5 * time.Second}, "+kill +pause -kill",
		},
		"a fault of no length does not wait for itself": {
			`{"at": "1s", "do": "kill", "target": "proposer", "for": "0s"}`, nil, "+kill -kill",
		},
	} {
		if got := strings.Join(playTurns(t, c.faults, c.slow), " "); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
