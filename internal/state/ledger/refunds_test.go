package ledger_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
)

// A refundTale runs each payment in a partial block of its own, in the ledger and in the model.
type refundTale struct {
	*twins
	t              failer
	customer, shop chain.Address
	salts          byte
}

func newRefundTale(t failer) *refundTale {
	return &refundTale{twins: newTwins(opening(4), 0, 0, 0), t: t, customer: address(1), shop: address(2)}
}

func (k *refundTale) model() *model { return &k.models[len(k.models)-1] }

func (k *refundTale) terms(payer, payee chain.Address, amount chain.Amount) chain.Purchase {
	k.salts++
	return chain.Purchase{Payer: payer, Payee: payee, Amount: amount, Expiry: k.next(1).slot.Second() + 10, Salt: chain.Salt{1, 7: k.salts}}
}

// send returns the receipt that both agree on.
func (k *refundTale) send(p chain.Payment) chain.Receipt {
	if p.Act == nil {
		p.ID = p.Purchase.ID(p.Chain)
	}
	r := p.Unexecuted()
	m := k.next(1)
	probe := m.child(m.slot)
	r.Outcome, r.Reason = probe.execute(&p, 0)
	k.run(k.t, m, 1, func() chain.Payment { return p })
	k.finalizeAt(1)
	return r
}

func (k *refundTale) sell(amount chain.Amount) chain.Receipt {
	return k.send(chain.Payment{Purchase: k.terms(k.customer, k.shop, amount)})
}

func (k *refundTale) evidence(sale chain.Receipt, book chain.RefundBook) *chain.RefundEvidence {
	trail := &k.model().trail
	return trail.evidence(sale, k.shop, book, len(trail.refunds))
}

func (k *refundTale) refund(evidence *chain.RefundEvidence, book chain.RefundBook, amount chain.Amount) chain.Payment {
	terms, err := evidence.Refund(k.terms(k.shop, k.customer, amount), book)
	if err != nil {
		k.t.Fatal(err)
	}
	p := chain.Payment{Purchase: terms}
	p.Attach(evidence)
	return p
}

func (k *refundTale) expect(what string, p chain.Payment, outcome chain.Outcome, reason chain.Reason) {
	if r := k.send(p); r.Outcome != outcome || r.Reason != reason {
		k.t.Fatalf("%s is %v for %v", what, r.Outcome, r.Reason)
	}
}

func (k *refundTale) act(change chain.Change, signers ...chain.PrivateKey) chain.Payment {
	m := k.next(1)
	state := m.Governance.For(change.Subject(), func(key chain.RecordKey) (chain.Record, bool) { return m.Record(key, m.slot) })
	act := &chain.Act{Version: state.Version(change.Subject()), Deadline: m.slot.Second() + 10, Change: change}
	for _, key := range signers {
		act.Approve(key)
	}
	return *act.Payment(0, act.Deadline)
}

var first = chain.FirstRefundBook

func TestAPaymentIsRefundedOnceInWhateverBook(t *testing.T) {
	k := newRefundTale(t)
	sale := k.sell(5)
	blank := k.evidence(sale, first)
	k.expect("a refund in full", k.refund(blank, first, 5), chain.Paid, 0)
	for _, book := range []chain.RefundBook{first, {Bits: 5}, {From: 1}, {From: sale.Expiry}, {From: sale.Expiry + 1}} {
		k.expect("a second refund in full", k.refund(blank, book, 5), chain.Declined, chain.RefundOvertaken)
	}
	labelled := k.terms(k.shop, k.customer, 5)
	labelled.Refunds = sale.ID
	k.expect("a refund as version 4 has them", chain.Payment{Purchase: labelled}, chain.Void, 0)
}

func TestAKeyThatMayOnlyRefundMustProveThatThePaymentWasPaid(t *testing.T) {
	k, till := newRefundTale(t), address(4)
	grant, _ := k.terms(k.shop, k.shop, 0).WithKeyChange(chain.KeyChange{Action: chain.AuthorizeKey, Key: till, Grant: chain.Grant{Rights: chain.MayRefund, Budget: 90}})
	k.expect("the key's authorization", chain.Payment{Purchase: grant}, chain.Paid, 0)
	byTill := func(evidence *chain.RefundEvidence) chain.Payment {
		p := k.refund(evidence, first, 5)
		p.Signer = till
		return p
	}
	invented := chain.Receipt{Purchase: k.terms(k.customer, k.shop, 5)}
	invented.ID = invented.Purchase.ID(chain.Hash{})
	evidence := k.evidence(invented, first)
	k.expect("a refund without a proof", byTill(evidence), chain.Void, 0)
	evidence.Paid, _ = proofOf(invented, 1)
	k.expect("a refund with the proof of a block that never was", byTill(evidence), chain.Declined, chain.RefundOvertaken)

	sale, trail := k.sell(5), &k.model().trail
	evidence, trail.peaks = k.evidence(sale, first), make([]chain.Hash, 1)
	evidence.Paid, trail.peaks[0] = proofOf(sale, 1)
	k.expect("a refund with a true proof", byTill(evidence), chain.Paid, 0)
}

func TestASeizureThatNamesAPaymentCountsAsItsRefund(t *testing.T) {
	k := newRefundTale(t)
	sale, open := k.sell(80), chain.Case{Account: k.shop, Reference: "fraud"}
	blank := k.evidence(sale, first)
	seizure := func(amount chain.Amount) chain.Payment {
		seize := &chain.Seize{Case: open, To: k.customer, Amount: 50}
		if err := blank.Seize(seize, first); err != nil {
			t.Fatal(err)
		}
		seize.Amount = amount
		return k.act(seize, operator, issuer)
	}
	k.expect("the appointment", k.act(&chain.SetCompliance{Keys: []chain.PublicKey{operator.Public(), issuer.Public()}}, operator), chain.Paid, 0)
	k.expect("the freeze", k.act(&chain.Freeze{Case: open}, operator), chain.Paid, 0)
	k.expect("a seizure of more than its evidence says", seizure(81), chain.Declined, chain.NotAllowed)
	k.expect("the seizure", seizure(50), chain.Paid, 0)
	k.expect("the same seizure again", seizure(50), chain.Declined, chain.RefundOvertaken)
	k.expect("the end of the freeze", k.act(&chain.Unfreeze{Case: open}, operator), chain.Paid, 0)
	k.expect("a refund that overlooks the seizure", k.refund(blank, first, 80), chain.Declined, chain.RefundOvertaken)
	k.expect("a refund of the rest", k.refund(k.evidence(sale, first), first, 30), chain.Paid, 0)
	k.compareRoots(t)
}

func TestTheLedgerStopsGrowingWithRefunds(t *testing.T) {
	k := newRefundTale(t)
	var stored []uint64
	for range 4 {
		for range 120 {
			k.expect("a refund", k.refund(k.evidence(k.sell(1), first), first, 1), chain.Paid, 0)
		}
		stored = append(stored, k.ledger.Standing(k.layers[0], k.shop).Stored)
	}
	if want := []uint64{1428, 1428, 1428}; !slices.Equal(stored[1:], want) {
		t.Errorf("the shop's records have %v bytes", stored)
	}
}

func TestAnAccountCanBeginOnlySoManyBooks(t *testing.T) {
	k := newRefundTale(t)
	for begun := range chain.MaxRefundBooks + 1 {
		sale := k.sell(1)
		book := chain.RefundBook{From: sale.Expiry}
		if r := k.send(k.refund(k.evidence(sale, book), book, 1)); (r.Outcome == chain.Paid) != (begun < chain.MaxRefundBooks) {
			t.Fatalf("after %d books, the next is %v", begun, r.Outcome)
		}
	}
}

// The model keeps plain sums beside the trees, and voids a refund that exceeds them. Here nearly all payments are refunds and seizures.
func TestRefundsAndSeizuresNeverExceedTheirPayments(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		k := newRefundTale(t)
		k.send(k.act(&chain.SetCompliance{Keys: []chain.PublicKey{operator.Public(), issuer.Public()}}, operator))
		open := chain.Case{Account: k.shop, Reference: "a"}
		t.Repeat(map[string]func(*rapid.T){
			"sell": func(t *rapid.T) {
				split, _ := k.terms(k.customer, k.shop, 16).WithSale(chain.Sale{Parts: []chain.Part{{Payee: address(3), Amount: 4}}})
				k.send(chain.Payment{Purchase: split})
			},
			"refund": func(t *rapid.T) {
				m := k.next(1)
				k.run(t, m, rapid.IntRange(1, 6).Draw(t, "refunds"), func() chain.Payment {
					p := chain.Payment{Purchase: k.terms(k.shop, k.customer, 1)}
					m.trail.drawRefund(t, &p)
					p.ID = p.Purchase.ID(p.Chain)
					return p
				})
				k.finalizeAt(rapid.IntRange(0, 1).Draw(t, "kept"))
				k.keep(1)
			},
			"seize": func(t *rapid.T) {
				if seize := k.model().trail.drawSeizure(t); seize != nil {
					k.send(k.act(&chain.Freeze{Case: open}, operator))
					k.send(k.act(seize, operator, issuer))
					k.send(k.act(&chain.Unfreeze{Case: open}, operator))
				}
			},
			"": func(t *rapid.T) { k.compareRoots(t) },
		})
	})
}
