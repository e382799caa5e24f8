package ledger_test

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

// A name has one date, which only the clients of version 5 send.
func TestNoRowOfAPayoutIsPaidTwiceAndADatedOneLeavesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l, committee, at := ledger.New(opening(2), new(chain.Governance)), &chain.Committee{Protocol: 4}, time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
		day := rapid.SampledFrom([]chain.PayoutDay{0, chain.PayoutDayOf("2026-12"), chain.PayoutDayOf("2027-02")}).Draw(t, "day")
		var begun time.Time
		paid, dated := map[uint32]bool{}, false
		for step := range byte(12) {
			at = at.Add(rapid.SampledFrom([]time.Duration{time.Second, 24 * time.Hour, 17 * 24 * time.Hour}).Draw(t, "pause"))
			if rapid.IntRange(0, 2).Draw(t, "switch") == 0 {
				committee = &chain.Committee{Protocol: 5}
			}
			row := chain.PayoutRow{Payer: address(1), Payee: address(2), Amount: 1, Rank: rapid.Uint32Max(3).Draw(t, "row")}
			if committee.Protocol == 5 && rapid.Bool().Draw(t, "dated") {
				row.Day = day
			}
			terms, _ := row.Purchase(chain.PayoutPlan{}, chain.ExpiryAt(at)+10, chain.Salt{step})
			receipts := []chain.Receipt{{ID: terms.ID(chain.Hash{}), Purchase: terms}}
			l.Finalize(l.Execute(l.Base(), committee, chain.SlotAt(at), receipts, nil))

			open := at.Before(begun.Add(chain.PayoutLifetime))
			if begun.IsZero() {
				open, dated = committee.Protocol == 4 || row.Day.Allows(at), committee.Protocol == 5
			} else if dated {
				open = at.Before(day.Closes())
			}
			if got := receipts[0].Outcome == chain.Paid; got != (open && !paid[row.Rank]) {
				t.Fatalf("step %d is %v for %v", step, receipts[0].Outcome, receipts[0].Reason)
			} else if paid[row.Rank] = paid[row.Rank] || got; got && begun.IsZero() {
				begun = at
			}
		}
		l.Finalize(l.Execute(l.Base(), committee, chain.SlotAt(at.AddDate(0, 3, 0)), nil, nil))
		if stored := l.Standing(l.Base(), address(1)).Stored; (stored == 0) != (dated || begun.IsZero()) {
			t.Fatalf("%d bytes are left", stored)
		}
	})
}

func BenchmarkExecutePayoutRows(b *testing.B) {
	for name, committee := range map[string]*chain.Committee{"undated": {Protocol: 4}, "dated": {Protocol: 5}} {
		b.Run(name, func(b *testing.B) {
			l, receipts := ledger.New(richOpening(2501), new(chain.Governance)), make([]chain.Receipt, 2500)
			slot := chain.SlotAt(chain.PayoutDayOf("2027-01").Time())
			for i := range receipts {
				row := chain.PayoutRow{Payer: address(1), Payee: address(2 + i), Amount: 1}
				if name == "dated" {
					row.Day = chain.PayoutDayOf("2027-01")
				}
				terms, _ := row.Purchase(chain.PayoutPlan{}, slot.Second()+10, chain.Salt{1})
				receipts[i] = chain.Receipt{ID: terms.ID(chain.Hash{}), Purchase: terms}
			}
			parties := l.Resolve(nil, receipts)
			for b.Loop() {
				l.Execute(l.Base(), committee, slot, receipts, parties)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(receipts)), "ns/row")
		})
	}
}
