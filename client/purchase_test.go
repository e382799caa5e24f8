package client_test

import (
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
)

func TestEqualOrdersAtOneInstantAreSeparatePurchases(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Run()
		order := client.Order{Payer: f.Address(0), Payee: chain.Address{0xca, 0xfe}, Amount: chain.Unit, Reference: "flat white"}
		// Of three made in a row, at least two share their second of expiry.
		purchases := make([]client.Purchase, 3)
		for i := range purchases {
			var err error
			purchases[i], err = f.Prepare(order)
			must(t, err)
		}
		for _, purchase := range purchases {
			_, err := f.pay(purchase, chain.Locked)
			must(t, err)
		}
		balance, err := f.Balance(f.ctx, order.Payee, chain.Locked)
		must(t, err)
		equal(t, balance.Balance, 3*chain.Unit)
	})
}

func TestAReferenceComesBackAsItWasWritten(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, 1)
		f.Run()
		for _, reference := range []string{"café", "order_123e4567-e89b-12d3-a456-426614174000", strings.Repeat("🍰", 16), `"<b>\`} {
			purchase, err := f.Prepare(client.Order{Payer: f.Address(0), Payee: f.Address(1), Amount: 1, Reference: reference})
			must(t, err)
			receipt, err := f.pay(purchase, chain.Provisional)
			must(t, err)
			equal(t, receipt.Reference, reference)
		}
	})
}
