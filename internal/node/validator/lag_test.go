package validator

import (
	"context"
	"errors"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
)

func TestALaneThatLagsHoldsWhatItsOldStateWouldDeny(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		memory := memnet.New()
		others := startNetwork(t, 5, memory, memory.Addresses(3), t.TempDir()) // In later versions the ledger denies this, and not the lane.
		others.stop(0)
		n := others.open(0)
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() { ended <- errors.Join(n.serve(ctx), n.daemon.Close()) }()
		defer func() { stop(); must(0, <-ended) }()
		others.pay(1, 0)
		c, guardian := others.operator(1), others.AccountKeys[1]
		defer c.Close()
		must(c.SetGuardian(t.Context(), others.AccountKeys[0], others.Address(1), time.Hour, chain.Final))
		must(c.StopAccount(t.Context(), guardian, others.Address(0), chain.Final))
		time.Sleep(chain.SlotDuration) // This validator need not have been among those that locked the stop.
		join := func() *api.Error {
			terms, answer := others.purchase(), make(chan *api.Error, 1)
			terms.Payee, terms.Amount, terms.Reference = terms.Payer, 0, ""
			n.Submit(others.sign(must(terms.SettingHome()), 0), func(_ api.Acceptance, refusal *api.Error) { answer <- refusal })
			return <-answer
		}
		if refusal := join(); refusal == nil || refusal.Code != api.Deny(chain.AccountStopped).Code {
			t.Fatalf("during the stop the answer is %v", refusal)
		}

		// Another's turn has just begun, so the chain goes on without this validator.
		for head := n.replica.Tips().Shown; head.Proposer() == 0 || head.Part != 1; head = n.replica.Tips().Shown {
			time.Sleep(5 * time.Millisecond)
		}
		unstuck := make(chan struct{})
		n.events <- func() { <-unstuck }
		must(c.ResumeAccount(t.Context(), guardian, others.Address(0), chain.Locked))
		time.AfterFunc(50*time.Millisecond, func() { close(unstuck) })
		if refusal := join(); refusal != nil {
			t.Errorf("after the stop the answer is %v", refusal)
		}
	})
}
