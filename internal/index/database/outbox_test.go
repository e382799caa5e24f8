package database

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
)

func TestAnExpiryKeepsItsIDOnlyWithItsFigures(t *testing.T) {
	id := func(sequence uint64, captured chain.Amount) string {
		hold := api.IndexedPayment{Level: chain.Final, Hold: &api.HoldStatus{State: api.HoldExpired, Amount: 100, Captured: captured, Released: 100 - captured}}
		return messageID("ep", &api.Webhook{Type: api.WebhookHoldExpired, Sequence: sequence, Payment: &hold})
	}
	for _, captured := range []chain.Amount{0, 10, 30} {
		if same := id(1, 30) == id(2, captured); same != (captured == 30) {
			t.Errorf("with %d captured in place of 30, the same id: %v", captured, same)
		}
	}
}
