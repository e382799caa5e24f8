package load

import (
	"maps"
	"slices"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/scenario"
)

func TestBurstsMoveTheSamePurchasesIntoOneLaneAndOneMoment(t *testing.T) {
	even := Mix(1, 5000, 4*time.Second, Shape{Validators: 40, Accounts: 10_000, Balance: 1000 * chain.Unit})
	rows := slices.Collect(even.WithBursts(scenario.Bursts{Size: 1000, Every: time.Second}, 1, 40).Rows)
	atOnce, lanes := map[time.Duration]int{}, map[chain.Validator]int{}
	for _, row := range rows {
		atOnce[row.At]++
		lanes[row.Validator]++
	}
	sizes := slices.Sorted(maps.Values(atOnce))
	if largest := sizes[len(sizes)-4:]; largest[0] < 700 || largest[3] > 1300 {
		t.Errorf("the bursts have %v purchases", largest)
	}
	if hottest := slices.Max(slices.Collect(maps.Values(lanes))); hottest < len(rows)*45/100 || hottest > len(rows)*65/100 {
		t.Errorf("the hot lane has %d of %d", hottest, len(rows))
	}
}

func TestABurstyScheduleIsWholeAndInOrderAtAnyRate(t *testing.T) {
	for seed, rate := range []float64{0.1, 1, 30, 3000} {
		even := Mix(uint64(seed), rate, 3300*time.Millisecond, Shape{Validators: 3, Accounts: 1000, Balance: 1000 * chain.Unit})
		bursty := even.WithBursts(scenario.Bursts{Size: 50, Every: 200 * time.Millisecond}, uint64(seed), 3)
		rows := slices.Collect(bursty.Rows)
		if len(rows) != len(slices.Collect(even.Rows)) || !slices.Equal(rows, slices.Collect(bursty.Rows)) {
			t.Errorf("at %v a second, its %d rows are not the mix's, or not the same each time", rate, len(rows))
		}
		for i, row := range rows {
			if row.At < rows[max(i-1, 0)].At || row.At >= even.Duration || !row.Again && (row.First != row.At || row.Entry != row.Validator) {
				t.Fatalf("at %v a second, row %d is %+v", rate, i, row)
			}
		}
	}
}
