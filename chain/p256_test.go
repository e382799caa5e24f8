package chain

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/base64"
	"math/big"
	"slices"
	"strings"
	"testing"
)

// An authenticator makes assertions, with the challenge in place of CHALLENGE in its client data. Without any it is a secure chip.
type authenticator struct {
	clientData string
	flags      byte
	extensions string
}

const usualClientData = `{"type":"webauthn.get","challenge":"CHALLENGE","origin":"https://wallet.example","crossOrigin":false}`

var (
	secureChip, usualPasskey = authenticator{}, authenticator{clientData: usualClientData, flags: 0x1d}

	sampleP256Secret = seed(0xc1)
	sampleP256       = must(ecdsa.ParseRawPrivateKey(elliptic.P256(), sampleP256Secret[:]))
	sampleP256Key    = must(NewP256Key(&sampleP256.PublicKey))
	sampleSendKey    = NewKey(seed(0xc2))
)

// signP256 follows RFC 6979, so the vectors stay the same.
func signP256(message []byte) []byte {
	hash := sha256.Sum256(message)
	return must(sampleP256.Sign(nil, hash[:], crypto.SHA256))
}

func (a authenticator) assert(challenge Hash) *Assertion {
	site := sha256.Sum256([]byte("wallet.example"))
	data := slices.Concat(site[:], []byte{a.flags, 0, 0, 0, 7}, []byte(a.extensions))
	clientData := []byte(strings.Replace(a.clientData, "CHALLENGE", base64.RawURLEncoding.EncodeToString(challenge[:]), 1))
	hash := sha256.Sum256(clientData)
	return &Assertion{data, clientData, signP256(slices.Concat(data, hash[:]))}
}

func (a authenticator) sign(chain Hash, payer Address) (p Payment, err error) {
	purchase := Purchase{Payer: payer, Payee: Address{1}, Amount: 5 * Unit, Reference: "order 17", Expiry: 1_800_000_010, Salt: Salt{9}}
	p = purchase.Unsigned(chain, 2, 7)
	challenge := p.Challenge(sampleSendKey.Public())
	e := Endorsement{Key: sampleP256Key, Signature: must(ParseP256Signature(signP256(challenge[:])))}
	if a != secureChip {
		e, err = a.assert(challenge).Endorsement(sampleP256Key, challenge)
	}
	p.Endorse(e, sampleSendKey)
	return p, err
}

// p256Vectors has a secure chip that pays from its own account, and a passkey that pays from the sample payer's.
func (s *sample) p256Vectors() object {
	plain, passkey := must(secureChip.sign(s.network.ID, sampleP256Key.Address())), must(usualPasskey.sign(s.network.ID, s.payer.Public().Address()))
	first, second := plain.Challenge(plain.Key), passkey.Challenge(passkey.Key)
	assertion := usualPasskey.assert(second)
	return object{
		"secret": Hash(sampleP256Secret), "public_key": sampleP256Key, "address": sampleP256Key.Address(), "send_key": keyVector(sampleSendKey),
		"plain": object{"challenge": first, "der": Bytes(signP256(first[:])), "payment": paymentVector(plain)},
		"webauthn": object{
			"challenge": second, "der": Bytes(assertion.Signature), "payment": paymentVector(passkey),
			"authenticator_data": Bytes(assertion.AuthenticatorData), "client_data_json": string(assertion.ClientDataJSON),
		},
	}
}

func verifiesInABatch(p *Payment) bool {
	var batch Batch
	p.AddTo(&batch)
	return batch.Verify()
}

func TestNoBitOfAP256PaymentCanBeChanged(t *testing.T) {
	for a, payer := range map[authenticator]Address{secureChip: sampleP256Key.Address(), usualPasskey: {7}} {
		signed := must(a.sign(Hash{1}, payer))
		encoded := signed.Append(nil)
		if read := must(Decode[Payment](encoded)); *read != signed || !read.Verify() || !verifiesInABatch(read) {
			t.Fatalf("read %+v, not a valid %+v", read, signed)
		}
		for bit := range 8 * len(encoded) {
			changed := bytes.Clone(encoded)
			changed[bit/8] ^= 1 << (bit % 8)
			if p, err := Decode[Payment](changed); err == nil && (p.Verify() || bit%8 == 0 && verifiesInABatch(p)) {
				t.Errorf("a payment verifies with bit %d of byte %d changed", bit%8, bit/8)
			}
		}
	}
}

func TestASubBlockCountsWhatItsP256PaymentsCost(t *testing.T) {
	sub := SubBlock{Payments: []Payment{{}, must(secureChip.sign(Hash{}, Address{7})), must(usualPasskey.sign(Hash{}, Address{7}))}}
	if got := sub.Signatures(); got != 2+2*p256Cost {
		t.Errorf("it counts as %d signatures", got)
	}
}

func TestOnlyTheLowerSIsValid(t *testing.T) {
	message := []byte("message")
	low := must(ParseP256Signature(signP256(message)))
	high, r, s := low, new(big.Int).SetBytes(low[:32]), new(big.Int).SetBytes(low[32:])
	s.Sub(p256Order, s).FillBytes(high[32:])
	if !sampleP256Key.Verify(message, low) || sampleP256Key.Verify(message, high) {
		t.Error("it is not the lower s alone that verifies")
	}
	if must(ParseP256Signature(must(asn1.Marshal(struct{ R, S *big.Int }{r, s})))) != low {
		t.Error("a chip's high s is not lowered")
	}
	p256HalfOrder.FillBytes(low[32:])
	new(big.Int).Sub(p256Order, p256HalfOrder).FillBytes(high[32:])
	if !low.isLow() || high.isLow() {
		t.Error("the line is not between the two middle values")
	}
}

func TestAnEndorsementServesOnePurchaseAndOneSendKey(t *testing.T) {
	signed := must(usualPasskey.sign(Hash{1}, sampleP256Key.Address()))
	verifies := func(p Purchase, e Endorsement, sendKey PrivateKey) bool {
		payment := p.Unsigned(signed.Chain, 3, 99)
		payment.Endorse(e, sendKey)
		return payment.Verify()
	}
	refund := signed.Purchase
	refund.Salt, refund.Refunds = Salt{}, signed.ID
	for _, purchase := range []Purchase{signed.Purchase, refund} {
		challenge := new(purchase.Unsigned(signed.Chain, 0, 0)).Challenge(sampleSendKey.Public())
		e, dearer := must(usualPasskey.assert(challenge).Endorsement(sampleP256Key, challenge)), purchase
		dearer.Amount++
		if got := [...]bool{verifies(purchase, e, sampleSendKey), verifies(dearer, e, sampleSendKey), verifies(purchase, e, sampleOperator)}; got != [3]bool{true} {
			t.Errorf("another lane, another amount and another send key give %v", got)
		}
	}
}

func TestTheRulesOfWebAuthn(t *testing.T) {
	with := func(old, new string) string { return strings.Replace(usualClientData, old, new, 1) }
	longest := `{"type":"webauthn.get","challenge":"CHALLENGE","origin":"` + strings.Repeat("a", maxClientDataTail-len(`"origin":""}`)) + `"}`
	for name, c := range map[string]struct {
		authenticator
		valid bool
	}{
		"a security key":                   {authenticator{usualClientData, 0x05, ""}, true},
		"a browser that adds a member":     {authenticator{with("}", `,"other_keys_can_be_added_here":"any text"}`), 0x1d, ""}, true},
		"a browser without crossOrigin":    {authenticator{with(`,"crossOrigin":false`, ""), 0x1d, ""}, true},
		"an embedded page":                 {authenticator{with("false", `true,"topOrigin":"https://shop.example"`), 0x1d, ""}, true},
		"an app":                           {authenticator{with(`https://wallet.example"`, `android:apk-key-hash:AAAA","androidPackageName":"a.b"`), 0x1d, ""}, true},
		"the largest":                      {authenticator{longest, 0x85, strings.Repeat("x", maxAuthenticatorData-minAuthenticatorData)}, true},
		"too much client data":             {authenticator{longest + "}", 0x05, ""}, false},
		"too many extensions":              {authenticator{usualClientData, 0x85, strings.Repeat("x", maxAuthenticatorData-minAuthenticatorData+1)}, false},
		"a registration":                   {authenticator{with(".get", ".create"), 0x05, ""}, false},
		"a payment that any site can ask":  {authenticator{with("webauthn.", "payment."), 0x05, ""}, false},
		"a longer challenge":               {authenticator{with("CHALLENGE", "CHALLENGEA"), 0x05, ""}, false},
		"the challenge in a nested member": {authenticator{with(`CHALLENGE"`, `AA","x":{"challenge":"CHALLENGE","y":1}`), 0x05, ""}, false},
		"an absent user":                   {authenticator{usualClientData, 0x04, ""}, false},
		"an unverified user":               {authenticator{usualClientData, 0x01, ""}, false},
		"a backup that cannot be":          {authenticator{usualClientData, 0x15, ""}, false},
		"a new credential":                 {authenticator{usualClientData, 0x45, ""}, false},
		"unannounced extensions":           {authenticator{usualClientData, 0x05, "x"}, false},
		"missing extensions":               {authenticator{usualClientData, 0x85, ""}, false},
	} {
		p, err := c.sign(Hash{1}, Address{7})
		// A wallet of another make may send what ours refuses.
		assertion := c.assert(p.Challenge(p.Key))
		tail := assertion.ClientDataJSON[len(clientDataStart(Hash{})):]
		p.Endorse(Endorsement{Key: sampleP256Key, Signature: must(ParseP256Signature(assertion.Signature)), envelope: &envelope{assertion.AuthenticatorData, tail}}, sampleSendKey)
		encoded := p.Append(nil)
		read, unreadable := Decode[Payment](encoded)
		if accepted := unreadable == nil && read.Verify() && len(encoded) <= SizeLimit(encoded); accepted != c.valid || (err == nil) != c.valid {
			t.Errorf("%s: the wallet says %v, and a validator %v", name, err, accepted)
		}
	}
}

func FuzzP256Payment(f *testing.F) {
	var genuine [][]byte
	for _, a := range []authenticator{secureChip, usualPasskey, {usualClientData, 0x85, "\xa0"}} {
		genuine = append(genuine, new(must(a.sign(Hash{1}, Address{7}))).Append(nil))
		f.Add(genuine[len(genuine)-1])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		p, err := Decode[Payment](encoded)
		if err != nil || p.credential == "" {
			return
		}
		if !bytes.Equal(p.Append(nil), encoded) || len(encoded) > SizeLimit(encoded) {
			t.Error("it has a second encoding, or is too large")
		}
		if p.Verify() != slices.ContainsFunc(genuine, func(g []byte) bool { return bytes.Equal(g, encoded) }) {
			t.Error("it verifies without having been signed, or the reverse")
		}
	})
}

func FuzzAssertion(f *testing.F) {
	usual := usualPasskey.assert(Hash{1})
	f.Add(usual.AuthenticatorData, usual.ClientDataJSON, usual.Signature)
	f.Fuzz(func(t *testing.T, data, clientData, der []byte) {
		e, err := (&Assertion{data, clientData, der}).Endorsement(sampleP256Key, Hash{1})
		if err != nil {
			return
		}
		d, hash := NewDecoder([]byte(e.credential()[1:])), sha256.Sum256(clientData)
		read := readEndorsement(d, webAuthnCode)
		if d.Finish() != nil || !bytes.Equal(read.envelope.message(Hash{1}), slices.Concat(data, hash[:])) {
			t.Error("a validator would not check the message that the passkey signed")
		}
	})
}
