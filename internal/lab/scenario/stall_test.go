package scenario

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestAStallTakesItsShareOfTheTime(t *testing.T) {
	for _, percent := range []float64{1, 30, 55, MaxStallPercent} {
		random := rand.New(rand.NewPCG(1, 2))
		var lost, all, longest time.Duration
		for range 100_000 {
			running, stopped := DrawStall(percent, random)
			lost, all, longest = lost+stopped, all+running+stopped, max(longest, stopped)
		}
		if got := 100 * float64(lost) / float64(all); math.Abs(got-percent) > percent/50 || longest < longStop {
			t.Errorf("a stall of %v%% took %.1f%%, for at most %v at a time", percent, got, longest)
		}
	}
}
