package stream

import (
	"slices"
	"testing"

	"kestrel/api"
	"kestrel/chain"
)

func directoryOfShares(count uint32) directory {
	d := newDirectory()
	for index := range count {
		f, _ := newFilter(&api.SubscribeParams{Share: &api.Share{Index: index, Of: count}}, new(Subscriber))
		d.gather(f)
	}
	return d
}

// frameOfSales has a fee on most of its purchases.
func frameOfSales(count int) *chain.Frame {
	frame := &chain.Frame{Receipts: make([]chain.Receipt, count)}
	for i := range frame.Receipts {
		r := &frame.Receipts[i]
		if r.Purchase = (chain.Purchase{Payee: chain.Address{1, 19: byte(i)}, Amount: 100}); i%5 > 0 {
			r.Purchase = withFee(r.Purchase)
		}
	}
	return frame
}

func TestLiveSharesGetWhatTheyWouldFromABacklog(t *testing.T) {
	d, frames := directoryOfShares(6), []*chain.Frame{frameOfSales(2*pieceSize + 1), frameOfSales(0), frameOfSales(3)}
	d.match(frames)
	for a := range d.scanning {
		if got, want := a.matches(), a.scan(frames); len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("share %d has %d receipts, want %d", a.share.Index, len(got), len(want))
		}
	}
}

func BenchmarkMatchingShares(b *testing.B) {
	d, frames := directoryOfShares(6), []*chain.Frame{frameOfSales(10_000)}
	for b.Loop() {
		d.match(frames)
	}
}
