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
		answer := api.Payment{State: api.StateLocked, Proof: rapid.Make[*chain.ReceiptProof]().Draw(t, "proof")}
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
