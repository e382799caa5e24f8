package cli

import (
	"errors"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

func TestAStaleIndexsNoSaysThatItIsStale(t *testing.T) {
	for _, stale := range []bool{false, true} {
		err := explainIndex(&api.IndexError{Reason: api.IndexNotFound, AsOf: &api.IndexAsOf{Stale: stale}})
		if exit, _ := errors.AsType[exitError](err); (exit.code == exitStale) != stale || strings.Contains(err.Error(), "behind") != stale {
			t.Errorf("stale is %v, and it exits with %d: %v", stale, exit.code, err)
		}
	}
}

func TestAHistoryDoesNotShowACancellationAsAPayment(t *testing.T) {
	shop, row := chain.Address{1}, api.IndexedPayment{Level: chain.Final}
	var err error
	row.Purchase, err = chain.Request{Payee: shop, Amount: 1, Since: 50, Expiry: 100, Salt: chain.Salt([]byte(chain.RequestMark + "order"))}.Cancellation(100, chain.Salt{2})
	row.Outcome = chain.Paid
	text := describePage(&api.PaymentPage{Payments: []api.IndexedPayment{row}}, func(*api.IndexedPayment) chain.Address { return shop }, time.UTC)
	if err != nil || !strings.Contains(text, "final cancel_request") {
		t.Errorf("got %v, and the list\n%s", err, text)
	}
}
