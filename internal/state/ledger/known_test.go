package ledger_test

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/state/ledger"
)

func TestKnownIssueTheLedgerDoesNotCapRefunds(t *testing.T) {
	var s story
	sale := s.add(s.terms(address(1), address(2), 5), nil).ID
	s.add(chain.Purchase{Payer: address(2), Payee: address(1), Amount: 9, Expiry: storyExpiry, Refunds: sale}, nil)
	l := ledger.New(opening(2), new(chain.Governance))
	_, err := l.Verify(l.Base(), &chain.Committee{Protocol: chain.LatestProtocol}, now, s, nil)
	knownissue.Expect(t, "a refund of 9 is paid for a payment of 5", err == nil)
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

// happens reports whether the story's outcomes are those of the latest version.
func (s *story) happens(l *ledger.Ledger, slot chain.Slot) bool {
	_, err := l.Verify(l.Base(), &chain.Committee{Protocol: chain.LatestProtocol}, slot, *s, nil)
	return err == nil
}

func TestKnownIssueARefundKeyPaysAStrangerWithinItsBudget(t *testing.T) {
	var s story
	shop, till := address(1), address(4)
	s.change(shop, shop, chain.KeyChange{Action: chain.AuthorizeKey, Key: till, Grant: chain.Grant{Rights: chain.MayRefund, Budget: 20}})
	s.add(chain.Purchase{Payer: shop, Payee: address(2), Amount: 20, Expiry: storyExpiry, Refunds: chain.ID{1}}, nil).Signer = till
	knownissue.Expect(t, "it refunds a payment that was never made", s.happens(ledger.New(opening(2), new(chain.Governance)), now))
}
