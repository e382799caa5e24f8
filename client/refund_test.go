package client_test

import (
	"errors"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/client"
)

func TestPayNeverPassesOffARivalRefundAsItsOwn(t *testing.T) {
	f := start(t, 1)
	f.Run()
	first := f.prepare(5, 50*time.Second)
	first.Refunds = f.prepare(8, 0).ID()
	rival := first
	rival.Amount = 6
	_, err := f.pay(first, chain.Locked)
	must(t, err)
	_, err = f.pay(rival, chain.Provisional)
	if lost, ok := errors.AsType[*client.SupersededError](err); !ok || lost.By.Purchase != first.Purchase {
		t.Fatalf("got %v, want word of the first refund", err)
	}
}
