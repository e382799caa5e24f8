package health

import (
	"slices"
	"testing"
	"time"

	"kestrel/chain"
)

func TestWhoCountsAsTheLastThatASealNeeds(t *testing.T) {
	t.Parallel()
	level, slow, returning := Flow{50_000, 0}, Flow{20_000, time.Second}, Flow{200_000, 10 * time.Second}
	for name, test := range map[string]struct {
		level, slow, returning int
		want                   Flow
	}{
		"a quarter is slow":                 {30, 10, 0, level},
		"the slack is used up":              {29, 11, 0, slow},
		"with twelve down there is none":    {26, 2, 0, slow},
		"too few are left for any seal":     {21, 5, 0, Flow{}},
		"those that return are quick":       {21, 0, 19, returning},
		"and will soon make up the numbers": {25, 5, 10, Flow{returning.Rate, slow.Lateness}},
	} {
		flows := slices.Concat(slices.Repeat([]Flow{slow}, test.slow), slices.Repeat([]Flow{level}, test.level), slices.Repeat([]Flow{returning}, test.returning))
		if got := lastNeeded(flows, 27); got != test.want {
			t.Errorf("%s: it is %+v", name, got)
		}
	}
}

func TestATallyCountsOnlyThePartialBlocksThatItRemembers(t *testing.T) {
	t.Parallel()
	var payments tally
	payments.update(5000, 50_000)
	payments.update(5002, 50_600)
	all := float64(600 + 10*(len(payments.sizes)-2))
	for span, want := range map[[2]uint64]float64{{4999, 5001}: 310, {5001, 1 << 60}: 300, {0, 5002}: all, {0, 100}: 0, {5002, 5000}: 0} {
		if got := payments.between(span[0], span[1]); got != want {
			t.Errorf("it counts %v in %v", got, span)
		}
	}
}

func TestAValidatorThatPausesMustShowItsSpeedAnew(t *testing.T) {
	t.Parallel()
	var f follower
	now := time.Minute
	for seq := range uint64(30) {
		now += chain.PartialInterval
		f.update(now, chain.PartialInterval, 1+seq, 500)
	}
	if !f.counts(now) || f.throughput < 4900 || f.throughput > 5000 || f.counts(now+steadyAdvance) {
		t.Errorf("at %v it is %+v", now, f)
	}
	if f.update(now+time.Minute, chain.PartialInterval, 31, 500); f.counts(now + time.Minute) {
		t.Error("it counts as soon as it is back")
	}
}
