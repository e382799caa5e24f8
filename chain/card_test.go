package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"testing"
)

// byCard signs whatever it is given, as a broken card would.
func byCard(terms CardTerms) (p Payment, der []byte) {
	message := terms.Message()
	p, der = terms.Unsigned(terms.Chain, 2, 7), signP256(message[:])
	p.Endorse(CardEndorsement(sampleP256Key, must(ParseP256Signature(der)), terms.Stamp), sampleSendKey)
	return p, der
}

// cardVectors spells out the commands by itself, so that the libraries and the simulated card are held to bytes that they did not make.
func (s *sample) cardVectors() object {
	account, at := s.payer.Public().Address(), s.headers[1].Position()
	terms := func(chain Hash, p Purchase) CardTerms {
		return CardTerms{chain, StampOf(at), sampleSendKey.Public(), p}
	}
	exchange := func(command, response []byte) object {
		return object{"command": Bytes(command), "response": Bytes(response)}
	}
	ok := []byte{0x90, 0}
	sign := func(t CardTerms, response []byte) (apdus []object) {
		data := t.Append(nil)
		for ; len(data) > 255; data = data[255:] {
			apdus = append(apdus, exchange(slices.Concat([]byte{0x90, 0x2a, 0, 0, 255}, data[:255]), ok))
		}
		return append(apdus, exchange(slices.Concat([]byte{0x80, 0x2a, 0, 0, byte(len(data))}, data, []byte{0}), response))
	}
	plain := Request{ChainID: s.network.ID, Payee: Address{1}, Amount: 5 * Unit, Reference: "order 17", Expiry: 1_800_000_050, Salt: Salt{0x6b, 0x72, 2, 7: 9}}
	withNonce, split := plain, plain
	withNonce.Nonce = Salt{1, 2, 3, 4, 5, 6, 7, 8}
	split.Parts = ListParts(Part{Address{2}, 1}, Part{Address{3}, 2}, Part{Address{4}, 3}, Part{Address{5}, 4}, Part{Address{6}, 5})
	var taps []object
	for _, request := range []Request{plain, withNonce, split} {
		t := terms(s.network.ID, request.Purchase(account))
		p, der := byCard(t)
		saved := must(json.Marshal(struct {
			Chain Hash `json:"chain_id"`
			Purchase
			ID ID `json:"purchase_id"`
		}{t.Chain, t.Purchase, p.ID}))
		saved = bytes.Replace(saved, []byte(`","details"`), []byte(DetailsMark+`","details"`), 1)
		taps = append(taps, object{
			"request": request.String(), "terms": Bytes(t.appendTerms(nil)), "challenge": p.Challenge(p.Key), "message": t.Message(),
			"sign": sign(t, slices.Concat(der, ok)), "payment": paymentVector(p),
			"saved": object{
				"card": sampleP256Key, "stamp": t.Stamp, "signature": Bytes(p.credential[66:130]), "send_seed": Hash(sampleSendKey.Seed()),
				"purchase": json.RawMessage(saved),
			},
		})
	}
	refused := object{}
	for name, t := range s.notForCards() {
		refused[name] = sign(terms(t.Chain, t.Purchase), []byte{0x6a, 0x80})
	}
	return object{
		"secret": Hash(sampleP256Secret), "public_key": sampleP256Key, "account": account, "send_key": keyVector(sampleSendKey),
		"locked": at, "stamp": StampOf(at), "taps": taps, "refused": refused,
		"select": exchange([]byte("\x00\xa4\x04\x00\x08\xf0KESTREL\x00"), slices.Concat([]byte{1}, sampleP256Key[:], account[:], ok)),
	}
}

func (s *sample) notForCards() map[string]CardTerms {
	account := s.payer.Public().Address()
	login, change := NewLogin(account, "node.example:443", 1_800_000_050, Salt{9}).Payment, KeyChange{Action: RevokeKey, Key: Address{7}}
	return map[string]CardTerms{
		"login":      {Chain: login.Chain, Purchase: login.Purchase},
		"refund":     {Chain: s.network.ID, Purchase: s.refund().Purchase},
		"key_change": {Chain: s.network.ID, Purchase: must(Purchase{Payer: account, Payee: account, Expiry: 1_800_000_050, Salt: Salt{9}}.WithKeyChange(change))},
	}
}

func TestEvenABrokenCardCanSignNothingButAPurchase(t *testing.T) {
	for name, terms := range newSample().notForCards() {
		terms.SendKey = sampleSendKey.Public()
		if _, err := ReadCardTerms(terms.Append(nil), terms.Payer); !errors.Is(err, ErrNotForCards) {
			t.Errorf("a card takes a %s: %v", name, err)
		}
		p, _ := byCard(terms)
		if _, err := Decode[Payment](p.Append(nil)); err == nil {
			t.Errorf("a node reads a card's %s", name)
		}
	}
}

func TestACardsSignatureHoldsOnlyWithItsStampAndFromVersion5(t *testing.T) {
	signed, _ := byCard(CardTerms{Hash{1}, Stamp{1, 15: 2}, sampleSendKey.Public(), Purchase{Payer: Address{7}, Payee: Address{1}, Amount: 1}})
	encoded := signed.Append(nil)
	read := must(Decode[Payment](encoded))
	if stamp, _ := read.Stamp(); *read != signed || stamp != (Stamp{1, 15: 2}) || !read.Verify() || !verifiesInABatch(read) {
		t.Fatalf("read %+v, not a valid %+v", read, signed)
	}
	if read.Admissible(4) == nil || read.Admissible(5) != nil {
		t.Error("cards do not begin with version 5")
	}
	for at := range encoded {
		changed := bytes.Clone(encoded)
		changed[at] ^= 1
		if p, err := Decode[Payment](changed); err == nil && (p.Verify() || verifiesInABatch(p)) {
			t.Errorf("it verifies with byte %d changed", at)
		}
	}
	stripped := signed.endorsement()
	stripped.stamp = nil
	if signed.Endorse(stripped, sampleSendKey); signed.Verify() {
		t.Error("it verifies as a plain P-256 signature")
	}
}
