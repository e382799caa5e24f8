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

func TestAGuardiansStopsDoNotHoldUpTheNewsOfItsRecovery(t *testing.T) {
	priority := func(change chain.KeyChange) int64 {
		p, err := chain.Purchase{Payer: chain.Address{1}, Payee: chain.Address{2}}.WithKeyChange(change)
		if err != nil {
			t.Fatal(err)
		}
		_, moved := webhookFor(p.Payee, &api.Receipt{Receipt: chain.Receipt{Purchase: p, Outcome: chain.Paid}})
		return priorityOf(moved)
	}
	recovery := priority(chain.KeyChange{Action: chain.RecoverAccount, Key: chain.Address{3}})
	for _, action := range []chain.KeyAction{chain.StopAccount, chain.ResumeAccount} {
		if got := priority(chain.KeyChange{Action: action}); got >= recovery || got <= priorityOf(1e15) {
			t.Errorf("%v has priority %d, and a recovery %d", action, got, recovery)
		}
	}
}
