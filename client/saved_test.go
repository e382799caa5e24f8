package client_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

func isASCII(text []byte) bool {
	return !slices.ContainsFunc(text, func(b byte) bool { return b > 127 })
}

func decomposed(text []byte) []byte {
	return bytes.Replace(text, []byte(`\u00e9`), []byte(`e\u0301`), 1)
}

func TestASavedPurchaseIsCheckedAgainstItsID(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		key := f.AccountKeys[0]
		purchase, err := f.Prepare(client.Order{Payer: key.Account(), Payee: cafe, Amount: 30, Reference: "café 🍰"})
		must(t, err)
		saved, err := purchase.Save()
		must(t, err)
		equal(t, isASCII(saved), true)
		withoutID, err := json.Marshal(purchase) // as earlier releases saved it
		must(t, err)
		for _, text := range [][]byte{saved, withoutID} {
			var loaded client.Purchase
			must(t, json.Unmarshal(text, &loaded))
			_, err = f.Pay(f.ctx, key, loaded, chain.Final)
			must(t, err)
		}

		var altered client.Purchase
		must(t, json.Unmarshal(decomposed(saved), &altered))
		failures := []error{
			errorOf(f.Pay(f.ctx, key, altered, chain.Final)), errorOf(altered.Save()), errorOf(client.SignOffline(f.ctx, key, altered, 0)),
			errorOf(f.CancelPurchase(f.ctx, key, altered, chain.Final)),
		}
		for _, err := range f.Track(f.ctx, key, altered) {
			failures = append(failures, err)
		}
		for _, err := range failures {
			undecided, named := errors.AsType[*client.UndecidedError](err)
			if !errors.Is(err, client.ErrAltered) || client.SafeToPayAfresh(err) || named && undecided.ID != purchase.ID() {
				t.Errorf("got %v", err)
			}
		}
		equal(t, f.has(cafe), 30)
	})
}

func TestASavedRequestIsCheckedAgainstItsID(t *testing.T) {
	request := chain.Request{Payee: cafe, Amount: 30, Reference: "café", Expiry: 9, Salt: chain.Salt{1}}
	saved, err := json.Marshal(client.SavedRequest{Request: request})
	must(t, err)
	equal(t, isASCII(saved), true)
	withoutID, err := json.Marshal(request)
	must(t, err)
	for _, text := range [][]byte{saved, withoutID} {
		var loaded client.SavedRequest
		must(t, json.Unmarshal(text, &loaded))
		equal(t, loaded.Request, request)
	}
	equal(t, errors.Is(json.Unmarshal(decomposed(saved), new(client.SavedRequest)), client.ErrAltered), true)
}
