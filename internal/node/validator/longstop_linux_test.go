package validator

import (
	"testing"
	"time"

	"kestrel/internal/lab/memnet"
)

func TestAMajorityMayStopForFifteenMinutesAndNoLonger(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.pay(0, 0)
		stopFor := func(pause time.Duration) {
			n.stopAll()
			time.Sleep(pause)
			n.start(0)
			n.start(1)
		}
		stopFor(14 * time.Minute)
		n.pay(0, 1)
		stopFor(16 * time.Minute)
		n.expectNoVote(0, "waiting for validators [2]")
	})
}
