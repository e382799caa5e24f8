package client_test

import (
	"errors"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

func TestPaySaysWhyAKindRefusesItsTerms(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		split := f.prepare(10, chain.DefaultLifetime)
		terms, err := split.WithSale(chain.Sale{Parts: []chain.Part{{Payee: chain.Address{7}, Amount: 1}}})
		must(t, err)
		terms.Payee = chain.Address{7}
		split.Purchase = terms
		_, err = f.pay(split, chain.Final)
		if want := terms.Details.Kind().Admits(&terms, chain.LatestProtocol); err == nil || errors.Is(err, client.ErrExpired) || !strings.Contains(err.Error(), want.Error()) {
			t.Errorf("got %v, want %v", err, want)
		}
	})
}
