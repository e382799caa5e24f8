package rpc_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

func TestABlockThatWaitedForItsSubBlocksIsJudgedByWhenItWasRead(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		var meanwhile func()
		f.SubBlocks = func(_ context.Context, p api.BlockParams) (api.Block, error) {
			defer meanwhile()
			return f.node.Block(api.BlockParams{Number: p.Number})
		}
		f.node = f.Serve(f.NewNode(replica.Options{}), rpc.Limits{})
		f.node.Finalize()
		conn := f.dial(f.node)
		ask := func(number uint64, during func()) (block api.Block, err error) {
			meanwhile = during
			err = conn.Call(t.Context(), api.MethodBlock, api.BlockParams{Number: number, SubBlocks: true}, &block)
			return block, err
		}
		revoke := func() {
			f.node.Fork(1)
			f.node.Propose(f.Purchase(0, 1, 1))
		}
		for _, step := range []struct {
			meanwhile func()
			stale     bool
		}{
			{func() { f.node.Propose() }, false},
			{func() { f.node.SetHealth(true, true) }, true},
			{func() { f.node.SetHealth(true, false) }, true},
			{revoke, true},
		} {
			block, err := ask(1, step.meanwhile)
			must(t, err)
			equal(t, block.AsOf.Stale, step.stale)
		}
		_, err := ask(2, revoke)
		wantError(t, err, api.CodeBehind, "")
	})
}

func TestAWaitAtAStaleNodeEndsWhenItsReceiptIsLocked(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		f.node.SetHealth(true, true)
		purchase, waits := f.Purchase(0, 1, 1), map[chain.Level]<-chan outcome{}
		for level := chain.Provisional; level <= chain.Final; level++ {
			waits[level] = f.begin(api.MethodPayment, api.PaymentParams{ID: f.ID(purchase), Wait: level, WhileStale: true, TimeoutMS: long})
		}
		f.node.Propose(purchase)
		time.Sleep(time.Second)
		f.node.LockAt(1)
		wantState(t, receive(t, waits[chain.Provisional]), api.StateLocked)
		wantState(t, receive(t, waits[chain.Locked]), api.StateLocked)
		f.node.Finalize()
		wantState(t, receive(t, waits[chain.Final]), api.StateFinal)
	})
}

func wantRetry(t *testing.T, err error, code api.Code, retry api.Retry) {
	t.Helper()
	wantError(t, err, code, api.ScopeSend)
	refusal, _ := errors.AsType[*api.Error](err)
	equal(t, refusal.Data.Retry, retry)
}

func TestAPaidPurchaseIsNotRefusedAsExpired(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		f.node = f.Serve(f.NewNode(replica.Options{Retain: 2}), rpc.Limits{})
		f.conn = f.dial(f.node)
		purchase := f.Purchase(0, 1, 1)
		f.Slot = purchase.Expiry.LastSlot() + 1
		// It may have executed in a block that a stale node has not seen.
		f.node.SetHealth(true, true)
		wantRetry(t, f.send(f.sign(purchase)).err, api.CodeBehind, api.RetryElsewhere)
		f.node.SetHealth(true, false)

		// The lane's clock is ahead of the chain's.
		f.node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			reply(api.Acceptance{}, api.Refusef(api.CodeExpired, "expired"))
		})
		f.Slot -= 115
		f.node.Propose(purchase)
		wantRetry(t, f.send(f.sign(purchase)).err, api.CodeUnsettled, api.RetryLater)
		for range 110 {
			f.node.Finalize()
		}
		wantRetry(t, f.send(f.sign(purchase)).err, api.CodePruned, api.RetryElsewhere)
		for range 400 {
			f.node.Finalize()
		}
		wantError(t, f.ask(api.PaymentParams{ID: f.ID(purchase)}).err, api.CodePruned, "")
		wantRetry(t, f.send(f.sign(purchase)).err, api.CodePruned, api.RetryElsewhere)
	})
}

func TestAPaidPurchaseGetsItsReceiptAfterItsLaneIsRemoved(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		paid := f.Purchase(0, 1, 1)
		f.node.Finalize(paid)
		f.node.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: 0})
		wantError(t, f.send(f.sign(f.Purchase(0, 1, 2))).err, api.CodeCutOff, api.ScopeSend)
		wantState(t, f.send(f.sign(paid)), api.StateFinal)
	})
}

func TestAnAmountOverflowsForGoodOnlyByTheLockedCaps(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		supply, issuer := f.Genesis.Network.Supply, f.Address(0)
		paid, unpaid := f.Purchase(0, 1, supply+1), f.Purchase(0, 1, supply+2)
		f.node.FinalizeActs(f.Act(0, &chain.SetCap{Issuer: issuer, Cap: 2 * supply}))
		f.node.Finalize(paid)
		lowered := f.node.ProposeTransfers(false, f.Wrap(f.Act(1, &chain.SetCap{Issuer: issuer})))
		wantRetry(t, f.send(f.sign(unpaid)).err, api.CodeUnsettled, api.RetryLater)
		f.node.LockAt(lowered.Header.Seq)
		wantRetry(t, f.send(f.sign(unpaid)).err, api.CodeOverflow, api.RetryNever)
		wantState(t, f.send(f.sign(paid)), api.StateFinal)
		f.node.SetHealth(true, true)
		wantRetry(t, f.send(f.sign(unpaid)).err, api.CodeBehind, api.RetryElsewhere)
	})
}

func TestAnActIsNotFoundAsOfTheFinalBlock(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		final := f.node.Finalize().Header.Position()
		f.node.Propose()
		err := f.conn.Call(t.Context(), api.MethodAct, api.ActParams{Subject: "validators"}, nil)
		wantError(t, err, api.CodeNotFound, "")
		refusal, _ := errors.AsType[*api.Error](err)
		equal(t, refusal.Data.AsOf.Position, final)
	})
}
