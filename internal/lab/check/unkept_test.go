package check

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
)

func TestWhatWasShownAsPaidAndNeverPaidIsCountedOnce(t *testing.T) {
	r := newRun().play()
	r.fault("isolate", 30, 40, "v0", "v1")
	shown := func(id chain.ID, outcome chain.Outcome) history.Receipt {
		return history.Receipt{ID: id, Seq: 33, Outcome: outcome}
	}
	var declined chain.ID
	for _, receipt := range r.receipts[34] {
		if receipt.Outcome == chain.Declined {
			declined = receipt.ID
		}
	}
	revocation := r.detour(32)
	lost := revocation.Receipts[0]
	revocation.Receipts = []history.Receipt{
		lost, lost, shown(r.receipt(34, ordinary).ID, chain.Paid), shown(declined, chain.Paid), shown(r.pay(32, 0, 8).ID, chain.Declined),
	}
	for _, record := range r.records {
		if e, ok := record.(*history.Event); ok && e.Type == api.EventPartial && len(e.Receipts) > 0 && e.Receipts[0] == lost {
			e.Receipts, e.Amounts = revocation.Receipts, []chain.Amount{1, 1, 10, 100, 1000}
		}
	}
	if got := r.check(t, Limits{}).Figures; got.NeverFinal != 2 || got.NeverFinalValue != 101 || got.NeverFinalDeclined != 100 {
		t.Errorf("got %v", got)
	}
}
