package bench

import (
	"testing"
	"time"

	"kestrel/internal/lab/scenario"
)

func TestAStatedRecoveryGoesWithItsOwnFaultAlone(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"validators": 3, "accounts": 100, "balance": 1000, "rate": 10, "duration": "9s", "faults": [
		{"at": "1s", "do": "kill", "target": "validators:1-1", "for": "1s", "recovers_within": "3m"},
		{"at": "5s", "do": "kill", "target": "validators:2-2", "for": "1s"}]}`), scenario.Scenario{})
	if err != nil {
		t.Fatal(err)
	}
	r := run{Config: Config{Scenario: s}}
	if err := r.plan(); err != nil || r.Limits.Recovery != 0 {
		t.Fatalf("every fault is allowed %v: %v", r.Limits.Recovery, err)
	}
	for i, want := range []time.Duration{3 * time.Minute, 0} {
		if got := time.Duration(r.injections[i].record().RecoversWithin); got != want {
			t.Errorf("fault %d is recorded with %v, not %v", i, got, want)
		}
	}
}
