package ledger_test

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
)

type result struct {
	outcome chain.Outcome
	reason  chain.Reason
}

// Version 5 is released, so its results are as fixed as those of version 6.
func TestWhatVersion6Changes(t *testing.T) {
	paid, void, unaffordable := result{outcome: chain.Paid}, result{outcome: chain.Void}, result{chain.Declined, chain.StorageReserve}
	byKey := func(kind string) func(*limitsTale) chain.Payment {
		return func(k *limitsTale) chain.Payment {
			p := kindsOfPayment[kind].make(k)
			p.Signer = shopsKey
			return p
		}
	}
	briefHold := func(seconds chain.Expiry, fence chain.Fence) func(*limitsTale) chain.Payment {
		return func(k *limitsTale) chain.Payment {
			terms := k.toCustomer()
			return k.of(terms.WithSale(chain.Sale{HoldUntil: terms.Expiry - 10 + seconds, Fence: fence}))
		}
	}
	for name, c := range map[string]struct {
		restraints
		make     func(*limitsTale) chain.Payment
		in5, in6 result
	}{
		"a stopped account's move":           {restraints{stopped: true}, kindsOfPayment["set_home"].make, paid, void},
		"a till's third reserve":             {restraints{full: true, grant: &chain.Grant{Rights: chain.MayCapture}}, byKey("cancel_request, a link"), paid, unaffordable},
		"a withdrawal whose hold has ended":  {restraints{}, briefHold(0, chain.Withdrawal), result{chain.Declined, chain.HoldClosed}, void},
		"a fenced hold that ends with it":    {restraints{}, briefHold(10, chain.NoFence), paid, void},
		"a hold without a fence, as briefly": {restraints{}, briefHold(10, 0), paid, paid},
		"a seizure of the reserves": {restraints{frozen: true, full: true}, func(k *limitsTale) chain.Payment {
			return k.act(&chain.Seize{Case: order, To: customer, Amount: 120}, operator, issuer)
		}, unaffordable, paid},
	} {
		for version, want := range map[chain.Protocol]result{5: c.in5, 6: c.in6} {
			k := newLimitsTale(t, version, 4, c.restraints)
			if outcome, reason := k.try(c.make(k)); (result{outcome, reason}) != want {
				t.Errorf("in version %d, %s is %v for %v, want %v", version, name, outcome, reason, want)
			}
		}
	}
}

func TestFromVersion6AKeyThatMayOnlyRefundGivesNoSaleBackTwice(t *testing.T) {
	for version, again := range map[chain.Protocol]chain.Outcome{5: chain.Paid, 6: chain.Void} {
		k, till, manager := newRefundTale(t), address(4), address(3)
		k.model().version = 4
		for key, rights := range map[chain.Address]chain.Rights{till: chain.MayRefund, manager: chain.MayRefund | chain.MayPay} {
			change := chain.KeyChange{Action: chain.AuthorizeKey, Version: k.model().keyring(k.shop).Version, Key: key, Grant: chain.Grant{Rights: rights, Budget: 9}}
			grant, _ := k.terms(k.shop, k.shop, 0).WithKeyChange(change)
			k.expect("an authorization", chain.Payment{Purchase: grant}, chain.Paid, 0)
		}
		refunded, unrefunded, labelled := k.sell(4), k.sell(4), k.terms(k.shop, k.customer, 4)
		labelled.Refunds = refunded.ID
		k.expect("a refund in version 4", chain.Payment{Purchase: labelled}, chain.Paid, 0)
		k.model().version, k.model().counted = version, k.model().slot+1
		k.run(t, k.next(122), 0, nil)
		by := func(key chain.Address, sale chain.Receipt) chain.Payment {
			evidence, trail := k.evidence(sale, first), &k.model().trail
			trail.peaks = make([]chain.Hash, 1)
			evidence.Paid, trail.peaks[0] = proofOf(sale, 1)
			p := k.refund(evidence, first, 4)
			p.Signer = key
			return p
		}
		k.expect("the till's second refund of an earlier sale", by(till, refunded), again, 0)
		k.expect("the till's refund of a later sale", by(till, k.sell(4)), chain.Paid, 0)
		k.expect("an earlier sale's refund by a key that may pay", by(manager, unrefunded), chain.Paid, 0)
	}
}

func TestKnownIssueAKeyThatMayPayRefundsAnUncountedSaleAgain(t *testing.T) {
	k := newRefundTale(t)
	k.model().version = 4
	sale, labelled := k.sell(5), k.terms(k.shop, k.customer, 5)
	labelled.Refunds = sale.ID
	k.expect("a refund in version 4", chain.Payment{Purchase: labelled}, chain.Paid, 0)
	k.model().version, k.model().counted = chain.LatestProtocol, k.model().slot+1
	blank := k.evidence(sale, first)
	knownissue.Expect(t, "the sale is refunded once more", k.send(k.refund(blank, first, 5)).Outcome == chain.Paid)
	k.expect("a third refund", k.refund(blank, first, 5), chain.Declined, chain.RefundOvertaken)
}

func TestKnownIssueAPaymentThatASeizureDoesNotNameIsRefundedToo(t *testing.T) {
	k := newLimitsTale(t, chain.LatestProtocol, 20, restraints{frozen: true})
	k.expect("the seizure", k.act(&chain.Seize{Case: order, To: customer, Amount: 20}, operator, issuer), chain.Paid, 0)
	k.expect("the end of the freeze", k.act(&chain.Unfreeze{Case: order}, operator), chain.Paid, 0)
	knownissue.Expect(t, "the sale goes back a second time", k.send(k.provenRefund()).Outcome == chain.Paid)
}
