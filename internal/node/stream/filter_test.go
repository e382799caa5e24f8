package stream

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel/api"
	"kestrel/chain"
)

// Every share tries every receipt, and so does each subscription that reads a backlog.
func BenchmarkScan(b *testing.B) {
	frame, random := &chain.Frame{Receipts: make([]chain.Receipt, 2500)}, rand.NewChaCha8([32]byte{})
	for i := range frame.Receipts {
		_, _ = random.Read(frame.Receipts[i].Payer[:])
		_, _ = random.Read(frame.Receipts[i].Payee[:])
	}
	for name, params := range map[string]api.SubscribeParams{
		"share": {Share: &api.Share{Of: 300}}, "account": {Accounts: []chain.Address{frame.Receipts[0].Payee}},
	} {
		f, _ := newFilter(&params, new(Subscriber))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f.scan([]*chain.Frame{frame})
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(frame.Receipts)), "ns/receipt")
		})
	}
}

func TestRepeatedAccountsMakeTheFilterOfTheDistinctOnes(t *testing.T) {
	two := []chain.Address{{2}, {1}}
	plain, _ := newFilter(&api.SubscribeParams{Accounts: slices.Clone(two)}, new(Subscriber))
	params := api.SubscribeParams{Accounts: slices.Repeat(two, mostAccounts/2)}
	repeated, _ := newFilter(&params, new(Subscriber))
	if repeated.key != plain.key || cap(params.Accounts) > 2*repeated.weight() {
		t.Errorf("a filter that is charged for %d accounts has room for %d", repeated.weight(), cap(params.Accounts))
	}
}

func TestASpreadAccountBringsItsShareNoReceipts(t *testing.T) {
	fee, own, other := chain.Address{1}, chain.Address{2}, chain.Address{19: 1}
	frame := new(chain.Frame)
	for _, ends := range [][2]chain.Address{{other, fee}, {other, own}, {own, fee}, {fee, other}} {
		frame.Receipts = append(frame.Receipts, chain.Receipt{Purchase: chain.Purchase{Payer: ends[0], Payee: ends[1]}})
	}
	for payers, want := range map[bool][]match{false: {{frame, 1}}, true: {{frame, 1}, {frame, 2}, {frame, 3}}} {
		f, _ := newFilter(&api.SubscribeParams{Share: &api.Share{Of: 2}, Payers: payers, Spread: []chain.Address{fee}}, new(Subscriber))
		if frames := []*chain.Frame{frame}; !slices.Equal(f.scan(frames), want) || !slices.Equal(payeesOf(frames).in(f), want) {
			t.Errorf("with payers %v it keeps %v", payers, f.scan(frames))
		}
	}
}
