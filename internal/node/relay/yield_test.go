package relay

import (
	"testing"
	"time"
)

func TestCatchingUpGivesWayOnlyAtFirst(t *testing.T) {
	var y yielding
	for _, start := range []time.Duration{time.Second, time.Minute} {
		first, later := y.note(start, true), y.note(start+yieldFor-1, true)
		if last, live := y.note(start+yieldFor, true), y.note(start+2*yieldFor, false); !first || !later || last || live {
			t.Errorf("it gave way: at first %v, later %v, after the limit %v, when live %v", first, later, last, live)
		}
	}
}
