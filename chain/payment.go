package chain

import "kestrel/chain/internal/wide"

// A Payment is a purchase signed by its payer for one validator's lane.
type Payment struct {
	Chain Hash
	Lane  Validator
	// hint is no part of the payment: see [Batch.VerifyPayments].
	hint wide.Hint
	// Nonce only has to be unique for this payer and lane until the expiry.
	Nonce uint64
	Purchase
	// Signer is the address of the key that signs, or zero if that is the payer's first.
	Signer    Address
	Key       PublicKey
	Signature Signature
	// Transfer, if set, takes the place of the key and the signature, and gives the nonce and the terms.
	Transfer *Transfer
	// Act, if set, takes the place of the key, the signature and the nonce, and gives all terms but the expiry.
	Act *Act
	// credential takes the place of the key and the signature in any other [Scheme]: its code, and then its own bytes.
	credential string
	// evidence follows a refund: see [Payment.Attach].
	evidence string

	// ID is derived from the fields above when the payment is signed or read.
	ID ID
}

// minPaymentBody is that of a transfer, which has at least a payee and the chain's number.
const minPaymentBody = transferPrefixSize + 20 + 7

// MaxPaymentSize is the most bytes that an encoded payment can have, unless it carries an act or details.
const MaxPaymentSize = 32 + 1 + (1 + len(Address{}) + 32 + 8 + maxTermsSize + 64)

// SizeLimit returns the most bytes that a payment which starts with these can have.
func SizeLimit(encoded []byte) int {
	const codeAt = len(Hash{}) + 1
	if len(encoded) > codeAt {
		if scheme := schemeWithCode(encoded[codeAt] &^ forAccount); scheme != nil {
			return scheme.maxSize + MaxDetailsSize() + MaxEvidenceSize
		}
	}
	return MaxPaymentSize
}

// Digest returns what the payer signs.
func (p *Payment) Digest() Hash {
	var send [sendSize]byte
	return TagPayment.Sum(p.ID[:], p.appendSend(send[:0]), p.termsBeyondID())
}

const sendSize = 1 + 8

// appendSend appends what tells the payment from others for the same purchase.
func (p *Payment) appendSend(b []byte) []byte {
	return be.AppendUint64(append(b, byte(p.Lane)), p.Nonce)
}

// Verify checks the payer's signature, and a refund's evidence.
func (p *Payment) Verify() bool { return p.Scheme().verify(*p) && p.CheckEvidence() == nil }

// AddTo puts the payer's signature in a batch. One that gains nothing from that is checked at once.
func (p *Payment) AddTo(batch *Batch) {
	if p.hasEvidence() {
		batch.addVerdict(p.CheckEvidence() == nil)
	}
	switch scheme := p.Scheme(); {
	case scheme == &ed25519Scheme:
		batch.Add(p.Key, p.Digest(), p.Signature)
	case scheme.endorsed:
		batch.Add(p.Key, p.Digest(), p.Signature)
		p.addEndorsementTo(batch)
	case scheme.Slow:
		batch.addVerdict(scheme.verify(*p))
	default:
		batch.addAll(scheme.signatures(*p))
	}
}

// Signatures returns about how many signatures Verify checks, and at least one.
func (p *Payment) Signatures() int {
	if cost := p.Scheme().cost; cost != nil {
		return cost(*p)
	}
	return 1
}

// Unexecuted returns the payment's receipt, without an outcome.
func (p *Payment) Unexecuted() Receipt {
	return Receipt{ID: p.ID, Purchase: p.Purchase, Signer: p.Signer, Lane: p.Lane, Transfer: p.Transfer, Act: p.Act}
}

// Append appends the payment as a wallet sends it.
func (p *Payment) Append(b []byte) []byte {
	return p.appendBody(append(append(b, p.Chain[:]...), byte(p.Lane)))
}

// Read reads what Append wrote. It does not check the signature.
func (p *Payment) Read(d *Decoder) {
	d.Fill(p.Chain[:])
	p.Lane = readValidator(d)
	p.readBody(d)
}

// appendBody leaves out the chain and the lane, which a sub-block states once.
func (p *Payment) appendBody(b []byte) []byte {
	scheme := p.Scheme()
	if p.HasSigner() {
		b = append(append(b, scheme.code|forAccount), p.Payer[:]...)
	} else {
		b = append(b, scheme.code)
	}
	if b = scheme.appendBody(b, *p); p.hasEvidence() {
		b = appendEvidence(b, p.evidence)
	}
	return b
}

func (p *Payment) readBody(d *Decoder) {
	code := d.Uint8()
	scheme, named := schemeWithCode(code&^forAccount), code&forAccount != 0
	if p.Payer, p.Signer = (Address{}), (Address{}); named {
		d.Fill(p.Payer[:])
	}
	if d.Require(scheme != nil, "unknown kind of payment"); scheme != nil {
		scheme.readBody(d, p)
	}
	p.readEvidence(d)
	d.Require(named == p.HasSigner(), needlessName)
}

const needlessName = "an account is named that needs no naming"
