package ledger_test

import (
	"encoding/binary"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

// Each block has 50,000 purchases that all pay a till's request. Only the work after execution is timed.
func BenchmarkFinalizeRequests(b *testing.B) {
	l, receipts := ledger.New(richOpening(60_000), new(chain.Governance)), plainPayments(60_000, 50_000)
	committee, slot := &chain.Committee{Protocol: chain.LatestProtocol}, now
	for b.Loop() {
		b.StopTimer()
		for i := range receipts {
			r := &receipts[i]
			copy(r.Salt[:], binary.BigEndian.AppendUint32([]byte(chain.RequestMark+string(rune(slot%2))), uint32(i)))
			r.Expiry = slot.Second() + 2
			r.ID = r.Purchase.ID(chain.Hash{})
		}
		layer := l.Execute(l.Base(), committee, slot, receipts, nil)
		slot++
		b.StartTimer()
		l.Finalize(layer)
		l.Root(chain.Hash{})
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(receipts)), "ns/payment")
}
