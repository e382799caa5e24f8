package rpc_test

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/rpc"
)

// long outlasts eventually, so that no test passes by timing out.
const long = 30_000

func (f *fixture) sendAndWait(p chain.Purchase, level chain.Level) <-chan outcome {
	return f.begin(api.MethodSend, api.SendParams{Payment: f.sign(p).Append(nil), Wait: level, TimeoutMS: long, Proof: true})
}

func TestEachWaitEndsAtItsLevelWithAProof(t *testing.T) {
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
}

func TestAWaitOutlastsARevocation(t *testing.T) {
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
	equal(t, dropped.Scope, api.ScopeSend)
}

func TestAWaitEndsWithExpiryOrItsTimeout(t *testing.T) {
	f := start(t, rpc.Limits{})
	id := f.ID(f.Purchase(0, 1, 1))
	wantState(t, f.ask(api.PaymentParams{ID: id, Wait: chain.Final, TimeoutMS: 1}), api.StatePending)
	wait := f.begin(api.MethodPayment, api.PaymentParams{ID: id, Wait: chain.Final, TimeoutMS: long})
	f.Slot = id.Expiry().LastSlot()
	f.node.Finalize()
	expired := receive(t, wait)
	wantState(t, expired, api.StateExpired)
	equal(t, expired.Scope, api.ScopePurchase)
}

func TestAStaleNodeOnlyVouchesForWhatIsLocked(t *testing.T) {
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
}

func TestWaitsAreLimitedAndGiveTheirSeatsBack(t *testing.T) {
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
}

func TestNotBeforeWaitsBrieflyForThePosition(t *testing.T) {
	f := start(t, rpc.Limits{})
	purchase := f.Purchase(0, 1, 1)
	wantError(t, f.ask(api.PaymentParams{ID: f.ID(purchase), NotBefore: 1}).err, api.CodeBehind, "")
	wait := f.begin(api.MethodPayment, api.PaymentParams{ID: f.ID(purchase), NotBefore: 1})
	f.node.Propose(purchase)
	wantState(t, receive(t, wait), api.StateProvisional)
	// The final balance does not reflect it yet.
	err := f.conn.Call(t.Context(), api.MethodBalance, api.BalanceParams{Account: purchase.Payee, NotBefore: 1}, nil)
	wantError(t, err, api.CodeBehind, "")
}
