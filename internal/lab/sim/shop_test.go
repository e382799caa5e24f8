package sim

import (
	"fmt"
	"strings"
	"testing"
)

// The read nodes of other sites show a payment sooner.
func TestShopsLeaveAReadNodeThatGrowsSlow(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("it simulates a busy network")
	}
	t.Parallel()
	var faults []string
	for second := range 5 {
		faults = append(faults, fmt.Sprintf(`{"at": "%ds", "do": "slow", "target": "readers:0", "by": "60ms"}`, second))
	}
	r := runSafely(t, lightScenario(t, `"validators": 5, "rate": 300, "duration": "12s", "faults": [`+strings.Join(faults, ",")+`]`))
	if wait := r.Figures[LastSecond]; wait > 300 {
		t.Errorf("seven seconds later, its shops still wait for %v ms", wait)
	}
}
