package rpc_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// countSubmissions makes the node count the payments that reach it.
func (f *fixture) countSubmissions() *atomic.Int64 {
	count := new(atomic.Int64)
	f.node.Intercept(func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
		count.Add(1)
		f.Accept(p, reply)
	})
	return count
}

func TestBadPaymentsAreRefusedBeforeTheLane(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		submitted := f.countSubmissions()
		good := f.sign(f.Purchase(0, 1, 1)).Append(nil)
		otherChain := f.Purchase(0, 1, 1).Sign(chain.Hash{1}, 0, 1, f.AccountKeys[0])
		toNobody := f.Purchase(0, 1, 1)
		toNobody.Payee = chain.Address{}
		otherLane := f.Purchase(0, 1, 1).Sign(f.Genesis.Network.ID, rpctest.Lanes, 1, f.AccountKeys[0])
		for _, c := range []struct {
			payment any
			code    api.Code
		}{
			{"0xzz", api.CodeMalformed},
			{7, api.CodeMalformed},
			{chain.Bytes(good[:len(good)-1]), api.CodeMalformed},
			{make(chain.Bytes, chain.MaxPaymentSize+1), api.CodeOversized},
			{chain.Bytes(otherChain.Append(nil)), api.CodeWrongChain},
			{chain.Bytes(otherLane.Append(nil)), api.CodeNoSuchLane},
			{chain.Bytes(f.sign(f.Purchase(0, 1, 0)).Append(nil)), api.CodeZeroAmount},
			{chain.Bytes(f.sign(toNobody).Append(nil)), api.CodeZeroPayee},
			{chain.Bytes(f.sign(f.Purchase(0, 1, f.Genesis.Network.Supply+1)).Append(nil)), api.CodeOverflow},
		} {
			wantError(t, f.conn.Call(t.Context(), api.MethodSend, map[string]any{"payment": c.payment}, nil), c.code, api.ScopeSend)
		}
		misspelt := map[string]any{"payment": chain.Bytes(good), "wiat": "final"}
		wantError(t, f.conn.Call(t.Context(), api.MethodSend, misspelt, nil), api.CodeInvalidParams, api.ScopeSend)
		equal(t, submitted.Load(), 0)

		accepted := f.send(f.sign(f.Purchase(0, 1, f.Genesis.Network.Supply)))
		wantState(t, accepted, api.StateAccepted)
		equal(t, accepted.Acceptance.LastSlot, f.Slot+1)
	})
}

func TestASettledPurchaseSentAgainGetsItsReceiptEvenAfterExpiry(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		submitted := f.countSubmissions()
		paid, unsent := f.Purchase(0, 1, 1), f.Purchase(0, 1, 1)
		f.node.LockAt(f.node.Propose(paid).Header.Seq)
		wantState(t, f.send(f.sign(paid)), api.StateLocked)
		for range 4 {
			f.Slot += 200
			f.node.Finalize()
		}
		again := f.send(f.sign(paid))
		wantState(t, again, api.StateFinal)
		equal(t, again.Receipt.Purchase, paid)
		wantError(t, f.send(forge(f.sign(paid))).err, api.CodeBadSignature, api.ScopeSend)
		wantError(t, f.send(f.sign(unsent)).err, api.CodeExpired, api.ScopePurchase)
		equal(t, submitted.Load(), 0)
	})
}

func TestALanesClockAloneDoesNotEndAPurchase(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		purchase := f.Purchase(0, 1, 1)
		f.Slot += 200
		f.node.CloseBlock()
		wantError(t, f.send(f.sign(purchase)).err, api.CodeExpired, api.ScopeSend)
	})
}

func TestAConnectionThatSendsBadSignaturesIsCheckedSingly(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		submitted := f.countSubmissions()
		for range 3 {
			wantError(t, f.send(forge(f.sign(f.Purchase(0, 1, 1)))).err, api.CodeBadSignature, api.ScopeSend)
		}
		wantState(t, f.send(f.sign(f.Purchase(0, 1, 1))), api.StateAccepted)
		equal(t, submitted.Load(), 2) // the first bad one, and the good one

		f.conn = f.dial(f.node)
		wantError(t, f.send(forge(f.sign(f.Purchase(0, 1, 1)))).err, api.CodeBadSignature, api.ScopeSend)
		equal(t, submitted.Load(), 2)

		// Good payments work the probation off.
		good := f.sign(f.Purchase(0, 1, 1))
		for range 512 {
			wantState(t, f.send(good), api.StateAccepted)
		}
		wantError(t, f.send(forge(good)).err, api.CodeBadSignature, api.ScopeSend)
		equal(t, submitted.Load(), 2+512+1)
	})
}

func TestBadSignaturesCostOnlyTheSourcesOrdinaryRate(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{BadSignatureRate: 2, SourceRate: 100})
		bad := forge(f.sign(f.Purchase(0, 1, 1)))
		for range 20 {
			wantError(t, f.send(bad).err, api.CodeBadSignature, api.ScopeSend)
		}
		wantState(t, f.send(f.sign(f.Purchase(0, 1, 1))), api.StateAccepted)
		checked, began := 0, time.Now()
		for range 1000 {
			if refusal, _ := errors.AsType[*api.Error](f.send(bad).err); refusal.Code == api.CodeBadSignature {
				checked++
			}
		}
		if allowed := 100 * (2 + time.Since(began).Seconds()); float64(checked) > allowed {
			t.Fatalf("%d were checked in %v", checked, time.Since(began))
		}
	})
}

func TestAFloodPutsItsSourcesOlderConnectionsOnProbation(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{BadSignatureRate: 2})
		submitted, sleeper, bad := f.countSubmissions(), f.dial(f.node), forge(f.sign(f.Purchase(0, 1, 1)))
		for range 3 {
			wantError(t, f.send(bad).err, api.CodeBadSignature, api.ScopeSend)
		}
		f.conn = sleeper
		wantError(t, f.send(bad).err, api.CodeBadSignature, api.ScopeSend)
		equal(t, submitted.Load(), 1)
	})
}

func TestAnAnswerIsAboutTheIDThatWasAsked(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		f.node.Finalize()
		const day = 24 * time.Hour
		for expiresIn, want := range map[time.Duration]api.State{
			-10 * 365 * day: api.StateExpired, -2 * day: api.StateExpired, -time.Hour: api.StateExpired,
			time.Hour: api.StatePending, 2 * day: api.StatePending,
		} {
			id := f.ID(chain.Purchase{Amount: 1, Expiry: chain.ExpiryAt(f.Slot.Start().Add(expiresIn))})
			answer := f.ask(api.PaymentParams{ID: id})
			equal(t, answer.ID, id)
			wantState(t, answer, want)
		}
	})
}

// A transfer never expires, so no reading of its hash's first bytes may give a verdict. That includes
// times since the chain's first block, which the ids of real purchases have too.
func TestAnUnknownTransactionsHashIsNotTakenForAnExpiredPurchase(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		f.node.Finalize()
		f.Slot += chain.Slot(time.Hour / chain.SlotDuration)
		f.node.Finalize()
		for _, age := range []time.Duration{-48 * time.Hour, -5 * time.Second, 30 * time.Minute, 48 * time.Hour, 10 * 365 * 24 * time.Hour} {
			hash := chain.ID{31: 1}
			binary.BigEndian.PutUint32(hash[:], uint32(chain.ExpiryAt(f.Slot.Start().Add(-age))))
			wantError(t, f.ask(api.PaymentParams{ID: hash}).err, api.CodeInvalidParams, "")
			wantState(t, f.ask(api.PaymentParams{Transaction: chain.Hash(hash)}), api.StatePending)
		}
	})
}

func TestARepeatIsNotRefusedWhileAnEarlierSendOfItsBytesMayExecute(t *testing.T) {
	for _, first := range []string{"accepted", "unanswered", "unknown", "executed by another way", "refused"} {
		memnet.Run(t, first, func(t *testing.T) {
			f := start(t, rpc.Limits{})
			f.node.Finalize()
			purchase, cutOff := f.Purchase(0, 1, 1), api.Refusef(api.CodeCutOff, "no upstream")
			payment, submitted := f.sign(purchase), make(chan func(api.Acceptance, *api.Error), 1)
			f.node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) { submitted <- reply })
			if first == "executed by another way" {
				f.node.Propose(purchase)
			} else {
				f.conn.Send(payment.ID, payment.Append(nil), func(*api.Payment, error) {})
				switch reply := <-submitted; first {
				case "accepted":
					reply(api.Acceptance{LastSlot: f.Slot + 1}, nil)
				case "unknown":
					reply(api.Acceptance{}, api.Errorf(api.CodeOutcomeUnknown, "no answer"))
				case "refused":
					reply(api.Acceptance{}, cutOff)
				default:
					defer reply(api.Acceptance{}, cutOff)
				}
			}
			f.node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) { reply(api.Acceptance{}, cutOff) })
			if first == "refused" {
				wantError(t, f.send(payment).err, api.CodeCutOff, api.ScopeSend)
				return
			}
			wantError(t, f.send(payment).err, api.CodeCutOff, "")
			wantError(t, f.send(new(purchase.Sign(f.Genesis.Network.ID, 1, 1, f.AccountKeys[0]))).err, api.CodeCutOff, api.ScopeSend)
			f.Slot += 10
			switch first {
			case "accepted":
				f.node.Finalize()
				wantError(t, f.send(payment).err, api.CodeCutOff, api.ScopeSend)
			case "unknown":
				f.node.Finalize()
				wantError(t, f.send(payment).err, api.CodeCutOff, "")
				f.Slot = payment.Expiry.LastSlot() + 1
				f.node.Finalize()
				wantError(t, f.send(payment).err, api.CodeExpired, api.ScopePurchase)
			}
		})
	}
}

func TestASendIsNotDatedFromAStaleHead(t *testing.T) {
	for name, answer := range map[string]*api.Error{"accepted": nil, "unknown": api.Errorf(api.CodeOutcomeUnknown, "no answer")} {
		memnet.Run(t, name, func(t *testing.T) {
			f := start(t, rpc.Limits{})
			f.node.Finalize()
			time.Sleep(10 * time.Minute)
			f.Slot, f.conn = chain.SlotAt(time.Now()), f.dial(f.node)
			payment := f.sign(f.Purchase(0, 1, 1))
			f.node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
				reply(api.Acceptance{LastSlot: f.Slot + 4}, answer)
			})
			f.send(payment)
			f.node.Finalize()
			f.node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
				reply(api.Acceptance{}, api.Refusef(api.CodeCutOff, "no upstream"))
			})
			wantError(t, f.send(payment).err, api.CodeCutOff, "")
		})
	}
}

func TestARefusalPromisesNothingOfACopyThatWentThroughAnotherNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		payment := f.sign(f.Purchase(0, 1, 1))
		wantState(t, f.send(payment), api.StateAccepted)
		f.node = f.Serve(f.NewNode(replica.Options{}), rpc.Limits{})
		f.node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			reply(api.Acceptance{}, api.Refusef(api.CodeCutOff, "no upstream"))
		})
		_, body := f.http("POST", "/", fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"kestrel_send","params":{"payment":"%#x"}}`, payment.Append(nil)))
		if strings.Contains(body, `"scope"`) || !strings.Contains(body, `"refused":true`) {
			t.Errorf("the repeat got %s", body)
		}
	})
}

func TestAnOverloadedLaneRefusesNoPaidPurchaseAndLeavesAnOpenSendInDoubt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		var overloaded atomic.Bool
		f := start(t, rpc.Limits{})
		f.Shed = func(*chain.Payment) *api.Error {
			if overloaded.Load() {
				return api.Refusef(api.CodeOverloaded, "no room")
			}
			return nil
		}
		f.node = f.Serve(f.NewNode(replica.Options{}), rpc.Limits{})
		f.conn = f.dial(f.node)
		f.node.Intercept(rpctest.Lose)
		paid, open := f.Purchase(0, 1, 1), f.sign(f.Purchase(0, 1, 2))
		f.node.Finalize(paid)
		must(t, f.send(open).err)
		overloaded.Store(true)
		must(t, f.send(f.sign(paid)).err)
		wantError(t, f.send(f.sign(f.Purchase(0, 1, 3))).err, api.CodeOverloaded, api.ScopeSend)
		wantError(t, f.send(open).err, api.CodeOverloaded, "")
	})
}

func TestOnlyTheProofOfAFreshReceiptIsCheap(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{SourceRate: 500})
		paid := f.Purchase(0, 1, 1)
		served := func() (count int) {
			time.Sleep(3 * time.Second)
			for f.conn.Call(t.Context(), api.MethodPayment, api.PaymentParams{ID: f.sign(paid).ID, Wait: chain.Final, Proof: true}, nil) == nil {
				count++
			}
			return count
		}
		f.node.Finalize(paid)
		fresh := served()
		for range chain.DefaultLifetime / chain.PartialInterval {
			f.node.Finalize()
		}
		if old := served(); fresh < 100 || old > 20 {
			t.Errorf("a second's rate buys %d fresh proofs, and %d old ones", fresh, old)
		}
	})
}

func TestANodeInAnEarlierEpochRefusesNoValidForwardedPaymentForGood(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, chain.FirstProtocol)
		split, err := f.Purchase(0, 1, 5).WithSale(chain.Sale{Parts: []chain.Part{{Payee: f.Address(2), Amount: 1}}})
		if err != nil {
			t.Fatal(err)
		}
		toNobody := f.Purchase(0, 1, 1)
		toNobody.Payee = chain.Address{}
		newLane := f.Purchase(0, 1, 1).Sign(f.Genesis.Network.ID, rpctest.Lanes, 1, f.AccountKeys[0])
		for payment, want := range map[*chain.Payment]api.Code{f.sign(split): api.CodeCutOff, &newLane: api.CodeCutOff, f.sign(toNobody): api.CodeZeroPayee} {
			if got := rpc.CheckForwarded(f.Genesis.Network, payment); got == nil || got.Code != want {
				t.Errorf("got %v, not %v", got, want)
			}
		}
	})
}

func TestAnActThatNeverEntersABlockIsNotPassedOn(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		for _, change := range []chain.Change{new(chain.End), new(chain.Succeed), new(chain.WaiveHandover)} {
			act := &chain.Act{Chain: f.Genesis.Network.ID, Change: change}
			got := rpc.CheckForwarded(f.Genesis.Network, act.Payment(0, chain.ExpiryAt(time.Now().Add(time.Second))))
			if got == nil || got.Code != api.CodeActNotAllowed {
				t.Errorf("an act of the kind %s gets %v", act.Kind(), got)
			}
		}
	})
}

func TestARepeatIsNotDeniedByANodeThatLacksItsReceipt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		source := f.NewNode(replica.Options{})
		var paid []chain.Purchase
		for range 200 {
			change, err := f.Purchase(0, 0, 0).WithKeyChange(chain.KeyChange{Action: chain.AuthorizeKey, Version: source.KeysVersion(f.Address(0)), Key: f.Address(1), Grant: chain.Grant{Rights: chain.MayPay}})
			must(t, err)
			equal(t, source.Finalize(change).Receipts[0].Outcome, chain.Paid)
			paid = append(paid, change)
		}
		must(t, f.node.RestoreFrom(source))
		wantError(t, f.send(f.sign(paid[f.node.Tips().Shown.Seq-2])).err, api.CodePruned, api.ScopeSend)
	})
}

func TestARepeatGetsItsReceiptAtAStaleNodeButNotFromADiskThatMayBeOld(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		paid := f.Purchase(0, 1, 1)
		f.node.Finalize(paid)
		f.Slot += 200
		f.node.Finalize()
		f.node.SetHealth(false, true)
		wantError(t, f.send(f.sign(paid)).err, api.CodeBehind, api.ScopeSend)
		f.node.SetHealth(true, true)
		wantState(t, f.send(f.sign(paid)), api.StateFinal)
	})
}

func TestAStaleNodeDoubtsWhoMaySignAnAct(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startIn(t, chain.LatestProtocol)
		f.node.Intercept(func(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			reply(api.Acceptance{}, api.Refusef(api.CodeActUnauthorized, "no such compliance key"))
		})
		freeze := f.Wrap(f.Act(0, &chain.Freeze{Case: chain.Case{Account: f.Address(1), Reference: "1"}}))
		wantError(t, f.send(freeze).err, api.CodeActUnauthorized, api.ScopeSend)
		f.node.SetHealth(true, true)
		wantError(t, f.send(freeze).err, api.CodeBehind, api.ScopeSend)
	})
}
