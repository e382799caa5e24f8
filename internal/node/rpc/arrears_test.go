package rpc

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// readQueue reads messages of 8 KB in a millisecond each, or refuses them in a tenth of that. arrived says how many have come by each moment.
// It returns how many it served and refused, and the longest wait after the first second.
func readQueue(arrived func(time.Duration) int, pauseAt, pause time.Duration) (served, refused int, longest time.Duration) {
	const size = 8 << 10
	var now time.Duration
	var arrivals []time.Duration
	a := arrears{unread: func() int { return size * (len(arrivals) - served - refused - 1) }}
	for ; now < 5*time.Second; now += 100 * time.Microsecond {
		if now >= pauseAt {
			now, pause = now+pause, 0
		}
		for len(arrivals) < arrived(now) {
			arrivals = append(arrivals, now)
		}
		if served+refused == len(arrivals) {
			continue
		}
		if now > time.Second {
			longest = max(longest, now-arrivals[served+refused])
		}
		if a.read(size, time.Unix(0, 0).Add(now)) {
			refused++
		} else {
			served, now = served+1, now+900*time.Microsecond
		}
	}
	return served, refused, longest
}

func TestOnlyAQueueThatStandsIsShed(t *testing.T) {
	steadily := func(perSecond float64) func(time.Duration) int {
		return func(now time.Duration) int { return int(perSecond * now.Seconds()) }
	}
	if _, refused, _ := readQueue(func(now time.Duration) int { return 400 * int(now/time.Second+1) }, 0, 0); refused > 0 {
		t.Errorf("%d messages were refused, of bursts that take 400 ms", refused)
	}
	if _, refused, _ := readQueue(steadily(400), time.Second, 600*time.Millisecond); refused > 0 {
		t.Errorf("%d messages were refused after a pause", refused)
	}
	for _, perSecond := range []float64{1200, 2000, 4000} {
		possible := 5 * (1000 - perSecond/10) / 0.9
		if served, _, longest := readQueue(steadily(perSecond), 0, 0); float64(served) < 0.95*possible || longest > 4*longestUnread {
			t.Errorf("at %.0f a second it served %d of a possible %.0f, and one waited %v", perSecond, served, possible, longest)
		}
	}
}

func TestAnOverdueSendGetsItsLanesRefusalIfThatHasOne(t *testing.T) {
	c := &call{origin: &origin{overdue: true}, server: new(server)}
	for _, lanes := range []*api.Error{nil, api.Refusef(api.CodeOverloaded, "full").After(4 * time.Second)} {
		c.server.Shed = func(*chain.Payment) *api.Error { return lanes }
		if got := c.shed(new(chain.Payment)); got == nil || lanes != nil && got != lanes {
			t.Errorf("the lane says %v, and the node %v", lanes, got)
		}
	}
}
