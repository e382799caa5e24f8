package wire

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"math/big"
)

const (
	p256Body, webAuthnBody = 6, 7
	tagEndorsement         = 40
)

// AsPasskey returns another account's key, which is a passkey. It uses k as the send key of every purchase.
func (k Key) AsPasskey() Key {
	k.passkey, _ = ecdsa.ParseRawPrivateKey(elliptic.P256(), []byte("\x01"+k.Seed()[1:])) // That is in range.
	return k
}

func (k Key) passkeyPublic() Bytes {
	public, _ := k.passkey.PublicKey.Bytes()
	return Bytes(public)
}

// An endorsement is a P-256 key's signature. Only a passkey's has authenticator data and a tail.
type endorsement struct{ key, signature, authenticatorData, tail Bytes }

// hashFor returns what ECDSA signs.
func (e endorsement) hashFor(chain Bytes, p Purchase, sendKey Bytes) []byte {
	message := hash(tagEndorsement, p.IDOn(chain)+sendKey+p.refundTerms())
	if e.authenticatorData != "" {
		start := `{"type":"webauthn.get","challenge":"` + base64.RawURLEncoding.EncodeToString([]byte(message)) + `",`
		clientData := sha256.Sum256([]byte(start + string(e.tail)))
		message = e.authenticatorData + Bytes(clientData[:])
	}
	sum := sha256.Sum256([]byte(message))
	return sum[:]
}

func lower(s *big.Int) *big.Int {
	if negated := new(big.Int).Sub(elliptic.P256().Params().N, s); negated.Cmp(s) < 0 {
		return negated
	}
	return s
}

// endorse returns what opens the body of a passkey's payment.
func (k Key) endorse(chain Bytes, p Purchase) Bytes {
	e := endorsement{authenticatorData: zeros(32) + u8(5) + u32(0), tail: `"origin":"https://audit.example"}`}
	r, s, _ := ecdsa.Sign(rand.Reader, k.passkey, e.hashFor(chain, p, k.Public()))
	signature := Bytes(r.FillBytes(make([]byte, 32))) + Bytes(lower(s).FillBytes(make([]byte, 32)))
	return u8(webAuthnBody) + k.passkeyPublic() + signature + text(string(e.authenticatorData)) + text(string(e.tail))
}

func (d *decoder) endorsement(webAuthn bool) *endorsement {
	e := &endorsement{key: d.take(65), signature: d.take(64)}
	if webAuthn {
		e.authenticatorData, e.tail = d.take(int(d.number(1))), d.take(d.length())
		d.failed = d.failed || len(e.authenticatorData) < 37 || e.authenticatorData[32]&5 != 5
	}
	return e
}

func (e endorsement) holds(chain Bytes, p Purchase, sendKey Bytes) bool {
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), []byte(e.key))
	r, s := new(big.Int).SetBytes([]byte(e.signature[:32])), new(big.Int).SetBytes([]byte(e.signature[32:]))
	return err == nil && lower(s) == s && ecdsa.Verify(key, e.hashFor(chain, p, sendKey), r, s)
}
