package validator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/protocol/recovery"
)

func TestASoleValidatorGetsASecondOnlyIfThatAnswersAtItsAddress(t *testing.T) { testNewcomer(t, 1) }

func TestANewcomerGetsItsSeatOnlyIfItAnswersAtItsAddress(t *testing.T) { testNewcomer(t, 3) }

func testNewcomer(t *testing.T, founders int) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, founders)
		add := func(edit chain.Edit) error {
			n.Slot = chain.SlotAt(time.Now())
			act := n.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: chain.LatestProtocol, Edits: []chain.Edit{edit}}})
			_, err := n.send(0, act.Payment(0, n.purchase().Expiry))
			return err
		}
		right := n.newcomers(1)[0]
		wrongKey, wrongAddress := right, right
		wrongKey.Key, wrongAddress.Address = n.NewValidatorKey().Public(), "127.0.0.9:7401"
		for _, edit := range []chain.Edit{wrongKey, wrongAddress} {
			if err := add(edit); err == nil || !strings.Contains(err.Error(), "does not answer at") {
				t.Fatalf("%+v gives %v", edit, err)
			}
		}
		n.check(add(right))
		n.pay(1, 1)
	})
}

// Only its anchor shows that the key has not served on another host between its two processes.
func TestARestartedNewcomerSealsBesideADeadValidator(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newSealingNetwork(t, 4, func(_ int, config *Config) { config.Peers = config.Peers[:4] })
		n.expectSealed(n.members[0].url)
		n.stop(3)
		edits := n.newcomers(1)
		time.Sleep(5 * time.Second)
		n.stop(4)
		n.beginEpochIn(chain.LatestProtocol, 0, edits...)
		n.start(4)
		n.expectStatus(4, "votes", func(s api.Status) bool { return s.Voting })
		n.expectSealed(n.members[0].url)
	})
}

// withStandby adds validator 3 to three founders, after a trial on a standby host. failOver starts it there again, with an empty disk.
func withStandby(t *testing.T) (n *network, failOver func()) {
	records, host := t.TempDir(), "standby"
	n = newSealingNetwork(t, 3, func(v int, config *Config) {
		if config.Peers = config.Peers[:3]; v == 3 {
			config.RecordPrefix = filepath.Join(records, host)
		}
	})
	moveTo := func(name string) {
		host = name
		n.check(os.RemoveAll(n.members[3].dir))
		n.boot(3)
	}
	n.expectSealed(n.members[0].url)
	edits := n.newcomers(1)
	n.stop(3)
	moveTo("usual")
	time.Sleep(5 * time.Second)
	n.beginEpochIn(chain.LatestProtocol, 0, edits...)
	n.expectStatus(3, "votes", func(s api.Status) bool { return s.Voting })
	n.expectSealed(n.members[3].url)
	return n, func() { moveTo("standby") }
}

func TestAStandbyHostDoesNotKnowWhatItsKeyHasPledged(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, failOver := withStandby(t)
		n.stop(1)
		n.expectSealed(n.members[3].url)
		n.stop(3)
		failOver()
		n.expectStatus(3, "votes", func(s api.Status) bool { return s.Voting })
		n.expectPause(n.connect(n.members[0].url), n.purchase(), "3 of the 4")
	})
}

func TestAStandbyHostCountsAsALostDisk(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, failOver := withStandby(t)
		for v := 1; v <= 3; v++ {
			n.stop(v)
			n.check(os.RemoveAll(n.members[v].dir))
		}
		n.boot(1)
		n.boot(2)
		failOver()
		time.Sleep(10 * time.Second)
		n.expectOrderFails(recovery.Order{Epoch: 1}, "[1-3] have no data")
	})
}
