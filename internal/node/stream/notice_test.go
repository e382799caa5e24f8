package stream

import (
	"reflect"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"pgregory.net/rapid"

	"kestrel/api"
	"kestrel/api/compact"
	"kestrel/chain"
)

func withFee(p chain.Purchase) chain.Purchase {
	p, _ = p.WithSale(chain.Sale{Parts: []chain.Part{{Payee: chain.Address{9}, Amount: 1}}})
	return p
}

func anyReceipt(t *rapid.T) chain.Receipt {
	r := rapid.MakeCustom[chain.Receipt](rapid.MakeConfig{Types: map[reflect.Type]*rapid.Generator[any]{
		reflect.TypeFor[*chain.Act]():      rapid.SampledFrom([]*chain.Act{nil, nil, {Version: 7, Change: &chain.Issue{To: chain.Address{1}, Amount: 1}}}).AsAny(),
		reflect.TypeFor[*chain.Transfer](): rapid.Just[*chain.Transfer](nil).AsAny(),
		reflect.TypeFor[chain.Address]():   rapid.SampledFrom([]chain.Address{{}, {1}, {19: 2}}).AsAny(),
		reflect.TypeFor[chain.ID]():        rapid.SampledFrom([]chain.ID{{}, {1}, {31: 2}}).AsAny(),
		reflect.TypeFor[chain.Outcome]():   rapid.SampledFrom([]chain.Outcome{chain.Paid, chain.Declined, chain.Void}).AsAny(),
		reflect.TypeFor[chain.Reason]():    rapid.SampledFrom(append(chain.Reasons(), 0)).AsAny(),
		reflect.TypeFor[chain.Details]():   rapid.SampledFrom([]chain.Details{{}, withFee(chain.Purchase{Amount: 100}).Details}).AsAny(),
	}})
	return r.Draw(t, "receipt")
}

// decodeBody reads a notification's body as a client does.
func decodeBody(body []byte) (event api.Event, err error) {
	text, receipts, binary := compact.SplitEvent(body)
	if !binary {
		text = body
	}
	if err = json.Unmarshal(text[:len(text)-len("}}")], &event); err == nil && binary {
		event.Receipts, err = compact.ReadReceipts(receipts, event.Receipts)
	}
	return event, err
}

func TestACompactEventSaysWhatItsJSONSays(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := &notice{event: api.Event{Type: api.EventRevoked, Cursor: "a\nb"}}
		for seq := range rapid.Uint64Range(1, 3).Draw(t, "partial blocks") {
			receipts := rapid.SliceOfN(rapid.Custom(anyReceipt), 0, 5).Draw(t, "receipts")
			receipts = slices.Repeat(receipts, rapid.SampledFrom([]int{1, pieceSize / 3}).Draw(t, "copies"))
			n.frames = append(n.frames, &chain.Frame{Header: chain.Header{Seq: 300 + seq, Block: 60 + seq, Part: uint8(seq), Slot: chain.Slot(seq << 31)}, Receipts: receipts})
		}
		matches := (&filter{share: api.Share{Of: 1}}).scan(n.frames)
		want, err := decodeBody(n.body(&filter{}, matches))
		if err != nil || len(want.Receipts) != len(matches) {
			t.Fatalf("the JSON has %d of %d receipts: %v", len(want.Receipts), len(matches), err)
		}
		if got, err := decodeBody(n.body(&filter{compact: true}, matches)); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v\nwant %+v", got, err, want)
		}
	})
}

// BenchmarkFeeAccount encodes and decodes the event of an account that has a part in 8,000 payments.
func BenchmarkFeeAccount(b *testing.B) {
	frame := &chain.Frame{Receipts: make([]chain.Receipt, 8000)}
	for i := range frame.Receipts {
		sale := chain.Purchase{Payee: chain.Address{1, byte(i)}, Amount: 30 * chain.Unit, Reference: "order 1234567", Expiry: 1 << 30}
		frame.Receipts[i] = chain.Receipt{Purchase: withFee(sale), Outcome: chain.Paid}
	}
	for name, f := range map[string]*filter{"json": {share: api.Share{Of: 1}}, "compact": {share: api.Share{Of: 1}, compact: true}} {
		n, matches := &notice{event: api.Event{Type: api.EventPartial}}, f.scan([]*chain.Frame{frame})
		body := n.body(f, matches)
		b.Run(name+"/encode", func(b *testing.B) {
			for b.Loop() {
				n.body(f, matches)
			}
			b.ReportMetric(float64(len(body)/len(matches)), "bytes/receipt")
		})
		b.Run(name+"/decode", func(b *testing.B) {
			for b.Loop() {
				if _, err := decodeBody(body); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
