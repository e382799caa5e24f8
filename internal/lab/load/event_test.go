package load

import (
	"math"
	"testing"
	"time"

	"kestrel/chain"

	"kestrel/internal/lab/scenario"
)

func TestEachEventIsChargedWithItsOwnSeconds(t *testing.T) {
	const ms = time.Millisecond
	results := NewResults()
	results.Duration = 12 * time.Second
	for i, wait := range []Millis{200, 200, 350, 600, 200, 320, 200, 200, 200, 200, 200, 400} {
		results.second(time.Duration(i) * time.Second).Provisional.Add(wait)
	}
	results.Seconds[3].Dropped, results.Seconds[11].Refused = 2, 5
	for block, at := range []time.Duration{2400, 2900, 4100, 4600, 5100, 5600, 6100, 6600, 7100, 7600, 8100, 8600, 9100, 9600, 10000} {
		results.Finals.add(Final{uint64(block), at * ms})
	}
	got := results.Events(SpanQuery{Events: []time.Duration{3200 * ms, 7500 * ms, 10500 * ms}}, nil)
	for i, want := range []EventSummary{
		{At: 3200, WorstSecond: 600, Recovery: 2800, FinalGap: 1200, Finalizing: 900, Lost: 2},
		{At: 7500, WorstSecond: 200, FinalGap: 500, Finalizing: 100},
		{At: 10500, WorstSecond: 400, Recovery: Forever, FinalGap: 2000, Finalizing: 1500, Lost: 5},
	} {
		if got[i] != want {
			t.Errorf("got %+v, want %+v", got[i], want)
		}
	}
}

func TestASurgeChangesTheRateOnlyInItsSpan(t *testing.T) {
	surges := make([]scenario.Surge, 2)
	for i, text := range []string{"1s-3s=10000", "4s-5s=500"} {
		if err := surges[i].UnmarshalText([]byte(text)); err != nil {
			t.Fatal(err)
		}
	}
	var counts [6]float64
	for row := range Mix(1, 2000, 6*time.Second, Shape{Validators: 4, Accounts: 1000, Balance: chain.Unit}, surges...).Rows {
		if !row.Again {
			counts[row.At/time.Second]++
		}
	}
	for i, want := range []float64{2000, 10000, 10000, 2000, 500, 2000} {
		if math.Abs(counts[i]-want) > 4*math.Sqrt(want) {
			t.Errorf("second %d has %v purchases, want about %v", i, counts[i], want)
		}
	}
	if scenario.CheckSurges(surges, 5*time.Second) != nil || scenario.CheckSurges(surges, 4*time.Second) == nil || scenario.CheckSurges([]scenario.Surge{surges[1], surges[0]}, time.Minute) == nil {
		t.Error("surges must be in order and within the load")
	}
}
