package chain

import (
	"slices"

	"kestrel/chain/internal/wide"
)

// A P-256 key may ask its user for each signature, but a purchase may be sent through several lanes, and each send is signed.
// So the key signs once, to endorse the purchase and a send key: an Ed25519 key that is good for that purchase alone.
// Payment.Key and Payment.Signature are the send key's, and the credential is the endorsement.
var (
	p256Scheme     = endorsedScheme(p256Code, 0)
	webAuthnScheme = endorsedScheme(webAuthnCode, maxEnvelopeSize)
)

const (
	p256Code, webAuthnCode = 6, 7
	// TagEndorsement is the tag of a [Payment.Challenge].
	TagEndorsement Tag = 40

	// MaxP256PaymentSize is [MaxPaymentSize] for a P-256 key without WebAuthn.
	MaxP256PaymentSize = MaxPaymentSize + len(P256Key{}) + len(P256Signature{})
	// These count the send key's signature too, and are measured by BenchmarkSchemes.
	p256Cost, hintedP256Cost = 5, 3
)

func endorsedScheme(code uint8, envelopeSize int) Scheme {
	return Scheme{
		code: code, maxSize: MaxP256PaymentSize + envelopeSize,
		allowed: func(rules Rules) bool { return rules.P256 },
		cost: func(p Payment) int {
			if p.hint != wide.NoHint {
				return hintedP256Cost
			}
			return p256Cost
		},
		appendBody: func(b []byte, p Payment) []byte { return ed25519Scheme.appendBody(append(b, p.credential[1:]...), p) },
		readBody: func(d *Decoder, p *Payment) {
			endorsement := readEndorsement(d, code)
			p.readSigned(d)
			d.Require(code != cardCode || p.isForCards(), ErrNotForCards.Error())
			p.credential = endorsement.credential()
			p.identify(endorsement.Key.Address())
		},
		verify:   func(p Payment) bool { return p.endorsement().verify(p.Challenge(p.Key)) && ed25519Scheme.verify(p) },
		endorsed: true,
	}
}

func (p *Payment) endorsement() Endorsement {
	return readEndorsement(NewDecoder([]byte(p.credential[1:])), p.credential[0])
}

func (p *Payment) addEndorsementTo(batch *Batch) {
	e, challenge := p.endorsement(), p.Challenge(p.Key)
	batch.addP256(&e.Key, e.message(&challenge), &e.Signature, p.hint)
}

// Challenge returns what a P-256 key signs to let a send key send the purchase, through any lane.
func (p *Payment) Challenge(sendKey PublicKey) Hash {
	return TagEndorsement.Sum(p.ID[:], sendKey[:], p.termsBeyondID())
}

// An Endorsement is a P-256 key's signature of a [Payment.Challenge].
type Endorsement struct {
	Key       P256Key
	Signature P256Signature
	// envelope is set for a passkey.
	envelope *envelope
	// stamp is set for a card.
	stamp *Stamp
}

// Endorsement checks that an assertion answers the challenge and keeps WebAuthn's rules. It does not check the signature.
func (a *Assertion) Endorsement(key P256Key, challenge Hash) (Endorsement, error) {
	envelope, err := a.envelope(challenge)
	if err != nil {
		return Endorsement{}, err
	}
	signature, err := ParseP256Signature(a.Signature)
	return Endorsement{Key: key, Signature: signature, envelope: &envelope}, err
}

// Endorse completes what [Purchase.Unsigned] returned. One endorsement serves every lane and nonce.
func (p *Payment) Endorse(e Endorsement, sendKey PrivateKey) {
	p.SetEndorsement(e, sendKey.Public(), sendKey.Sign(p.Digest()))
}

// SetEndorsement is Endorse with a signature of the payment's Digest that the send key has made elsewhere.
func (p *Payment) SetEndorsement(e Endorsement, sendKey PublicKey, signature Signature) {
	p.Key, p.Signature, p.credential = sendKey, signature, e.credential()
	p.nameSigner(e.Key.Address())
}

func (e Endorsement) credential() string {
	credential := slices.Concat([]byte{p256Code}, e.Key[:], e.Signature[:])
	if e.envelope != nil {
		credential[0] = webAuthnCode
		credential = e.envelope.append(credential)
	} else if e.stamp != nil {
		credential[0] = cardCode
		credential = append(credential, e.stamp[:]...)
	}
	return string(credential)
}

func (e Endorsement) verify(challenge Hash) bool {
	return e.Key.Verify(e.message(&challenge), e.Signature)
}

// message returns what the key signs.
func (e Endorsement) message(challenge *Hash) []byte {
	if e.envelope != nil {
		return e.envelope.message(*challenge)
	}
	if e.stamp != nil {
		return new(e.stamp.message(*challenge))[:]
	}
	return challenge[:]
}

func readEndorsement(d *Decoder, code uint8) (e Endorsement) {
	d.Fill(e.Key[:])
	d.Fill(e.Signature[:])
	switch code {
	case webAuthnCode:
		e.envelope = new(readEnvelope(d))
	case cardCode:
		e.stamp = new(Stamp)
		d.Fill(e.stamp[:])
	}
	return e
}
