package sim

import (
	"reflect"
	"strings"
	"testing"
)

func TestPromisesHold(t *testing.T) {
	few := testing.Short() || raceDetector
	seeds := uint64(1000)
	if few {
		seeds = 10
	}
	summary := Sweep(t.Context(), 1, seeds, 10)
	for _, failure := range summary.Failures {
		t.Errorf("%v\nreplay it: go run ./cmd/kestrel sim --verbose --first %d", failure.Violation, failure.Seed)
	}
	if few {
		return
	}
	for _, moment := range []Moment{Adoption, Revocation, CatchUp, Restore, Amnesia, ProvenDisk, WrongClocks, ColdRestart, Drop, Duplicate, Transfer, VoidTransfer, Rollback, Reset} {
		if runs := summary.Reached[moment]; runs < 10 {
			t.Errorf("only %d runs reached %q", runs, moment)
		}
	}
}

func TestOneSeedGivesOneRun(t *testing.T) {
	traces := map[uint32]bool{}
	for seed := range uint64(4) {
		var first, second strings.Builder
		quiet := Run(seed, nil)
		if told := Run(seed, &first); !reflect.DeepEqual(quiet, told) {
			t.Errorf("seed %d gave %+v, and with a transcript %+v", seed, quiet, told)
		}
		if Run(seed, &second); first.String() != second.String() {
			t.Errorf("seed %d told two stories", seed)
		}
		traces[quiet.Trace] = true
	}
	if len(traces) == 1 {
		t.Error("every seed gave the same run")
	}
}
