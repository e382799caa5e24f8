package validator

import (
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
