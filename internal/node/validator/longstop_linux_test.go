package validator

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/memnet"
)

func TestAMajorityMayStopForFifteenMinutesAndNoLonger(t *testing.T) {
	check := func(n *network) {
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
	}
	memnet.Run(t, "begun in the latest version", func(t *testing.T) { check(newNetwork(t, 3)) })
	memnet.Run(t, "switched to it", func(t *testing.T) {
		n := newOldNetworkIn(t, t.TempDir(), 3)
		n.beginEpochIn(chain.LatestProtocol, 0)
		check(n)
	})
}
