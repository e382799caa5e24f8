package validator

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/memnet"
)

func TestASoleValidatorGetsASecondOnlyIfThatAnswersAtItsAddress(t *testing.T) { testNewcomer(t, 1) }

func TestANewcomerGetsItsSeatOnlyIfItAnswersAtItsAddress(t *testing.T) { testNewcomer(t, 3) }

func testNewcomer(t *testing.T, founders int) {
	memnet.Test(t, func(t *testing.T) {
		n := newHosts(t, founders)
		add := func(edit chain.Edit) error {
			n.Slot = chain.SlotAt(time.Now())
			act := n.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: chain.FirstProtocol, Edits: []chain.Edit{edit}}})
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

// Without its record, it looks like the rebuilt host of a validator that has pledged.
func TestARestartedNewcomerSealsBesideADeadValidatorIfItKeptItsRecord(t *testing.T) {
	for _, fault := range []string{"none", "lost record", "retired disk"} {
		memnet.Run(t, fault, func(t *testing.T) {
			records := t.TempDir()
			n := newSealingNetwork(t, 4, func(v int, config *Config) {
				config.RecordPrefix, config.Peers = filepath.Join(records, fmt.Sprint(v)), config.Peers[:4]
			})
			n.expectSealed(n.members[0].url)
			n.stop(3)
			edits := n.newcomers(1)
			time.Sleep(5 * time.Second)
			n.stop(4)
			n.beginEpochIn(chain.LatestProtocol, 0, edits...)
			switch fault {
			case "lost record":
				n.check(os.Remove(recordPath(filepath.Join(records, "4"), n.Genesis.Network.ID, "pledged")))
			case "retired disk":
				n.check(RetireDisk(n.members[4].dir))
			}
			if n.start(4); fault == "none" {
				n.expectSealed(n.members[0].url)
			} else {
				n.expectPause(n.connect(n.members[0].url), n.purchase(), "4 of the 5")
			}
		})
	}
}
