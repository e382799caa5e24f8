package retry

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// moves has two nodes show partial blocks, each so long after they were made, and returns when the subscriber moved.
// A node shows nothing more once its delay is negative.
func moves(span time.Duration, delay func(node int, made time.Duration) time.Duration) (at []time.Duration) {
	lookout, present := NewLookout(2, false), 0
	lookout.Opened(present, 1, 0)
	heads := [2]uint64{1, 1}
	for now := time.Duration(0); now < span; now += ms {
		for node := range heads {
			made := time.Duration(heads[node]) * chain.PartialInterval
			if late := delay(node, made); late < 0 || now < made+late {
				continue
			}
			heads[node]++
			event := &api.Event{Type: api.EventPartial, Position: chain.Position{Seq: heads[node]}}
			if node == present {
				lookout.Heard(event, now)
			} else {
				lookout.Standby.Heard(event, now)
			}
		}
		if node, outrun := lookout.Outrun(now); outrun {
			at, present = append(at, now), node
			lookout.Opened(present, heads[present], now)
		}
		lookout.Standby.Renew(now)
	}
	return at
}

func TestASubscriberMovesOnLatenessAgainstItsStandby(t *testing.T) {
	firstAfter := func(start, late time.Duration) func(int, time.Duration) time.Duration {
		return func(node int, made time.Duration) time.Duration {
			if node == 0 && made >= start {
				return late
			}
			return 0
		}
	}
	for name, c := range map[string]struct {
		delay  func(int, time.Duration) time.Duration
		within time.Duration
	}{
		"a neighbour that is a little sooner": {firstAfter(0, 9*ms), 0},
		"a node that is 50 ms late":           {firstAfter(time.Second, 50*ms), 1250 * ms},
		"a node that freezes":                 {firstAfter(time.Second, -1), 1125 * ms},
		"a chain that is slow for all":        {func(_ int, made time.Duration) time.Duration { return made }, 0},
		"a last partial block that only the standby got": {func(node int, made time.Duration) time.Duration {
			return min(time.Second+time.Duration(node)*chain.PartialInterval-made, 0)
		}, 0},
	} {
		at := moves(10*time.Second, c.delay)
		if c.within == 0 && len(at) > 0 || c.within > 0 && (len(at) != 1 || at[0] > c.within) {
			t.Errorf("with %s it moved at %v", name, at)
		}
	}
}

func TestASubscriberThatIsLateEverywhereMovesEverLessOften(t *testing.T) {
	at := moves(time.Minute, func(node int, made time.Duration) time.Duration {
		return time.Duration((int(made/(500*ms))+node)%2) * 80 * ms
	})
	if len(at) < 2 || len(at) > 8 {
		t.Errorf("it moved at %v", at)
	}
}

func TestAStandbyThatBringsNothingIsReplacedByTheNext(t *testing.T) {
	lookout := NewLookout(3, false)
	lookout.Opened(0, 1, 0)
	for _, want := range []struct {
		at   time.Duration
		node int
	}{{0, 1}, {2 * time.Second, 2}, {4 * time.Second, 1}, {8 * time.Second, 2}} {
		if due := lookout.Standby.Due(); due != want.at {
			t.Fatalf("it was due at %v, not %v", due, want.at)
		}
		if node, renew := lookout.Standby.Renew(want.at); !renew || node != want.node {
			t.Fatalf("at %v it chose node %d, not %d", want.at, node, want.node)
		}
	}
}

func TestPaymentsPassOverANodeThatCallsItselfSlowForAWhile(t *testing.T) {
	advisor := NewAdvisor(3, 0)
	advisor.Slow(0, 0)
	expect := func(now time.Duration, want int) {
		t.Helper()
		course := advisor.BeginPayment(now)
		if course.Executed(100*ms, now); course.Node != want {
			t.Errorf("at %v it chose node %d, not %d", now, course.Node, want)
		}
	}
	expect(4*time.Second, 1)
	advisor.Suspect(1, 4*time.Second)
	advisor.Suspect(2, 4*time.Second)
	expect(4100*ms, 0) // A slow node is better than a silent one.
	advisor.Slow(1, 4200*ms)
	expect(5*time.Second, 0)
}
