package main

import (
	"errors"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/exampletest"
	"kestrel/internal/lab/memnet"
)

func TestALinkIsPaidOnceTheNextDay(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		network, ctx := exampletest.Start(t), t.Context()
		links := [2]string{}
		for i := range links {
			links[i], _ = invoice(ctx, network.After(0), chain.Address{1})
		}
		request, err := chain.ParseRequest(links[0])
		if err != nil {
			t.Fatal(err)
		}
		for payer, want := range []error{nil, client.ErrDeclined} {
			if _, err := network.After(day).PayRequest(ctx, network.AccountKeys[payer], request, client.PayOptions{Extra: 2 * chain.Unit}); !errors.Is(err, want) {
				t.Fatalf("payer %d: %v", payer, err)
			}
		}
		shop := network.After(7 * day)
		for i, want := range []string{"Paid 42.00, of which 2.00 is a tip.", "Nobody paid, so it is safe to send a new link."} {
			if got, err := outcome(ctx, shop, links[i]); got != want {
				t.Errorf("got %q and %v", got, err)
			}
		}
	})
}
