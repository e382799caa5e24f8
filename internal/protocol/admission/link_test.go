package admission

import (
	"testing"
	"time"
)

func TestASmallLimitRisesQuicklyOnlyIfTheLinkShowsNoQueue(t *testing.T) {
	roomAfter := func(lateness time.Duration) float64 {
		e := linkEstimate{room: leastLimit}
		for now := time.Duration(0); now < 300*ms; now += 20 * ms {
			e.bind(now, 1000)
			e.update(now, 20*ms, Flow{leastLimit, lateness}, 0, leastLimit)
		}
		return e.room
	}
	if idle, busy := roomAfter(ms), roomAfter(40*ms); idle < 100 || busy > 20 {
		t.Errorf("the room is %.0f on an idle link, and %.0f on a busy one", idle, busy)
	}
}
