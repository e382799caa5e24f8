package encode

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"kestrel/api"
	"kestrel/chain"
)

func TestTheFastEncodersAgreeWithTheLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		id, acceptance, asOf := rapid.Make[chain.ID]().Draw(t, "id"), rapid.Make[api.Acceptance]().Draw(t, "acceptance"), rapid.Make[api.AsOf]().Draw(t, "as of")
		receipt := rapid.MakeCustom[api.Receipt](rapid.MakeConfig{Types: map[reflect.Type]*rapid.Generator[any]{
			reflect.TypeFor[*chain.Act](): rapid.SampledFrom([]*chain.Act{nil, {Version: 7, Change: &chain.Issue{To: chain.Address{1}, Amount: 1}}}).AsAny(),
		}}).Draw(t, "receipt")
		receipt.Index, receipt.Reference = 0, rapid.StringMatching(`[ -~]{0,64}|[ -~é注🍰\x{feff}]{0,16}`).Draw(t, "reference")
		slot := chain.Slot(rapid.Uint32().Draw(t, "slot"))
		if receipt.Time = api.TimeOf(slot); rapid.Bool().Draw(t, "ordinary") {
			receipt.Refunds = chain.ID{}
		}
		frame := &chain.Frame{Header: chain.Header{Slot: slot, Seq: receipt.Seq, Block: receipt.Block, Part: receipt.Part}, Receipts: []chain.Receipt{receipt.Receipt}}
		got := []string{string(Accepted(nil, id, acceptance, asOf)), string(Receipt(nil, frame, 0))}
		want := []string{string(Value(nil, api.Payment{ID: id, State: api.StateAccepted, Acceptance: &acceptance, AsOf: asOf})), string(Value(nil, receipt))}
		failure := api.Errorf(rapid.Make[api.Code]().Draw(t, "code"), "%s", rapid.SliceOf(rapid.Byte()).Draw(t, "message"))
		failure.Data = rapid.Make[api.Detail]().Draw(t, "detail")
		got = append(got, string(Error(nil, failure, asOf)))
		failure.Data.AsOf = &asOf
		want = append(want, string(Value(nil, failure)))
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("got %s\nwant %s", got, want)
		}
	})
}
