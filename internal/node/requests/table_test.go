package requests

import (
	"encoding/binary"
	"hash/maphash"
	"testing"

	"kestrel/chain"
)

// fullFrame is a partial block of a chain that carries 250,000 payments a second.
func fullFrame() *chain.Frame {
	frame := &chain.Frame{Receipts: make([]chain.Receipt, 25_000)}
	for i := range frame.Receipts {
		r := &frame.Receipts[i]
		r.Outcome, r.Reference = chain.Paid+chain.Outcome(i%2), "order 0123456789"
		binary.BigEndian.PutUint64(r.Salt[:], 1<<63|uint64(i))
	}
	return frame
}

func TestATableFindsEveryReceiptAndFewOthers(t *testing.T) {
	seed, frame, others := maphash.MakeSeed(), fullFrame(), 0
	table := newTable(seed, frame)
	for i := range frame.Receipts {
		r, found := &frame.Receipts[i], false
		request, _, _ := r.Request()
		for index, paid := range table.candidates(keyOf(seed, &request), r.Outcome != chain.Paid) {
			if index == i {
				found = paid == (r.Outcome == chain.Paid)
			} else {
				others++
			}
		}
		if !found {
			t.Fatalf("receipt %d is missing, or has the wrong outcome", i)
		}
	}
	if others > 100 { // About one is to be expected.
		t.Errorf("%d candidates had another key", others)
	}
}

func BenchmarkTable(b *testing.B) {
	seed, frame := maphash.MakeSeed(), fullFrame()
	for i := range frame.Receipts { // A fee makes the key dearer.
		r := &frame.Receipts[i]
		r.Payee, r.Expiry, r.Amount, r.Salt = chain.Address{2}, 1000, 100, chain.Salt(append([]byte(chain.RequestMark), r.Salt[:]...))
		r.Purchase, _ = r.WithSale(chain.Sale{Parts: []chain.Part{{Payee: chain.Address{1}, Amount: 1}}})
		if _, _, isAttempt := r.Request(); !isAttempt {
			b.Fatal("a sale is no attempt")
		}
	}
	for b.Loop() {
		newTable(seed, frame)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(frame.Receipts)), "ns/payment")
}
