package suspend

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyASuspensionCountsHoweverSlowlyTheClocksAreRead(t *testing.T) {
	var awake, asleep, delay time.Duration
	tick := func() time.Duration { awake += delay; return awake }
	m := newMeter(tick, func() time.Duration { return tick() + asleep + 24*time.Hour })
	for _, step := range []struct{ sleep, delay, want time.Duration }{
		{0, 0, 0}, {0, time.Second, 0}, {time.Hour, 0, time.Hour}, {0, time.Second, time.Hour}, {time.Minute, 0, time.Hour + time.Minute},
	} {
		if asleep, delay = asleep+step.sleep, step.delay; m.total() != step.want {
			t.Errorf("after %+v, the total is %v", step, m.total())
		}
	}
}

func TestAHostThatIsAwakeHasNotBeenSuspended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // whose false clock must not count
		if total := Total(); total != 0 {
			t.Errorf("the total is %v", total)
		}
	})
}

func TestACoarseClockIsReadOnceForEachMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readings time.Duration
		clock := Coarse(func() time.Duration { readings++; return readings })
		for _, step := range []struct{ sleep, want time.Duration }{{0, 1}, {resolution - 1, 1}, {1, 2}, {0, 2}, {time.Hour, 3}} {
			if time.Sleep(step.sleep); clock() != step.want {
				t.Errorf("after %+v, it has been read %d times", step, readings)
			}
		}
	})
}

func BenchmarkTotal(b *testing.B) {
	for b.Loop() {
		Total()
	}
}
