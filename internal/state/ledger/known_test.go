package ledger_test

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/state/ledger"
)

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
