package simcard_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/client/simcard"
	"kestrel/internal/apdu"
)

type exchange struct{ Command, Response chain.Bytes }

type vectors struct {
	Secret  chain.Hash
	Key     chain.P256Key `json:"public_key"`
	Account chain.Address
	Select  exchange
	Taps    []struct{ Sign []exchange }
	Refused map[string][]exchange
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func load() vectors {
	var all struct {
		Version5 struct{ Cards vectors } `json:"version_5"`
	}
	must(0, json.Unmarshal(must(os.ReadFile("../../docs/vectors.json")), &all))
	return all.Version5.Cards
}

func (v *vectors) card() *simcard.Card {
	return must(simcard.New(must(ecdsa.ParseRawPrivateKey(elliptic.P256(), v.Secret[:])), v.Account))
}

func play(t *testing.T, card *simcard.Card, exchanges ...exchange) {
	t.Helper()
	for _, e := range exchanges {
		if got := must(card.Transmit(e.Command)); !bytes.Equal(got, e.Response) {
			t.Fatalf("%X got %X, want %X", []byte(e.Command), got, []byte(e.Response))
		}
	}
}

func TestTheCardAnswersAsTheVectorsSay(t *testing.T) {
	v := load()
	if len(v.Taps) != 3 || len(v.Refused) != 3 {
		t.Fatalf("%d taps and %d refusals", len(v.Taps), len(v.Refused))
	}
	card := v.card()
	for _, tap := range v.Taps {
		card.Leave()
		play(t, card, v.Select)
		for _, refused := range v.Refused {
			play(t, card, refused...)
		}
		play(t, card, tap.Sign...)
	}
}

func TestTheCardSignsOnceInAVisitAndOnlyWhatItApproves(t *testing.T) {
	v := load()
	card, sign := v.card(), v.Taps[0].Sign[0]
	notNow := exchange{sign.Command, []byte{0x69, 0x85}}
	play(t, card, notNow, v.Select, sign, notNow, v.Select, notNow)
	card.Leave()
	card.Approve = func(terms chain.CardTerms) bool { return terms.Total() < 5*chain.Unit }
	play(t, card, v.Select, exchange{sign.Command, []byte{0x69, 0x82}})
}

// Whatever a reader sends in one visit, it gets at most one signature, of a purchase whose terms the card was shown.
func FuzzAReaderGetsOnlyOnePurchase(f *testing.F) {
	v := load()
	for _, refused := range v.Refused {
		f.Add([]byte(refused[0].Command), []byte(refused[len(refused)-1].Command), []byte(v.Select.Command))
	}
	for _, tap := range v.Taps {
		f.Add([]byte(tap.Sign[0].Command), []byte(tap.Sign[len(tap.Sign)-1].Command), []byte(v.Taps[0].Sign[0].Command))
	}
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		card, signatures := v.card(), 0
		var shown chain.CardTerms
		card.Approve = func(terms chain.CardTerms) bool {
			shown = terms
			return true
		}
		for _, command := range [][]byte{v.Select.Command, first, second, third} {
			response := must(card.Transmit(command))
			data := response[:len(response)-2]
			if len(data) == 0 || bytes.Equal(response, v.Select.Response) {
				continue
			}
			signatures++
			message, payment := shown.Message(), shown.Unsigned(shown.Chain, 0, 0)
			parsed, _ := apdu.Parse(command)
			if signatures > 1 || !v.Key.Verify(message[:], must(chain.ParseP256Signature(data))) || !bytes.HasSuffix(shown.Append(nil), parsed.Data) {
				t.Fatalf("signature %d is not of %+v", signatures, shown)
			}
			if kind := payment.Kind().Name; payment.IsLogin() || shown.Payer != v.Account || shown.Total() == 0 || !slices.Contains([]string{"purchase", "sale", "hold"}, kind) {
				t.Fatalf("it signed a %s: %+v", kind, shown)
			}
		}
	})
}
