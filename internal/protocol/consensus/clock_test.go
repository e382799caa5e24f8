package consensus

import (
	"testing"
	"time"
)

func TestChainTimeFollowsOnlyAMajorityThatPersists(t *testing.T) {
	const right, wrong = 100 * time.Hour, 101 * time.Hour
	var c clock
	now := time.Second
	for _, step := range []struct {
		name    string
		offsets []time.Duration
		lasts   time.Duration
		want    time.Duration
	}{
		{"all agree", []time.Duration{right, right, right}, 5 * time.Second, right},
		{"our own clock is wrong", []time.Duration{wrong, right, right}, 5 * time.Second, right},
		{"a majority seems wrong for a moment", []time.Duration{wrong, wrong, right}, 2 * time.Second, right},
		{"and then does not", []time.Duration{right, wrong, right}, time.Second, right},
		{"a majority has really been set", []time.Duration{wrong, wrong, right}, 4 * time.Second, wrong},
	} {
		for end := now + step.lasts; now < end; now += reviewInterval {
			c.set(now, append([]time.Duration{}, step.offsets...), 2)
		}
		if c.offset != step.want {
			t.Errorf("%s: the offset is %v, not %v", step.name, c.offset, step.want)
		}
	}
}

// Simulated seed 34276: one clock is put right just as another goes wrong, and the news of the second comes first.
func TestAnAgreementAmongReadingsOfDifferentMomentsIsForgotten(t *testing.T) {
	const right, ahead, farAhead = time.Hour, time.Hour + 3*time.Second, 2 * time.Hour
	var c clock
	c.set(time.Second, []time.Duration{ahead, right, ahead, farAhead}, 3)
	c.set(time.Second+reviewInterval, []time.Duration{ahead, right, right, farAhead}, 3)
	if c.offset != right || c.doubt == 0 {
		t.Errorf("chain time is %v ahead, with a doubt of %v", c.offset-right, c.doubt)
	}
}
