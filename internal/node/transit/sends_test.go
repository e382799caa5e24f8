package transit_test

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/transit"
)

func TestAnUnansweredTransferIsNeverRefused(t *testing.T) {
	slot := chain.Slot(1)
	sends := sendsAt(&slot)
	transfer := &chain.Payment{Transfer: new(chain.Transfer), Purchase: chain.Purchase{Expiry: chain.Never}}
	sendUnanswered(&sends, transfer)
	if slot += 239; !sends.IsOpen(transfer) {
		t.Fatal("the send was forgotten within two minutes")
	}
	slot += 1_000_000
	other := *transfer
	other.ID[9]++
	for payment, open := range map[*chain.Payment]bool{transfer: true, &other: false} {
		sends.Begin(payment, func(_ api.Acceptance, refusal *api.Error) {
			if doubted := refusal.Data.Scope == ""; doubted != open || sends.IsOpen(payment) != open {
				t.Errorf("days later, the transfer %v gets %+v", payment.ID, refusal)
			}
		})(api.Acceptance{}, api.Refusef(api.CodeInsufficientFunds, "insufficient funds"))
	}
}

func TestAnUnansweredSendIsOpenUntilItsPurchaseExpires(t *testing.T) {
	slot := chain.Slot(1)
	sends := sendsAt(&slot)
	payment := &chain.Payment{Purchase: chain.Purchase{Expiry: 50}}
	sendUnanswered(&sends, payment)
	if slot = payment.Expiry.LastSlot() - 1; !sends.IsOpen(payment) {
		t.Error("the send is forgotten while it can execute")
	}
	if slot++; sends.IsOpen(payment) {
		t.Error("the send is open after its last slot is final")
	}
}

func TestAFullTableRefusesNoRepeatAndEmptiesInTwoMinutes(t *testing.T) {
	slot := chain.Slot(1)
	sends := sendsAt(&slot)
	payment := &chain.Payment{Purchase: chain.Purchase{Expiry: chain.Never}}
	for ; payment.Nonce < 1_200_000; payment.Nonce++ {
		sendUnanswered(&sends, payment)
	}
	scopeOfRepeat := func() (scope api.Scope) {
		sends.Begin(payment, func(_ api.Acceptance, refusal *api.Error) { scope = refusal.Data.Scope })(api.Acceptance{}, api.Refusef(api.CodeCutOff, "no upstream"))
		return scope
	}
	if sendUnanswered(&sends, payment); scopeOfRepeat() != "" || !sends.IsOpen(payment) {
		t.Error("a repeat is refused while the first send may execute")
	}
	if slot += 240; scopeOfRepeat() != api.ScopeSend {
		t.Error("the table never empties")
	}
}

// The first send did not fit and the repeat did. The first may have executed while the repeat was on its way.
func TestARepeatInFlightOutlivesTheEntryOfAFullTable(t *testing.T) {
	slot := chain.Slot(1)
	sends := sendsAt(&slot)
	payment := &chain.Payment{Purchase: chain.Purchase{Expiry: 5}}
	for ; payment.Nonce < 1_200_000; payment.Nonce++ {
		sendUnanswered(&sends, payment)
	}
	payment.Expiry = 50
	sendUnanswered(&sends, payment)
	slot = 20
	reply := sends.Begin(payment, func(_ api.Acceptance, refusal *api.Error) {
		if refusal.Data.Scope != "" {
			t.Error("the repeat is refused")
		}
	})
	slot = 100
	sends.Begin(payment, func(api.Acceptance, *api.Error) {}) // sweeps the shard
	reply(api.Acceptance{}, api.Refusef(api.CodeCutOff, "no upstream"))
}

func sendUnanswered(sends *transit.Sends, payment *chain.Payment) {
	sends.Begin(payment, func(api.Acceptance, *api.Error) {})(api.Acceptance{}, &api.Error{Code: api.CodeOutcomeUnknown})
}

func sendsAt(slot *chain.Slot) transit.Sends {
	read := func() chain.Slot { return *slot }
	return transit.Sends{Now: read, Final: read}
}
