package congestion

import (
	"testing"
	"time"
)

func TestOnlyADelayThatStandsOrIsLargeCutsTheWindow(t *testing.T) {
	for name, test := range map[string]struct {
		queuedMS []time.Duration
		cut      bool
	}{
		"jitter":           {[]time.Duration{10, 70, 55, 65}, false},
		"a standing queue": {[]time.Duration{40, 70, 55, 65}, true},
		"a large burst":    {[]time.Duration{10, 90, 10, 10}, true},
	} {
		var w Window
		now := time.Unix(1, 0)
		for i := range 40 {
			sent := Packet{Size: packet, InFlight: 2 * packet, SentAt: now}
			now = now.Add(100 * time.Millisecond)
			w.Delivered(now, sent, Feedback{Queued: test.queuedMS[i%len(test.queuedMS)] * time.Millisecond})
		}
		if w.Congested(now) != test.cut {
			t.Errorf("%s: the window is %d", name, w.Size())
		}
	}
}
