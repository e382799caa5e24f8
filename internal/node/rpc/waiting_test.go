package rpc_test

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// long outlasts eventually, so that no test passes by timing out.
const long = 30_000

func (f *fixture) sendAndWait(p chain.Purchase, level chain.Level) <-chan outcome {
	return f.begin(api.MethodSend, api.SendParams{Payment: f.sign(p).Append(nil), Wait: level, TimeoutMS: long, Proof: true})
}

func TestEachWaitEndsAtItsLevelWithAProof(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		purchase := f.Purchase(0, 1, 1)
		waits := map[chain.Level]<-chan outcome{}
		for level := chain.Provisional; level <= chain.Final; level++ {
			waits[level] = f.sendAndWait(purchase, level)
		}
		for i, advance := range []func(){func() { f.node.Propose(purchase) }, func() { f.node.LockAt(1) }, func() { f.node.Finalize() }} {
			advance()
			level := chain.Level(i + 1)
			answer := receive(t, waits[level])
			wantState(t, answer, api.State(level.String()))
			proven, err := answer.Proof.Verify(f.Genesis.Network, &answer.Receipt.Receipt)
			must(t, err)
			equal(t, proven, level)
			equal(t, answer.Acceptance != nil, true)
		}
	})
}

func TestAWaitOutlastsARevocation(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		kept, lost := f.Purchase(0, 1, 1), f.Purchase(0, 1, 2)
		keptWait, lostWait := f.sendAndWait(kept, chain.Final), f.sendAndWait(lost, chain.Final)
		f.node.Propose()
		f.node.Propose()
		f.node.Propose(kept, lost)
		wantState(t, f.ask(api.PaymentParams{ID: f.ID(lost), Wait: chain.Locked, TimeoutMS: 1}), api.StateProvisional)
		f.node.Fork(0)
		f.Slot++
		f.node.Finalize(kept)
		wantState(t, receive(t, keptWait), api.StateFinal)
		dropped := receive(t, lostWait)
		wantState(t, dropped, api.StateDropped)
		equal(t, dropped.Scope, "")
	})
}

func TestAWaitEndsWithExpiryOrItsTimeout(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		id := f.ID(f.Purchase(0, 1, 1))
		wantState(t, f.ask(api.PaymentParams{ID: id, Wait: chain.Final, TimeoutMS: 1}), api.StatePending)
		wait := f.begin(api.MethodPayment, api.PaymentParams{ID: id, Wait: chain.Final, TimeoutMS: long})
		f.Slot = id.Expiry().LastSlot()
		f.node.Finalize()
		expired := receive(t, wait)
		wantState(t, expired, api.StateExpired)
		equal(t, expired.Scope, api.ScopePurchase)
	})
}

func TestAStaleNodeOnlyVouchesForWhatIsLocked(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		final, provisional, unseen := f.Purchase(0, 1, 1), f.Purchase(0, 1, 1), f.Purchase(0, 1, 1)
		finalSlot := f.node.Finalize(final).Header.Slot
		f.node.Propose(provisional)
		wait := f.sendAndWait(unseen, chain.Final)
		f.node.SetHealth(true, true)

		wantState(t, receive(t, wait), api.StateUnknown)
		for params, want := range map[api.PaymentParams]api.State{
			{ID: f.ID(final)}:                       api.StateFinal,
			{ID: f.ID(provisional)}:                 api.StateUnknown,
			{ID: f.ID(unseen)}:                      api.StateUnknown,
			{ID: f.ID(unseen), LastSlot: finalSlot}: api.StateDropped,
		} {
			answer := f.ask(params)
			wantState(t, answer, want)
			equal(t, answer.AsOf.Stale, true)
			equal(t, answer.Receipt != nil, want == api.StateFinal)
		}
	})
}

func TestWaitsAreLimitedAndGiveTheirSeatsBack(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{Waits: 1})
		first, second := f.Purchase(0, 1, 1), f.Purchase(0, 1, 1)
		refused := f.begin(api.MethodSend, api.SendParams{Payment: forge(f.sign(first)).Append(nil), Wait: chain.Final})
		wantError(t, receive(t, refused).err, api.CodeBadSignature, api.ScopeSend)
		wait := f.sendAndWait(first, chain.Provisional)
		wantError(t, receive(t, f.sendAndWait(second, chain.Provisional)).err, api.CodeRateLimited, api.ScopeSend)
		f.node.Propose(first)
		wantState(t, receive(t, wait), api.StateProvisional)
		wait = f.sendAndWait(second, chain.Provisional)
		f.node.Propose(second)
		wantState(t, receive(t, wait), api.StateProvisional)
	})
}

func TestNotBeforeWaitsBrieflyForThePosition(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		purchase := f.Purchase(0, 1, 1)
		wantError(t, f.ask(api.PaymentParams{ID: f.ID(purchase), NotBefore: 1}).err, api.CodeBehind, "")
		wait := f.begin(api.MethodPayment, api.PaymentParams{ID: f.ID(purchase), NotBefore: 1})
		f.node.Propose(purchase)
		wantState(t, receive(t, wait), api.StateProvisional)
		// The final balance does not reflect it yet.
		err := f.conn.Call(t.Context(), api.MethodBalance, api.BalanceParams{Account: purchase.Payee, NotBefore: 1}, nil)
		wantError(t, err, api.CodeBehind, "")
	})
}

// showProvisional puts a purchase into the second partial block, and returns a long wait that asks about its revocation.
func (f *fixture) showProvisional(p chain.Purchase) api.PaymentParams {
	f.node.Propose()
	f.node.Propose(p)
	shown := f.ask(api.PaymentParams{ID: f.ID(p)})
	wantState(f.t, shown, api.StateProvisional)
	return api.PaymentParams{ID: f.ID(p), Cursor: shown.Cursor, Wait: chain.Locked, TimeoutMS: long}
}

func TestAWaitWithACursorEndsAtARevocation(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		purchase := f.Purchase(0, 1, 1)
		question := f.showProvisional(purchase)
		wait := f.begin(api.MethodPayment, question)
		f.node.Fork(1)
		answer := receive(t, wait)
		wantState(t, answer, api.StatePending)
		equal(t, answer.Revoked, true)

		// A client that asks late hears of it too, although the purchase has executed again.
		f.node.Propose(purchase)
		answer = f.ask(question)
		wantState(t, answer, api.StateProvisional)
		equal(t, answer.Revoked, true)

		question.Cursor = answer.Cursor
		wait = f.begin(api.MethodPayment, question)
		f.node.LockAt(2)
		answer = receive(t, wait)
		wantState(t, answer, api.StateLocked)
		equal(t, answer.Revoked, false)
	})
}

func TestANodeThatNeverHeldAReceiptReportsItsRevocationOnceItKnows(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		question := f.showProvisional(f.Purchase(0, 1, 1))
		other := f.Serve(f.NewNode(replica.Options{}), rpc.Limits{})
		other.FollowUpTo(f.node.Node, 1)
		f.conn = f.dial(other)
		wait := f.begin(api.MethodPayment, question)

		// So far the other node is merely behind.
		equal(t, f.ask(api.PaymentParams{ID: question.ID, Cursor: question.Cursor}).Revoked, false)
		other.Fork(1)
		other.Propose()
		equal(t, receive(t, wait).Revoked, true)
	})
}

func TestAWaitThatOutlastsStalenessHearsOfTheRevocation(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		question := f.showProvisional(f.Purchase(0, 1, 1))
		ordinary := f.begin(api.MethodPayment, question)
		question.WhileStale = true
		patient := f.begin(api.MethodPayment, question)
		f.node.SetHealth(true, true)
		equal(t, receive(t, ordinary).Revoked, false)

		question.TimeoutMS = 1
		wantState(t, f.ask(question), api.StateUnknown)
		f.node.Fork(0)
		answer := receive(t, patient)
		wantState(t, answer, api.StateUnknown)
		equal(t, answer.Revoked, true)
	})
}

// The first partial blocks after a halt are late, so the node is still stale when they come.
func TestAWaitThatOutlastsStalenessGetsTheReceiptOnceTheNodeIsCurrent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		purchase := f.Purchase(0, 1, 1)
		f.node.SetHealth(true, true)
		f.node.Propose(purchase)
		question := api.PaymentParams{ID: f.ID(purchase), Wait: chain.Provisional, WhileStale: true, TimeoutMS: 30_000}
		patient := f.begin(api.MethodPayment, question)
		question.TimeoutMS = 1
		wantState(t, f.ask(question), api.StateUnknown)
		f.node.SetHealth(true, false)
		wantState(t, receive(t, patient), api.StateProvisional)
	})
}

func TestAQuestionWithAMalformedCursorIsRefused(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		wantError(t, f.ask(api.PaymentParams{ID: f.ID(f.Purchase(0, 1, 1)), Cursor: "nonsense"}).err, api.CodeInvalidParams, "")
	})
}

func TestAProofThatWasAskedOfAStaleNodeStaysStale(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		f.node.Finalize(f.Purchase(0, 1, 1))
		f.node.SetHealth(true, true)
		asked := f.begin(api.MethodBalance, api.BalanceParams{Account: f.Address(1), Proof: true})
		f.node.SetHealth(true, false)
		for range 3 { // the root that proves the balance is signed in a later block
			f.node.Finalize(f.Purchase(0, 1, 1))
		}
		answer := receive(t, asked)
		must(t, answer.err)
		equal(t, answer.AsOf.Seq, 1)
		equal(t, answer.AsOf.Stale, true)
	})
}

func TestAWaitIsNotEndedByTheLockOfARestartThatHasNotBegun(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, chain.FirstProtocol)
		f.node.Finalize()
		purchase := f.Purchase(0, 1, 1)
		f.node.CloseBlock(purchase)
		wait := f.begin(api.MethodPayment, api.PaymentParams{ID: f.ID(purchase), Wait: chain.Final, TimeoutMS: long, WhileStale: true})
		synctest.Wait()
		must(t, f.node.RestartAfterHead(8))
		wantError(t, receive(t, wait).err, api.CodeBehind, "")
	})
}

func TestAVoidCaptureIsDroppedWithItsLastSlot(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		capture, err := f.Purchase(0, 0, 1).WithCapture(chain.Capture{Hold: f.ID(f.Purchase(1, 0, 1)), From: f.Address(1)})
		must(t, err)
		verdict := f.sendAndWait(capture, chain.Final)
		equal(t, f.node.Finalize(capture).Receipts[0].Outcome, chain.Void)
		f.node.Finalize()
		began := time.Now()
		wantState(t, receive(t, verdict), api.StateDropped)
		equal(t, time.Since(began) < chain.PartialInterval, true)
	})
}
