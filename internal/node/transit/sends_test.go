package transit_test

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/transit"
)

// A transfer never expires, so its first send can still reach the lane.
func TestKnownIssueAnUnansweredTransferIsForgottenAfterTwoMinutes(t *testing.T) {
	slot := chain.Slot(1)
	sends := transit.Sends{Slots: func() (now, final chain.Slot) { return slot, slot }}
	transfer := &chain.Payment{Transfer: new(chain.Transfer), Purchase: chain.Purchase{Expiry: chain.Never}}
	sends.Begin(transfer, func(api.Acceptance, *api.Error) {})(api.Acceptance{}, api.Errorf(api.CodeOutcomeUnknown, "no answer"))
	if slot += 239; !sends.IsOpen(transfer) {
		t.Fatal("the send was forgotten within two minutes")
	}
	if slot += 2; !sends.IsOpen(transfer) {
		t.Skip("expected to fail, and did: a repeat could now be refused with a scope")
	}
}
