package ledger_test

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/state/ledger"
)

// A refund names a payment that was never made, and is signed by a key that may only refund.
func TestKnownIssueAKeyThatMayOnlyRefundPaysAStranger(t *testing.T) {
	var s story
	shop, stranger, till := address(1), address(2), address(4)
	s.change(shop, shop, chain.KeyChange{Action: chain.AuthorizeKey, Key: till, Grant: chain.Grant{Rights: chain.MayRefund}})
	invented, theft := s.terms(stranger, shop, 1), s.terms(shop, stranger, 9)
	theft.Refunds, theft.Salt = invented.ID(chain.Hash{}), chain.Salt{}
	s.add(theft, nil).Signer = till
	l := ledger.New(opening(3), new(chain.Governance))
	_, err := l.Verify(l.Base(), &chain.Committee{Protocol: chain.LatestProtocol}, now, s, nil)
	knownissue.Expect(t, "the refund is paid", err == nil)
}

func TestKnownIssueAPayoutOfOneMillionthLeavesARecordForGood(t *testing.T) {
	l, committee := ledger.New(opening(2), new(chain.Governance)), &chain.Committee{Protocol: chain.LatestProtocol}
	row := &chain.PayoutRow{Payout: chain.PayoutID{1}, Payer: address(1), Payee: address(2), Amount: 1}
	terms, _ := row.Purchase(chain.PayoutPlan{}, 1010, chain.Salt{1})
	layer := l.Execute(l.Base(), committee, now, []chain.Receipt{{ID: terms.ID(chain.Hash{}), Purchase: terms}}, nil)
	for year := range 10 {
		layer = l.Execute(layer, committee, chain.SlotAt(now.Start().AddDate(year+1, 0, 0)), nil, nil)
	}
	_, kept := l.Record(layer, row.Payout.RecordKey(row.Payer))
	knownissue.Expect(t, "the id's record is there after ten years", kept)
}
