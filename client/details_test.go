package client_test

import (
	"encoding/json"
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

func TestAProgramThatKnowsNoDetailsCannotReadASavedSplit(t *testing.T) {
	plain := client.Purchase{ChainID: chain.Hash{1}, Purchase: chain.Purchase{Payee: cafe, Amount: 10, Expiry: 5, Salt: chain.Salt{1}}}
	terms, err := plain.WithSale(chain.Sale{Parts: []chain.Part{{Payee: chain.Address{7}, Amount: 1}}})
	must(t, err)
	for _, purchase := range []client.Purchase{plain, {ChainID: plain.ChainID, Purchase: terms}} {
		saved, err := purchase.Save()
		must(t, err)
		equal(t, strings.Contains(string(saved), `"salt":"0x0100000000000000"`), purchase == plain) // It reads no other form.
		earlier, err := json.Marshal(purchase)
		must(t, err)
		for _, text := range [][]byte{saved, earlier} {
			var restored client.Purchase
			must(t, json.Unmarshal(text, &restored))
			must(t, restored.CheckSaved())
			restored.SavedID = chain.ID{}
			equal(t, restored, purchase)
		}
	}
}

func TestAStructThatEmbedsAPurchaseKeepsItsOtherFields(t *testing.T) {
	type order struct {
		client.Purchase
		Table int
	}
	saved, err := json.Marshal(order{Table: 7})
	must(t, err)
	var restored order
	must(t, json.Unmarshal(saved, &restored))
	equal(t, restored.Table, 7)
}
