package encode

import (
	"bytes"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"pgregory.net/rapid"

	"kestrel/api"
	"kestrel/chain"
)

func TestAProvenPaymentHasTheLibrarysMembers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		answer := api.Payment{
			State: api.StateLocked, Scope: rapid.Make[api.Scope]().Draw(t, "scope"), Acceptance: rapid.Make[*api.Acceptance]().Draw(t, "acceptance"),
			Proof: rapid.Make[*chain.ReceiptProof]().Draw(t, "proof"), Cursor: rapid.Make[api.Cursor]().Draw(t, "cursor"),
			Revoked: rapid.Bool().Draw(t, "revoked"), AsOf: rapid.Make[api.AsOf]().Draw(t, "as of"),
		}
		if rapid.Bool().Draw(t, "settled") {
			answer.Receipt = &api.Receipt{Receipt: chain.Receipt{ID: chain.ID{1}, Outcome: chain.Paid}, Seq: 2, Block: 3, Part: 4, Index: 5, Time: 6}
		}
		got, want := jsontext.Value(Payment(nil, answer)), jsontext.Value(Value(nil, answer))
		for _, text := range []*jsontext.Value{&got, &want} {
			if err := text.Format(jsontext.ReorderRawObjects(true)); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.Equal(got, want) {
			t.Fatalf("got %s\nwant %s", got, want)
		}
	})
}
