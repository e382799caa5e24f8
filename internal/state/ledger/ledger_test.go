package ledger_test

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

// Slot now is the first of second 1000.
const now chain.Slot = 2000

// opening gives 100 to each of the accounts numbered from 1.
func opening(accounts int) *ledger.Opening {
	var rows []byte
	for i := range accounts {
		rows = ledger.AppendRow(rows, address(i+1), 100)
	}
	o, err := ledger.NewOpening(rows)
	if err != nil {
		panic(err)
	}
	return o
}

func address(i int) chain.Address { return chain.Address{byte(i >> 8), byte(i)} }

func payment(payer, payee int, amount chain.Amount, expiry chain.Expiry) chain.Receipt {
	p := chain.Purchase{Payer: address(payer), Payee: address(payee), Amount: amount, Expiry: expiry}
	return chain.Receipt{ID: p.ID(chain.Hash{}), Purchase: p}
}

func TestExecute(t *testing.T) {
	pay := func(payer, payee int, amount chain.Amount, want chain.Outcome) chain.Receipt {
		r := payment(payer, payee, amount, 1010)
		if r.Outcome = want; want == chain.Declined {
			r.Reason = chain.InsufficientFunds
		}
		return r
	}
	expiring := func(expiry chain.Expiry, want chain.Outcome) chain.Receipt {
		r := payment(1, 2, 1, expiry)
		r.Outcome = want
		return r
	}
	transfer := func(r chain.Receipt) chain.Receipt {
		r.Transfer = new(chain.Transfer)
		return r
	}
	const paid, declined, duplicate, void = chain.Paid, chain.Declined, chain.Duplicate, chain.Void
	for _, c := range []struct {
		name     string
		receipts []chain.Receipt
		balances []chain.Amount // of the accounts that exist afterwards, from 1
	}{
		{"a payment", []chain.Receipt{pay(1, 2, 30, paid)}, []chain.Amount{70, 130}},
		{"all the payer has", []chain.Receipt{pay(1, 2, 100, paid)}, []chain.Amount{0, 200}},
		{"a decline harms no neighbour", []chain.Receipt{pay(1, 2, 60, paid), pay(1, 2, 41, declined), pay(1, 2, 40, paid)}, []chain.Amount{0, 200}},
		{"the largest amount", []chain.Receipt{pay(1, 2, math.MaxUint64, declined)}, []chain.Amount{100, 100}},
		{"a payer without an account", []chain.Receipt{pay(3, 1, 1, declined)}, []chain.Amount{100, 100}},
		{"a new account can spend at once", []chain.Receipt{pay(1, 3, 30, paid), pay(3, 2, 10, paid)}, []chain.Amount{70, 110, 20}},
		{"a decline opens no account", []chain.Receipt{pay(1, 3, 101, declined)}, []chain.Amount{100, 100}},
		{"paying oneself", []chain.Receipt{pay(1, 1, 100, paid), pay(1, 1, 101, declined)}, []chain.Amount{100, 100}},
		{"a repeat", []chain.Receipt{pay(1, 2, 30, paid), pay(1, 2, 30, duplicate)}, []chain.Amount{70, 130}},
		{"a decline uses up the id", []chain.Receipt{pay(1, 2, 150, declined), pay(2, 1, 99, paid), pay(1, 2, 150, duplicate)}, []chain.Amount{199, 1}},
		{"a zero amount", []chain.Receipt{pay(1, 3, 0, void), pay(1, 3, 0, void)}, []chain.Amount{100, 100}},
		{"the zero address", []chain.Receipt{pay(1, 0, 30, void), transfer(pay(1, 0, 30, void)), transfer(pay(1, 0, 0, paid))}, []chain.Amount{100, 100}},
		{"the edges of a lifetime", []chain.Receipt{expiring(1000, void), expiring(1001, paid), expiring(1060, paid), expiring(1061, void)}, []chain.Amount{98, 102}},
	} {
		t.Run(c.name, func(t *testing.T) {
			l, got := ledger.New(opening(2), new(chain.Governance)), slices.Clone(c.receipts)
			layer := l.Execute(l.Base(), nil, now, got, nil)
			if !slices.Equal(got, c.receipts) {
				t.Errorf("got %v, want %v", got, c.receipts)
			}
			var balances []chain.Amount
			for i := 1; i <= 3; i++ {
				if balance, exists := l.Balance(layer, address(i)); exists {
					balances = append(balances, balance)
				}
			}
			if !slices.Equal(balances, c.balances) {
				t.Errorf("the balances are %d, want %d", balances, c.balances)
			}
		})
	}
}

func TestOpeningRejects(t *testing.T) {
	one := slices.Clip(ledger.AppendRow(nil, address(1), 1<<63))
	for name, rows := range map[string][]byte{
		"half a row":        one[:20],
		"a repeat":          ledger.AppendRow(one, address(1), 0),
		"a wrong order":     ledger.AppendRow(one, address(0), 0),
		"too much in total": ledger.AppendRow(one, address(2), 1<<63),
	} {
		if _, err := ledger.NewOpening(rows); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

// encode returns an image's manifest and its pieces, and calls between before each of them.
func encode(image *ledger.Image, between func()) (manifest []byte, pieces [][]byte) {
	var lock sync.Mutex
	for i := range image.Manifest().Pieces {
		between()
		piece, ok := image.AppendNext(slices.Clone(image.Shared(i, &lock)), &lock)
		if described := image.Manifest().Pieces[i]; !ok || len(piece) != described.Shared+described.Own {
			panic("the piece is not of the size that the manifest states")
		}
		pieces = append(pieces, piece)
	}
	return image.Manifest().Append(nil), pieces
}

func load(o *ledger.Opening, closing *chain.Header, manifest []byte, pieces [][]byte) (*ledger.Ledger, error) {
	d := chain.NewDecoder(manifest)
	m := ledger.ReadManifest(d, o)
	if err := d.Finish(); err != nil {
		return nil, err
	}
	loader := ledger.NewLoader(o, m)
	for i, piece := range pieces {
		if err := loader.Add(i, piece); err != nil {
			return nil, err
		}
	}
	loaded := loader.Ledger(closing)
	stated, _ := m.Root(chain.Hash{})
	if root, _ := loaded.Root(chain.Hash{}); root != stated {
		panic("the ledger does not have its manifest's root")
	}
	return loaded, nil
}

func TestACaptureClosesTheImageBefore(t *testing.T) {
	l := ledger.New(opening(2), new(chain.Governance))
	image := l.Capture()
	l.Capture()
	if _, ok := image.AppendNext(nil, new(sync.Mutex)); ok {
		t.Error("it still encodes, though nothing keeps it as it was")
	}
}

func FuzzPiece(f *testing.F) {
	l := ledger.New(opening(20), new(chain.Governance))
	l.Finalize(l.Execute(l.Base(), nil, now, []chain.Receipt{payment(1, 30, 5, 1010), payment(2, 3, 500, 1011)}, nil))
	manifest, pieces := encode(l.Capture(), func() {})
	for i, piece := range pieces {
		f.Add(uint8(i), piece)
	}
	f.Fuzz(func(t *testing.T, which uint8, piece []byte) {
		altered, i := slices.Clone(pieces), int(which)%len(pieces)
		altered[i] = piece
		if _, err := load(opening(20), &chain.Header{Seq: 1, Slot: now}, manifest, altered); (err == nil) != bytes.Equal(piece, pieces[i]) {
			t.Fatalf("loading returned %v", err)
		}
	})
}

func FuzzOpening(f *testing.F) {
	f.Add(opening(9).Rows())
	f.Fuzz(func(t *testing.T, rows []byte) {
		o, err := ledger.NewOpening(rows)
		for i := 0; err == nil && i < o.Len(); i++ {
			if found, ok := o.Find(o.Address(i)); !ok || found != i {
				t.Fatalf("account %d is found at %d, %v", i, found, ok)
			}
		}
	})
}

func plainPayments(accounts, count int) []chain.Receipt {
	receipts := make([]chain.Receipt, count)
	for i := range receipts {
		receipts[i] = payment(1+i*7919%accounts, 1+i*i%accounts%(1+i%3*accounts), 1, 1010) // A third go to one shop.
	}
	return receipts
}

func TestAPlainPaymentAllocatesNothing(t *testing.T) {
	l, receipts := ledger.New(opening(5000), new(chain.Governance)), plainPayments(5000, 2500)
	parties := l.Resolve(nil, receipts)
	allocations := testing.AllocsPerRun(3, func() {
		l.Execute(l.Base(), nil, now, receipts, parties)
		for i := range receipts {
			r := &receipts[i]
			if in, _ := r.Flows(r.Payee); in != 1 || !r.Consistent(chain.Hash{}) || r.Leaf() == (chain.Hash{}) {
				t.Fatalf("payment %d is %v", i, r.Outcome)
			}
		}
	})
	if allocations > 50 {
		t.Errorf("%d payments took %v allocations", len(receipts), allocations)
	}
}

func BenchmarkExecute(b *testing.B) {
	l, receipts := ledger.New(opening(60_000), new(chain.Governance)), plainPayments(60_000, 2500)
	parties := l.Resolve(nil, receipts)
	for b.Loop() {
		l.Execute(l.Base(), nil, now, receipts, parties)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(receipts)), "ns/payment")
}

func TestAnImageKeepsTheBucketsThatTheLedgerForgets(t *testing.T) {
	o := opening(100)
	l := ledger.New(o, new(chain.Governance))
	second := func(slot chain.Slot) {
		receipts := make([]chain.Receipt, 50)
		for i := range receipts {
			receipts[i] = payment(i+1, i+2, 1, slot.Second()+1)
		}
		l.Finalize(l.Execute(l.Base(), nil, slot, receipts, nil))
	}
	second(now)
	want, _ := l.Root(chain.Hash{})
	image := l.Capture()
	for i := range chain.Slot(3) {
		second(now + 2 + 2*i)
	}
	for range image.Manifest().Pieces {
		image.AppendNext(nil, new(sync.Mutex))
	}
	if got, _ := image.Manifest().Root(chain.Hash{}); got != want {
		t.Error("later purchases have changed the image")
	}
}
