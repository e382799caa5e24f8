package ledger_test

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
	"kestrel/internal/lab/kindtest"
)

// The shop is the account that is held to its restraints. It guards the friend, and the guardian guards it.
var shopsKey, guardian, newKey = address(4), address(5), address(6)

// A limitsTale is a shop that could make every kind of payment.
type limitsTale struct {
	*refundTale
	sale, hold chain.Receipt
	// grant is that of the key which signs, and amount what each payment is about.
	grant  chain.Grant
	amount chain.Amount
}

// A kindOfPayment says what docs/protocol.md does about one.
type kindOfPayment struct {
	make func(*limitsTale) chain.Payment
	// needs has all the rights that its key must have.
	needs chain.Rights
	// spends says that it gives the amount to the customer, and stores that it adds to the shop's records.
	spends, stores bool
	// changesKeys says that the keys are the shop's own.
	changesKeys, ownerOnly, firstKeyOnly bool
}

func (k *limitsTale) of(p chain.Purchase, err error) chain.Payment {
	if err != nil {
		k.t.Fatal(err)
	}
	return chain.Payment{Purchase: p}
}

func (k *limitsTale) toCustomer() chain.Purchase { return k.terms(shop, customer, k.amount) }

func (k *limitsTale) request(payee chain.Address, lifetime chain.Expiry) chain.Request {
	second := k.next(1).slot.Second()
	request := chain.Request{Payee: payee, Amount: k.amount, Expiry: second + lifetime, Salt: chain.Salt([]byte(chain.RequestMark + "order"))}
	if lifetime > 60 {
		request.Since = second
	}
	return request
}

func (k *limitsTale) pay(lifetime chain.Expiry) chain.Payment {
	terms := k.toCustomer()
	return k.of(k.request(customer, lifetime).Attempt(chain.Attempt{Payer: shop, Expiry: terms.Expiry, Salt: terms.Salt, Fence: chain.NoFence}))
}

func (k *limitsTale) cancel(lifetime chain.Expiry) chain.Payment {
	terms := k.toCustomer()
	return k.of(k.request(shop, lifetime).Cancellation(terms.Expiry, terms.Salt))
}

func (k *limitsTale) change(by, account chain.Address, change chain.KeyChange) chain.Payment {
	if change.NeedsVersion() {
		change.Version = k.model().keyring(account).Version
	}
	return k.of(k.terms(by, account, 0).WithKeyChange(change))
}

func (k *limitsTale) provenRefund() chain.Payment {
	evidence := k.evidence(k.sale, first)
	evidence.Paid, _ = proofOf(k.sale, 1)
	return k.refund(evidence, first, k.amount)
}

// A name begins with that of the kind.
var kindsOfPayment = map[string]kindOfPayment{
	"purchase": {needs: chain.MayPay, spends: true, make: func(k *limitsTale) chain.Payment { return chain.Payment{Purchase: k.toCustomer()} }},
	"transfer": {needs: chain.MayPay, spends: true, firstKeyOnly: true, make: func(k *limitsTale) chain.Payment {
		terms := chain.Purchase{Payer: shop, Payee: customer, Amount: k.amount, Expiry: chain.Never}
		return chain.Payment{ID: chain.TransferID(chain.Hash{1}), Purchase: terms, Transfer: new(chain.Transfer)}
	}},
	"sale":         {needs: chain.MayPay, spends: true, make: func(k *limitsTale) chain.Payment { return k.pay(30) }},
	"sale, a link": {needs: chain.MayPay, spends: true, stores: true, make: func(k *limitsTale) chain.Payment { return k.pay(86_400) }},
	"hold": {needs: chain.MayPay, spends: true, stores: true, make: func(k *limitsTale) chain.Payment {
		terms := k.toCustomer()
		return k.of(terms.WithSale(chain.Sale{HoldUntil: terms.Expiry + 1, Fence: chain.NoFence}))
	}},
	"payout": {needs: chain.MayPayOut, spends: true, stores: true, make: func(k *limitsTale) chain.Payment {
		terms := k.toCustomer()
		return k.of((&chain.PayoutRow{Day: 1, Payer: shop, Payee: customer, Amount: k.amount}).Purchase(chain.PayoutPlan{}, terms.Expiry, terms.Salt))
	}},
	"refund": {needs: chain.MayRefund, spends: true, stores: true, make: (*limitsTale).provenRefund},
	"capture": {needs: chain.MayCapture, make: func(k *limitsTale) chain.Payment {
		return k.of(k.terms(shop, shop, k.amount).WithCapture(chain.Capture{Hold: k.hold.ID, From: friend}))
	}},
	"capture, with a part": {needs: chain.MayCapture | chain.MayPay, spends: true, make: func(k *limitsTale) chain.Payment {
		return k.of(k.terms(shop, shop, k.amount+1).WithCapture(chain.Capture{Hold: k.hold.ID, From: friend, Parts: []chain.Part{{Payee: customer, Amount: k.amount}}, Raised: 1}))
	}},
	"release":                {needs: chain.MayCapture, make: func(k *limitsTale) chain.Payment { return k.of(k.terms(shop, shop, 0).WithRelease(k.hold.ID, friend)) }},
	"cancel_request":         {needs: chain.MayCapture, make: func(k *limitsTale) chain.Payment { return k.cancel(30) }},
	"cancel_request, a link": {needs: chain.MayCapture, stores: true, make: func(k *limitsTale) chain.Payment { return k.cancel(86_400) }},
	"set_home":               {needs: chain.MayManage, stores: true, make: func(k *limitsTale) chain.Payment { return k.of(k.terms(shop, shop, 0).SettingHome()) }},
	"admit_to_home":          {needs: chain.MayManage, stores: true, make: func(k *limitsTale) chain.Payment { return k.of(k.terms(shop, friend, 0).AdmittingToHome()) }},
	"remove_from_home":       {needs: chain.MayManage, make: func(k *limitsTale) chain.Payment { return k.of(k.terms(shop, friend, 0).RemovingFromHome()) }},
	"authorize_key": {needs: chain.MayManage, stores: true, changesKeys: true, make: func(k *limitsTale) chain.Payment {
		return k.change(shop, shop, chain.KeyChange{Action: chain.AuthorizeKey, Key: newKey, Grant: k.grant})
	}},
	"revoke_key":      ownKeys(chain.KeyChange{Action: chain.RevokeKey, Key: newKey}, false),
	"set_guardian":    ownKeys(chain.KeyChange{Action: chain.SetGuardian, Guardian: chain.Guardian{Account: friend, DelaySeconds: 600}}, true),
	"cancel_recovery": ownKeys(chain.KeyChange{Action: chain.CancelRecovery}, true),
	"keep_only_keys":  ownKeys(chain.KeyChange{Action: chain.KeepOnlyKeys}, true),
	"stop_account":    wardsKeys(chain.KeyChange{Action: chain.StopAccount}),
	"resume_account":  wardsKeys(chain.KeyChange{Action: chain.ResumeAccount}),
	"recover_account": wardsKeys(chain.KeyChange{Action: chain.RecoverAccount, Key: newKey}),
}

func ownKeys(change chain.KeyChange, ownerOnly bool) kindOfPayment {
	return kindOfPayment{needs: chain.MayManage, changesKeys: true, ownerOnly: ownerOnly, make: func(k *limitsTale) chain.Payment { return k.change(shop, shop, change) }}
}

func wardsKeys(change chain.KeyChange) kindOfPayment {
	return kindOfPayment{needs: chain.MayGuard, make: func(k *limitsTale) chain.Payment { return k.change(shop, friend, change) }}
}

// restraints are all that can bind the shop's key.
type restraints struct {
	frozen, stopped bool
	// full says that any further record would cost the shop a third reserve.
	full bool
	// grant is nil for the first key.
	grant *chain.Grant
}

func drawRestraints(t *rapid.T) restraints {
	often := func(label string) bool { return rapid.IntRange(0, 2).Draw(t, label) == 0 }
	r := restraints{frozen: often("frozen"), stopped: often("stopped"), full: rapid.Bool().Draw(t, "full")}
	if often("first key") {
		return r
	}
	r.grant = &chain.Grant{Rights: rapid.OneOf(
		rapid.Just(chain.AllRights), rapid.Just(chain.AllRights&^(chain.MayPay|chain.MayPayOut)), rapid.Map(rapid.Uint8Range(1, uint8(chain.AllRights)), func(bits uint8) chain.Rights { return chain.Rights(bits) }),
	).Draw(t, "rights")}
	if often("limited") {
		r.grant.Expires = rapid.SampledFrom([]chain.Expiry{0, 0, now.Second() + 10, now.Second() + 1000}).Draw(t, "expires")
		r.grant.MaxPayment = rapid.SampledFrom([]chain.Amount{0, 4, 5}).Draw(t, "most")
		r.grant.Payees = rapid.SampledFrom([][]chain.Address{nil, {customer}, {friend}}).Draw(t, "payees")
	}
	if often("budget") {
		r.grant.Rights, r.grant.Budget = max(r.grant.Rights&^chain.MayManage, chain.MayPay), rapid.SampledFrom([]chain.Amount{4, 5}).Draw(t, "budget")
	}
	if r.grant.CheckBound() != nil {
		r.grant.Payees = []chain.Address{customer}
	}
	return r
}

// verdict is what the protocol promises for a kind of payment under the restraints, in a second.
func (r *restraints) verdict(kind *kindOfPayment, k *limitsTale, second chain.Expiry) (chain.Outcome, chain.Reason) {
	g := &k.grant
	exceeds := func(limit chain.Amount) bool { return limit != 0 && k.amount > limit }
	switch {
	case g.Expires != 0 && g.Expires <= second, kind.needs&^g.Rights != 0, kind.ownerOnly && !g.IsOwner(),
		r.stopped && (!kind.changesKeys || !g.IsOwner()),
		kind.spends && (exceeds(g.MaxPayment) || exceeds(g.Budget) || len(g.Payees) > 0 && !slices.Contains(g.Payees, customer)):
		return chain.Void, 0
	case r.frozen && kind.spends:
		return chain.Declined, chain.PayerFrozen
	case r.full && kind.stores && (g.Budget != 0 || g.Rights&(chain.MayPay|chain.MayPayOut) == 0):
		return chain.Declined, chain.StorageReserve
	}
	return chain.Paid, 0
}

var order = chain.Case{Account: shop, Reference: "order"}

// newLimitsTale leaves no storage free, and asks for a reserve of 10.
func newLimitsTale(t failer, version chain.Protocol, amount chain.Amount, r restraints) *limitsTale {
	k := &limitsTale{refundTale: newRefundTale(t), amount: amount, grant: chain.Grant{Rights: chain.AllRights}}
	k.twins = newTwins(opening(5), 10, 0, 1<<32)
	k.model().version = version
	must := func(p chain.Payment) { k.expect("a step of the set-up", p, chain.Paid, 0) }
	guard := func(ward, by chain.Address) {
		must(k.change(ward, ward, chain.KeyChange{Action: chain.SetGuardian, Guardian: chain.Guardian{Account: by, DelaySeconds: 600}}))
	}
	guard(shop, guardian)
	guard(friend, shop)
	k.sale, k.hold = k.sell(20), k.send(k.of(k.terms(friend, shop, 20).WithSale(chain.Sale{HoldUntil: now.Second() + 1000})))
	_, peak := proofOf(k.sale, 1)
	k.model().trail.peaks = []chain.Hash{peak}
	if r.grant != nil {
		k.grant = *r.grant
		must(k.change(shop, shop, chain.KeyChange{Action: chain.AuthorizeKey, Key: shopsKey, Grant: k.grant}))
	}
	if r.full {
		k.fill()
	}
	if r.stopped {
		must(k.change(guardian, shop, chain.KeyChange{Action: chain.StopAccount}))
	}
	must(k.act(&chain.SetCompliance{Keys: []chain.PublicKey{operator.Public(), issuer.Public()}}, operator))
	if r.frozen {
		must(k.act(&chain.Freeze{Case: order}, operator))
	}
	k.run(t, k.next(40), 0, nil) // A brief key expires.
	k.finalizeAt(1)
	return k
}

// fill admits strangers to the shop's home, since no record is smaller than an admission.
func (k *limitsTale) fill() {
	const admission, twoReserves = 68, 4096
	stranger := 10
	k.run(k.t, k.next(1), (twoReserves-int(k.standing().Stored))/admission, func() chain.Payment {
		stranger++
		p := k.of(k.terms(shop, address(stranger), 0).AdmittingToHome())
		p.ID = p.Purchase.ID(p.Chain)
		return p
	})
	k.finalizeAt(1)
}

func (k *limitsTale) standing() chain.Standing { return k.model().Standing(numberOf(shop)) }

// try returns a payment's result in a new layer, on which the ledger and the reference agree.
func (k *limitsTale) try(p chain.Payment) (outcome chain.Outcome, reason chain.Reason) {
	if p.Act == nil && p.Transfer == nil {
		p.ID = p.Purchase.ID(p.Chain)
	}
	outcome, reason = k.next(1).execute(&p, 0)
	k.run(k.t, k.next(1), 1, func() chain.Payment { return p })
	return outcome, reason
}

func (k *limitsTale) seize(amount chain.Amount) (chain.Outcome, chain.Reason) {
	return k.try(k.act(&chain.Seize{Case: order, To: guardian, Amount: amount}, operator, issuer))
}

func TestEveryKindOfPaymentKeepsToTheFreezeTheStopAndEachLimitOfItsKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := drawRestraints(t)
		k := newLimitsTale(t, chain.LatestProtocol, rapid.SampledFrom([]chain.Amount{4, 5}).Draw(t, "amount"), r)
		balance := k.model().Balance(numberOf(shop))
		for _, name := range slices.Sorted(maps.Keys(kindsOfPayment)) {
			kind := kindsOfPayment[name]
			p := kind.make(k)
			if r.grant != nil && kind.firstKeyOnly {
				continue
			} else if r.grant != nil {
				p.Signer = shopsKey
			}
			want, wantReason := r.verdict(&kind, k, k.next(1).slot.Second())
			if got, reason := k.try(p); got != want || reason != wantReason {
				t.Fatalf("%s is %v for %v, want %v for %v", name, got, reason, want, wantReason)
			}
			if r.frozen {
				if got, reason := k.seize(balance); got != chain.Paid {
					t.Fatalf("after %s, the seizure of all that was frozen is %v for %v", name, got, reason)
				}
			}
			k.compareLayers(t)
			k.keep(1)
		}
	})
}

func TestTheTableOfLimitsHasEveryKindOfPayment(t *testing.T) {
	k, tried := newLimitsTale(t, chain.LatestProtocol, 4, restraints{}), map[uint8]bool{}
	for name, kind := range kindsOfPayment {
		p := kind.make(k)
		if tried[p.Kind().Code] = true; !strings.HasPrefix(name, p.Kind().Name) {
			t.Errorf("%s is a payment of the kind %s", name, p.Kind().Name)
		}
	}
	tried[kindtest.Locker(kindtest.Lock, 0, 0, 0).Kind().Code] = true
	for code := range 256 {
		raw, _ := json.Marshal(chain.DetailsJSON{Raw: []byte{byte(code)}})
		if err := json.Unmarshal(raw, new(chain.Details)); !tried[uint8(code)] && !strings.Contains(err.Error(), "unknown kind") {
			t.Errorf("the table lacks the kind with the code %d", code)
		}
	}
}
