package chain

import "testing"

func TestRivalRefundsShareAnIDButNotASignatureOrALeaf(t *testing.T) {
	s := newSample()
	refund := s.refund()
	for name, change := range map[string]func(*Purchase){
		"amount":    func(p *Purchase) { p.Amount++ },
		"reference": func(p *Purchase) { p.Reference += "x" },
	} {
		rival := refund
		change(&rival.Purchase)
		if rival.Purchase.ID(s.network.ID) != refund.ID {
			t.Errorf("a refund with another %s has another id, so both could execute", name)
		}
		if rival.Verify() {
			t.Errorf("the signature does not cover the %s", name)
		}
		if forged, signed := rival.Unexecuted(), refund.Unexecuted(); forged.Leaf() == signed.Leaf() {
			t.Errorf("the receipt's leaf does not cover the %s", name)
		}
	}
}

func TestARefundsIDCoversItsOtherTerms(t *testing.T) {
	s := newSample()
	refund := s.refund()
	for name, change := range map[string]func(*Purchase){
		"payee":       func(p *Purchase) { p.Payee[0]++ },
		"salt":        func(p *Purchase) { p.Salt[0]++ },
		"original":    func(p *Purchase) { p.Refunds[9]++ },
		"no original": func(p *Purchase) { p.Refunds = ID{} },
	} {
		other := refund.Purchase
		if change(&other); other.ID(s.network.ID) == refund.ID {
			t.Errorf("%s: the id is unchanged", name)
		}
	}
}

func TestARefundMustNameSomethingThatCanBeAnID(t *testing.T) {
	refund := newSample().refund()
	refuses(t, "a refund of a hash", refund, func(p *Payment) { p.Refunds = ID{1} })
	// A zero id would be a second encoding of an ordinary payment.
	encoded := refund.Append(nil)
	clear(encoded[len(encoded)-len(Signature{})-len(ID{}):])
	if _, err := Decode[Payment](encoded); err == nil {
		t.Error("a refund of the zero id was accepted")
	}
}

func TestOnlyARefundFromThePayeeToThePayerReversesAPayment(t *testing.T) {
	original := &Receipt{ID: ID{1}, Purchase: Purchase{Payer: Address{1}, Payee: Address{2}}}
	for _, test := range []struct {
		purchase Purchase
		want     bool
	}{
		{Purchase{Payer: Address{2}, Payee: Address{1}, Refunds: ID{1}}, true},
		{Purchase{Payer: Address{3}, Payee: Address{1}, Refunds: ID{1}}, false},
		{Purchase{Payer: Address{2}, Payee: Address{3}, Refunds: ID{1}}, false},
		{Purchase{Payer: Address{2}, Payee: Address{1}, Refunds: ID{2}}, false},
	} {
		if got := test.purchase.Reverses(original); got != test.want {
			t.Errorf("%+v: got %v", test.purchase, got)
		}
	}
}

// A refund's id does not fix its amount. If one could have a request's terms, its payer could
// have it revoked, and then get a proven receipt under the same id for a millionth.
func TestNoRefundCanHaveTheTermsOfARequest(t *testing.T) {
	s := newSample()
	for _, salt := range []Salt{{}, {7: 1}, {4: 0xff}, {3: 1}, {0: 1}, s.requests()[0].Salt} {
		request := s.requests()[0]
		request.Salt = salt
		disguised := request.Purchase(Address{})
		disguised.Refunds = s.receipts[1].ID
		payment := disguised.Sign(s.network.ID, 0, 0, s.payer)
		_, noRequest := ParseRequest(request.String())
		if _, noRefund := Decode[Payment](payment.Append(nil)); (noRequest == nil) == (noRefund == nil) {
			t.Errorf("the salt %v must suit either a request or a refund, but they gave %v and %v", salt, noRequest, noRefund)
		}
	}
}
