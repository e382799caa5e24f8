package validator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/state/replica"
)

func TestALaneRefusesWhatIsRestrictedByEitherWay(t *testing.T) {
	expectRestrictions(t, 5)
	expectRestrictions(t, chain.LatestProtocol)
}

func expectRestrictions(t *testing.T, version chain.Protocol) {
	memnet.Run(t, fmt.Sprint("version ", version), func(t *testing.T) {
		memory := memnet.New()
		n := startNetwork(t, version, memory, memory.Addresses(2), t.TempDir())
		n.pay(0, 0)
		c, owner, guardian := n.operator(0), n.AccountKeys[0], n.AccountKeys[1]
		defer c.Close()
		joining := func() chain.Purchase {
			terms := n.purchase()
			terms.Payee, terms.Amount, terms.Reference = terms.Payer, 0, ""
			return must(terms.SettingHome())
		}
		expect := func(p chain.Purchase, want api.Code) {
			t.Helper()
			for via := range n.members {
				_, err := n.send(via, n.sign(p, 0))
				if refusal, _ := errors.AsType[*api.Error](err); refusal == nil || refusal.Code != want || !refusal.Data.Refused {
					t.Errorf("through validator %d: got %v, want the code %d", via, err, want)
				}
			}
		}
		expect(must(n.purchase().WithSale(chain.Sale{HoldUntil: chain.ExpiryAt(time.Now()), Fence: chain.Withdrawal})), api.CodeMalformed)

		must(c.SetGuardian(t.Context(), owner, n.Address(1), time.Hour, chain.Final))
		must(c.StopAccount(t.Context(), guardian, n.Address(0), chain.Final))
		expect(joining(), api.Deny(chain.AccountStopped).Code)

		must(c.ResumeAccount(t.Context(), guardian, n.Address(0), chain.Final))
		if answer := must(n.send(1, n.sign(joining(), 0))); answer.Receipt == nil || answer.Receipt.Outcome != chain.Paid {
			t.Errorf("once the stop has ended, the answer is %+v", answer)
		}
	})
}

func TestALaneThatIsBehindDeniesNothingAndNoneRefusesWhatHasExecuted(t *testing.T) {
	network := chaintest.NewNetworkIn(5, 1, 2, 1000)
	disk := network.NewNode(replica.Options{})
	nothing := func(payer, payee int) chain.Purchase {
		terms := network.Purchase(payer, payee, 0)
		terms.Reference = ""
		return terms
	}
	earlier, later := must(nothing(0, 0).SettingHome()), must(nothing(0, 1).AdmittingToHome())
	disk.Finalize(earlier,
		must(nothing(0, 0).WithKeyChange(chain.KeyChange{Action: chain.SetGuardian, Guardian: chain.Guardian{Account: network.Address(1), DelaySeconds: 60}})),
		must(nothing(1, 0).WithKeyChange(chain.KeyChange{Action: chain.StopAccount})))
	n := &node{replica: disk.Reader} // It does not run, so it is stale.
	n.seat.Store(new(seatReport))
	payments := network.Signed(earlier, later)
	if refusal := n.refuseRestricted(&payments[0]); refusal != nil {
		t.Errorf("the repeat of a change from before the stop gives %v", refusal)
	}
	if refusal := n.refuseRestricted(&payments[1]); refusal == nil || refusal.Code != api.CodeBehind {
		t.Errorf("a new change gives %v", refusal)
	}
}
