package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

// refuseActs has every lane refuse whatever it is sent.
func (f *fixture) refuseActs(code api.Code) {
	for _, node := range f.Nodes {
		node.Intercept(func(_ *chain.Payment, r reply) { r(api.Acceptance{}, api.Refusef(code, "refused")) })
	}
}

// startIssuing makes account 0 an issuer, and returns how to draft and sign one and the same issue.
func (f *fixture) startIssuing() (sign func() *chain.Act) {
	f.Nodes[0].FinalizeActs(f.Act(0, &chain.SetCap{Issuer: f.Address(0), Cap: 10}))
	issue := &chain.Issue{Issuer: f.Address(0), To: f.Address(1), Amount: 4}
	return func() *chain.Act {
		act, err := f.Draft(f.ctx, issue, time.Hour)
		must(f.t, err)
		act.Approve(f.AccountKeys[0])
		return act
	}
}

func TestEachOfTwoEqualIssuesLearnsItsOwnFate(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		sign, node := f.startIssuing(), f.Nodes[0]
		winner, loser := sign(), sign()
		if winner.Digest() == loser.Digest() {
			t.Fatal("two issues are one act")
		}
		node.FinalizeActs(winner, loser)
		node.FinalizeActs(sign())
		overCap := sign()
		node.FinalizeActs(overCap)
		node.FinalizeActs(sign())
		f.refuseActs(api.CodeActVersionUsed)

		_, err := f.Submit(f.ctx, winner)
		equal(t, errors.Is(err, chain.ErrActRepeated) && !client.SafeToDraftAfresh(err), true)
		_, err = f.Submit(f.ctx, loser)
		equal(t, errors.Is(err, chain.ErrActSuperseded) && !client.SafeToDraftAfresh(err), true)
		_, err = f.Submit(f.ctx, overCap)
		decline, declined := errors.AsType[*client.DeclinedError](err)
		equal(t, declined && decline.Receipt.Reason == chain.OverCap && client.SafeToDraftAfresh(err), true)
	})
}

func TestANewDraftIsNotSafeIfTheActsReplacementTookEffect(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.startIssuing()
		f.refuseActs(api.CodeActVersionUsed)
		issue := func(amount chain.Amount, reference string) chain.Change {
			return &chain.Issue{Issuer: f.Address(0), To: f.Address(1), Amount: amount, Reference: reference}
		}
		for version, test := range []struct {
			winner, loser chain.Change
			safe          bool
		}{
			{issue(1, "wire 1"), issue(1, "wire 1"), false},
			{issue(1, "wire 2"), issue(50, "wire 2"), false},
			{issue(1, "wire 3"), issue(1, "wire 4"), true},
			{issue(1, ""), issue(2, ""), true},
			{issue(50, "declined"), issue(50, "declined"), true},
		} {
			f.Nodes[0].FinalizeActs(f.Act(uint64(version), chain.Salted(test.winner, chain.Salt{1}), f.AccountKeys[0]))
			_, err := f.Submit(f.ctx, f.Act(uint64(version), test.loser, f.AccountKeys[0]))
			if !errors.Is(err, chain.ErrActSuperseded) || client.SafeToDraftAfresh(err) != test.safe {
				t.Errorf("%+v after %+v: %v, and safe is %v", test.loser, test.winner, err, !test.safe)
			}
		}
	})
}

// A lane goes by its own clock, and an earlier send may be about to execute in another.
func TestAnActIsLateOnlyOnceAFinalBlockIsPastItsDeadline(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, chain.LatestProtocol, 1)
		sign := f.startIssuing()
		executed := sign()
		f.refuseActs(api.CodeActTooLate)
		brief, cancel := context.WithTimeout(f.ctx, 200*time.Millisecond)
		defer cancel()
		_, err := f.Submit(brief, executed)
		equal(t, errors.Is(err, context.DeadlineExceeded) && !client.SafeToDraftAfresh(err), true)

		f.Nodes[0].FinalizeActs(executed)
		unsent := sign()
		f.Slot = unsent.Deadline.LastSlot()
		f.Nodes[0].Finalize()
		keepFinalizing(t, f.Nodes[0])
		_, err = f.Submit(f.ctx, executed)
		equal(t, errors.Is(err, chain.ErrActRepeated), true)
		_, err = f.Submit(f.ctx, unsent)
		equal(t, errors.Is(err, chain.ErrActLate) && client.SafeToDraftAfresh(err), true)
	})
}

// Two calls in one second wrap an act alike, so the receipt has the id of both.
func TestOnlyTheCallWhoseLaneExecutedAnActClaimsIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		sign, node := f.startIssuing(), f.Nodes[0]
		for _, ownLane := range []bool{true, false} {
			act, lastSlot, sent, done := sign(), f.Slot+2, make(chan chain.Payment, 1), make(chan error)
			node.Intercept(func(p *chain.Payment, r reply) { r(api.Acceptance{Lane: p.Lane, LastSlot: lastSlot}, nil); sent <- *p })
			go func() { _, err := f.Submit(f.ctx, act); done <- err }()
			executed := <-sent
			if !ownLane {
				executed.Lane ^= 1
			}
			node.LockAt(node.ProposeTransfers(true, &executed).Header.Seq)
			if err := <-done; (err == nil) != ownLane || errors.Is(err, chain.ErrActRepeated) == ownLane {
				t.Errorf("in its own lane, %v: %v", ownLane, err)
			}
		}
	})
}

func TestOneOfTwoNodesCannotCallAnActLate(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 2)
		act := f.Act(0, &chain.SetCap{Issuer: f.Address(0), Cap: 10})
		f.refuseActs(api.CodeActTooLate)
		f.Nodes[1].Stop()
		f.Slot = act.Deadline.LastSlot()
		f.Nodes[0].Finalize()
		brief, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		if _, err := f.Submit(brief, act); !errors.Is(err, context.DeadlineExceeded) || client.SafeToDraftAfresh(err) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAnActIsNotLateOnceANodeHasCalledItsVersionUsed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		act, code := f.startIssuing()(), api.CodeActVersionUsed
		f.Nodes[0].Intercept(func(_ *chain.Payment, r reply) {
			refusal := api.Refusef(code, "refused")
			code = api.CodeActTooLate
			r(api.Acceptance{}, refusal)
		})
		f.Slot = act.Deadline.LastSlot()
		f.Nodes[0].Finalize()
		brief, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		if _, err := f.Submit(brief, act); err == nil || client.SafeToDraftAfresh(err) {
			t.Errorf("got %v", err)
		}
	})
}

func TestASeizureIsLateOnlyByAProofFromAfterItsDeadline(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		officers, about := f.AccountKeys[:2], chain.Case{Account: f.Address(2), Reference: "1/27"}
		sign := func(change chain.Change, keys ...chain.PrivateKey) *chain.Act {
			act, err := f.Draft(f.ctx, change, 5*time.Second)
			must(t, err)
			for _, key := range keys {
				act.Approve(key)
			}
			return act
		}
		f.BetweenSteps(func() {
			f.Proposer.FinalizeActs(f.Cluster.Act(0, &chain.SetCompliance{Keys: []chain.PublicKey{officers[0].Public(), officers[1].Public()}}))
		})
		time.Sleep(time.Second)
		must(t, errorOf(f.Submit(f.ctx, sign(&chain.Freeze{Case: about}, officers[0]))))
		before, err := f.ProvenRecord(f.ctx, chain.FreezesTable.Key(about.Account[:]))
		must(t, err)
		made := sign(&chain.Seize{Case: about, To: cafe, Amount: 1}, officers...)
		must(t, errorOf(f.Submit(f.ctx, made)))
		unsent := sign(&chain.Seize{Case: about, To: cafe, Amount: 2}, officers...)
		time.Sleep(7 * time.Second)
		f.refuseActs(api.CodeActTooLate)
		if err := errorOf(f.Submit(f.ctx, unsent)); !errors.Is(err, chain.ErrActLate) {
			t.Fatalf("got %v", err)
		}

		hide := func(result any) any {
			answer := result.(map[string]any)
			if answer["proof"] != nil {
				return before
			}
			answer["records"] = before.Records
			return answer
		}
		f.connectTo(f.altering(api.MethodRecords, hide), f.altering(api.MethodRecords, hide))
		if err := errorOf(f.Submit(f.ctx, made)); !errors.Is(err, client.ErrUnproven) || client.SafeToDraftAfresh(err) {
			t.Errorf("got %v", err)
		}
	})
}
