package retry

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

func TestTheCrowdThatAHaltLeavesReturnsOverSeconds(t *testing.T) {
	const halt, wallets = 6 * time.Second, 1000
	random, soon := rand.New(rand.NewPCG(1, 2)), 0
	for i := range wallets {
		now := halt * time.Duration(i) / wallets
		course := NewAdvisor(3, 0).BeginPayment(now)
		for course.Expires = now + chain.DefaultLifetime; now < halt; {
			pause, _ := course.Recover(api.Refusef(api.CodeCutOff, "halted"), now, random.Float64())
			now += pause + ms
		}
		if now < halt+500*ms {
			soon++
		}
		if now > course.Expires-time.Second {
			t.Fatalf("wallet %d returns with %v left", i, course.Expires-now)
		}
	}
	if soon > wallets*6/10 {
		t.Errorf("%d of %d are back within half a second", soon, wallets)
	}
}

func TestARoundThatEndsAtADeadNodeIsFollowedByAsLongAPause(t *testing.T) {
	for _, refuses := range []bool{true, false} {
		course, pause := NewAdvisor(2, 0).BeginPayment(0), time.Duration(0)
		course.Expires = time.Minute
		for now := time.Duration(0); now < 5*time.Second; now += pause {
			var first *api.Error
			if refuses {
				first = api.Refusef(api.CodeBehind, "starting")
			}
			course.Recover(first, now, 0)
			pause, _ = course.Recover(nil, now, 0)
		}
		if refuses != (pause > time.Second) {
			t.Errorf("if the first node refuses: %v, the pause grows to %v", refuses, pause)
		}
	}
}
