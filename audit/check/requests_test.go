package check

import (
	"encoding/json"
	"os"
	"testing"

	"kestrel/audit/wire"
)

func TestTheModelPaysRequestsAndRowsOnce(t *testing.T) {
	type vector struct {
		Request  wire.Bytes `json:"request_id"`
		Purchase wire.Purchase
	}
	var vectors struct {
		Requests struct {
			Marked []vector
			Payout vector
		}
	}
	text, _ := os.ReadFile("../../docs/vectors.json")
	if err := json.Unmarshal(text, &vectors); err != nil {
		t.Fatal(err)
	}
	for _, v := range append(vectors.Requests.Marked[:3], vectors.Requests.Payout) { // The fourth is reusable.
		if got := v.Purchase.Attempt(); got.Request != v.Request || !got.Allowed {
			t.Errorf("%+v is read as %+v", v, got)
		}
		m, slot := modelWith(v.Purchase.Payer, 100e6), 2*v.Purchase.Expiry-1
		first := m.execute(wire.Receipt{ID: v.Purchase.IDOn("first"), Purchase: v.Purchase}, slot)
		second := m.execute(wire.Receipt{ID: v.Purchase.IDOn("second"), Purchase: v.Purchase}, slot)
		if first.Outcome != "paid" || second.Reason != "already_paid" {
			t.Errorf("%+v is followed by %+v", first, second)
		}
	}
}
