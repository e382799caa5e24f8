package rpc_test

import (
	"errors"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

func trails(f *fixture, lasts time.Duration) { f.node.Trail(lasts) }

func isStale(f *fixture, lasts time.Duration) {
	f.node.Trail(lasts)
	f.node.SetHealth(true, true)
	time.AfterFunc(lasts, func() { f.node.SetHealth(true, false) })
}

const newKey, stranger = 1, 3

// afterGrant adds newKey to account 0 while the node lags, and returns a purchase that a key has signed for that account.
func (f *fixture) afterGrant(lag func(*fixture, time.Duration), lasts time.Duration, signer int) *chain.Payment {
	change, err := f.Purchase(0, 0, 0).WithKeyChange(chain.KeyChange{Action: chain.AuthorizeKey, Key: f.Address(newKey), Grant: chain.Grant{Rights: chain.MayPay}})
	must(f.t, err)
	payment := new(f.Purchase(0, 2, 1).Unsigned(f.Genesis.Network.ID, 0, 1))
	must(f.t, f.AccountKeys[signer].SignPayment(payment))
	f.Run()
	lag(f, lasts)
	wantState(f.t, f.send(f.sign(change)), api.StateAccepted)
	time.Sleep(250 * time.Millisecond) // It is locked at the proposer.
	return payment
}

func TestLagHoldsASendAndNeverDeniesIt(t *testing.T) {
	const shortly = 400 * time.Millisecond
	for name, test := range map[string]struct {
		lag    func(*fixture, time.Duration)
		lasts  time.Duration
		signer int
		want   api.Code
	}{
		"a new key, at a node that seems current":     {trails, shortly, newKey, 0},
		"a new key, at a stale node":                  {isStale, shortly, newKey, 0},
		"a new key, at a node that does not catch up": {trails, 3 * time.Second, newKey, api.CodeBehind},
		"a stranger, at a node that seems current":    {trails, shortly, stranger, api.Deny(chain.KeyUnknown).Code},
		"a stranger, at a stale node":                 {isStale, shortly, stranger, api.Deny(chain.KeyUnknown).Code},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			f := start(t, rpc.Limits{})
			payment := f.afterGrant(test.lag, test.lasts, test.signer)
			submitted, sent := f.countSubmissions(), time.Now()
			if answer := f.send(payment); test.want == 0 {
				wantState(t, answer, api.StateAccepted)
				equal(t, submitted.Load(), 1)
			} else {
				wantError(t, answer.err, test.want, api.ScopeSend)
				equal(t, submitted.Load(), 0)
			}
			if took := time.Since(sent); took > min(test.lasts, 1100*time.Millisecond) {
				t.Errorf("the answer took %v", took)
			}
		})
	}
}

func TestAStaleNodeHoldsTheRepeatOfAnExpiredPurchaseUntilItKnows(t *testing.T) {
	for name, paid := range map[string]bool{"paid": true, "never sent": false} {
		memnet.Run(t, name, func(t *testing.T) {
			f := start(t, rpc.Limits{})
			f.Run()
			purchase := f.Purchase(0, 1, 1)
			purchase.Expiry = chain.ExpiryAt(time.Now().Add(2 * time.Second))
			if isStale(f, 5400*time.Millisecond); paid {
				wantState(t, f.send(f.sign(purchase)), api.StateAccepted)
			}
			time.Sleep(5 * time.Second)
			if answer := f.send(f.sign(purchase)); paid {
				wantState(t, answer, api.StateFinal)
			} else {
				wantError(t, answer.err, api.CodeExpired, api.ScopePurchase)
			}
		})
	}
}

func TestACrowdOfHeldSendsIsSeldomLookedAt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const sends = 1000
		f := start(t, rpc.Limits{})
		payment := f.afterGrant(trails, 0, stranger)
		f.node.LeastLag.Store(int64(550 * time.Millisecond))
		var answers []<-chan outcome
		for range sends {
			answers = append(answers, f.begin(api.MethodSend, api.SendParams{Payment: payment.Append(nil)}))
		}
		for _, answer := range answers {
			wantError(t, (<-answer).err, api.Deny(chain.KeyUnknown).Code, api.ScopeSend)
		}
		if looks := f.node.LagLooks.Load(); looks > 10*sends {
			t.Errorf("%d sends took %d looks", sends, looks)
		}
	})
}

func TestKnownIssueANodeThatTrailsByOverASecondTurnsANewKeyAway(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		refusal, _ := errors.AsType[*api.Error](f.send(f.afterGrant(trails, 3*time.Second, newKey)).err)
		knownissue.Expect(t, "a valid payment is refused as behind", refusal != nil && refusal.Code == api.CodeBehind)
	})
}
