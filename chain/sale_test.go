package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

var sampleShop = NewKey(seed(0xc1))

// sales are a split, a hold with a fee, a capture that keeps it open, and the release of the rest.
func (s *sample) sales() (payments []Payment, afterCapture Hold) {
	shop, platform, processor := sampleShop.Public().Address(), Address{0xaa, 19: 1}, Address{0xbb, 19: 2}
	plain := Purchase{Payer: s.payer.Public().Address(), Payee: shop, Amount: 100 * Unit, Reference: "order 7", Expiry: 1_800_000_010, Salt: Salt{1, 2, 3, 4, 5, 6, 7, 8}}
	split := must(plain.WithSale(Sale{Parts: []Part{{platform, 10 * Unit}, {processor, Unit}}}))
	placed := must(plain.WithSale(Sale{Parts: []Part{{processor, Unit}}, HoldUntil: 1_800_086_400}))
	hold := Hold{
		ID: placed.ID(s.network.ID), Payer: plain.Payer, Payee: shop, Reference: plain.Reference,
		Until: 1_800_086_400, Amount: 100 * Unit, Held: 100 * Unit, Parts: placed.Sale().Parts,
	}
	plain.Payer, plain.Amount, plain.Reference = shop, 62_100_000, "night 1"
	capture := must(plain.WithCapture(Capture{Hold: hold.ID, From: hold.Payer, Parts: hold.PartsOf(plain.Amount), KeepOpen: true}))
	hold.Held -= plain.Amount
	hold.Captures = []PastCapture{{capture.ID(s.network.ID), plain.Amount, nameOfCapture(plain.Reference)}}
	plain.Amount, plain.Reference = 0, hold.Reference
	for i, p := range []Purchase{split, placed, capture, must(plain.WithRelease(hold.ID, hold.Payer))} {
		payments = append(payments, p.Sign(s.network.ID, 2, 7, []PrivateKey{s.payer, sampleShop}[i/2]))
	}
	return payments, hold
}

func (s *sample) saleVectors() object {
	payments, hold := s.sales()
	var vectors []object
	for _, p := range payments {
		receipt := p.Unexecuted()
		receipt.Outcome = Paid
		vectors = append(vectors, object{
			"nonce": p.Nonce, "encoded": Bytes(p.Append(nil)), "receipt": receipt, "leaf": receipt.Leaf(),
			"total": p.Total(), "postings": slices.AppendSeq([]Posting{}, receipt.Postings()),
		})
	}
	return object{"shop": keyVector(sampleShop), "payments": vectors, "record": hold.record(nil), "dues": dueVectors(payments[0].Sale().Parts)}
}

// dueVectors captures a hold of 100.00 in steps, of which the last two go wholly to its parts.
func dueVectors(parts []Part) (vectors []object) {
	hold := Hold{Amount: 100 * Unit, Held: 100 * Unit, Parts: parts}
	for _, taken := range []Amount{62_190_000, 4321, 37_785_679, 15_000, 5000} {
		before := object{"amount": hold.Amount, "held": hold.Held, "parts": parts}
		vectors = append(vectors, object{"hold": before, "taken": taken, "due": hold.PartsOf(taken)})
		hold.Held -= taken
	}
	return vectors
}

func TestThePurchasesAmountIsAlwaysWhatItsPayeeReceives(t *testing.T) {
	payments, _ := newSample().sales()
	for i, want := range []string{"89.00 of 100.00", "0.00 of 100.00", "61.48 of 62.10", "0.00 of 0.00"} {
		r := payments[i].Unexecuted()
		r.Outcome = Paid
		if received, _ := r.Flows(r.Payee); received != r.Amount || fmt.Sprint(received, " of ", r.Total()) != want {
			t.Errorf("the %s has the amount %v, and gives %v of %v", r.Kind().Name, r.Amount, received, r.Total())
		}
	}
}

func TestSalesThatNoStateCouldAllowAreRefused(t *testing.T) {
	plain, other := Purchase{Payee: Address{1}, Amount: 10, Expiry: 100}, Address{2}
	var nine []Part
	for i := range byte(MaxParts + 1) {
		nine = append(nine, Part{Address{3, i}, 1})
	}
	for name, sale := range map[string]Sale{
		"nothing for the payee": {Parts: []Part{{other, 10}}}, "an overflow": {Parts: []Part{{other, 2}, {Address{3}, maxAmount}}},
		"an empty part": {Parts: []Part{{other, 0}}}, "nobody's part": {Parts: []Part{{Address{}, 1}}}, "too many parts": {Parts: nine},
		"a payee twice": {Parts: []Part{{other, 1}, {other, 1}}}, "a part for the payee": {Parts: []Part{{plain.Payee, 1}}, HoldUntil: 200},
		"too long a hold": {HoldUntil: 101 + 31*86400},
	} {
		if _, err := plain.WithSale(sale); err == nil {
			t.Errorf("%s is allowed", name)
		}
	}
	largest := Sale{Parts: nine[:MaxParts], HoldUntil: 100 + 31*86400}
	if p, err := plain.WithSale(largest); err != nil || !reflect.DeepEqual(p.Sale(), largest) {
		t.Errorf("the largest sale gives %+v, %v", p.Sale(), err)
	}
}

// captureInSteps returns what each of the hold's parts has had after captures of these amounts.
func captureInSteps(t *testing.T, hold Hold, steps ...Amount) map[Address]Amount {
	had, shop := map[Address]Amount{}, Address{9}
	hold.ID, hold.Held = new(Purchase{Expiry: 1}).ID(Hash{}), hold.Amount
	for _, step := range steps {
		plain := Purchase{Payer: shop, Payee: shop, Amount: step, Reference: "step"}
		capture, err := plain.WithCapture(Capture{Hold: hold.ID, Parts: hold.PartsOf(step), KeepOpen: true})
		if err != nil || hold.Fits(&capture) != nil {
			t.Fatalf("%v of %+v cannot be captured: %v", step, hold, err)
		}
		for _, part := range capture.Capture().Parts {
			had[part.Payee] += part.Amount
		}
		hold.Held -= step
	}
	return had
}

func TestAHoldThatIsCapturedInSmallStepsPaysItsWholeFee(t *testing.T) {
	fee := Part{Address{1}, 300_000}
	steps := append(slices.Repeat([]Amount{300_000}, MaxOpenCaptures), 400_000)
	if had := captureInSteps(t, Hold{Amount: 10 * Unit, Parts: []Part{fee}}, steps...); had[fee.Payee] != fee.Amount {
		t.Errorf("the fee came to %v", had[fee.Payee])
	}
}

func TestWhatAHoldsPartsGetDependsOnlyOnTheTotalCaptured(t *testing.T) {
	const cent = Unit / 100
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		inCents, scale := random.IntN(3) == 0, Amount(1)<<random.IntN(46)
		draw := func() Amount {
			if inCents || random.IntN(3) > 0 {
				return (1 + Amount(random.Uint64N(uint64(scale)))) * cent
			}
			return 1 + Amount(random.Uint64N(uint64(scale*cent)))
		}
		hold := Hold{Amount: draw()}
		for i := range byte(1 + random.IntN(MaxParts)) {
			hold.Parts = append(hold.Parts, Part{Address{1, i}, draw()})
			hold.Amount += hold.Parts[i].Amount
		}
		var steps []Amount
		for total := Amount(0); total < hold.Amount; {
			left, least := hold.Amount-total, map[bool]Amount{true: cent, false: 1}[inCents]
			step := min(left, []Amount{least, draw(), draw(), max(left-least, least)}[random.IntN(4)])
			steps, total = append(steps, step), total+step
			had := captureInSteps(t, hold, steps...)
			if atOnce := captureInSteps(t, hold, total); !maps.Equal(had, atOnce) {
				t.Fatalf("seed %d: the steps %v pay %v, and their sum %v", seed, steps, had, atOnce)
			}
			for i, part := range hold.Parts {
				got, exact := had[part.Payee], float64(part.Amount)*float64(total)/float64(hold.Amount)
				if math.Abs(float64(got)-exact) > float64(i+1)*1.05*float64(cent) || inCents && got%cent != 0 || total == hold.Amount && got != part.Amount {
					t.Fatalf("seed %d: %v of %v pays %v of a part of %v", seed, total, hold.Amount, got, part.Amount)
				}
			}
		}
	}
}

func TestTheFullestHoldFitsARecordAndCanStillBeClosed(t *testing.T) {
	payments, hold := newSample().sales()
	hold.Reference, hold.Held, hold.Captures = string(bytes.Repeat([]byte("x"), MaxReference)), hold.Amount, make([]PastCapture, MaxOpenCaptures)
	if err := hold.Fits(&payments[2].Purchase); !errors.Is(err, ErrTooManyCaptures) {
		t.Errorf("one more capture gives %v", err)
	}
	if hold.Held, hold.Parts = payments[2].Total(), nil; hold.Fits(&payments[2].Purchase) != nil {
		t.Error("a capture of all the rest does not fit")
	}
	if hold.Parts = make([]Part, MaxParts); len(hold.record(nil).Value) > MaxRecordValue {
		t.Error("the record is too large")
	}
}

func TestJSONWithDetailsThatCannotBeReadIsRefused(t *testing.T) {
	payments, _ := newSample().sales()
	for _, text := range []string{
		`{"kind": "hold", "raw": "0xf000"}`, `{"kind": "sale", "raw": "0x0100"}`, `{"kind": "sale", "raw": "0x010100"}`, `{"kind": "purchase", "raw": "0x00"}`, `{}`,
		string(bytes.Replace(must(json.Marshal(payments[1].Details)), []byte("hold"), []byte("sale"), 1)),
	} {
		if json.Unmarshal([]byte(text), new(Details)) == nil {
			t.Errorf("%s was read", text)
		}
	}
}

func FuzzAPaymentWithDetailsHasOneEncoding(f *testing.F) {
	payments, _ := newSample().sales()
	for _, p := range payments {
		f.Add(p.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		read, err := Decode[Payment](data)
		if err != nil {
			return
		}
		_ = read.Kind().Admits(&read.Purchase, LatestProtocol) // It must not panic.
		if receipt := read.Unexecuted(); !bytes.Equal(read.Append(nil), data) || len(slices.Collect(receipt.Legs())) == 0 {
			t.Errorf("%x was read as %+v", data, read)
		}
	})
}

func FuzzAHoldsRecordHasOneEncoding(f *testing.F) {
	_, sample := newSample().sales()
	f.Add([]byte(sample.record(nil).Value))
	f.Fuzz(func(t *testing.T, value []byte) {
		hold, err := ReadHold(Record{Key: HoldKey(sample.ID), Value: value})
		if err == nil && (!bytes.Equal(hold.record(nil).Value, value) || len(hold.PartsOf(hold.Held)) > len(hold.Parts)) {
			t.Errorf("%x was read as %+v", value, hold)
		}
	})
}

func TestRaisingOnePartOfACaptureDoesNotLetAnotherExceedItsDue(t *testing.T) {
	shop, fee, tip := Address{9}, Address{1}, Address{2}
	hold := Hold{ID: new(Purchase{Expiry: 1}).ID(Hash{}), Amount: 100, Held: 100, Parts: []Part{{fee, 10}, {tip, 10}}}
	for given, want := range map[Amount]error{4: errPartsLeftOut, 5: nil, 6: errPartsOverpaid} {
		capture, err := Purchase{Payer: shop, Payee: shop, Amount: 50}.WithCapture(Capture{Hold: hold.ID, Parts: []Part{{fee, given}, {tip, 20}}, Raised: 1})
		if err != nil {
			t.Fatal(err)
		}
		if got := hold.Fits(&capture); !errors.Is(got, want) {
			t.Errorf("a fee of %d gives %v, want %v", given, got, want)
		}
	}
}
