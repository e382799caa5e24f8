package chain

// A Purchase is what a payer agrees to. The chain executes it at most once.
// Two purchases that are equal in every field are the same purchase. Of two refunds
// that differ only in their amount or reference, at most one executes: they have the same id.
type Purchase struct {
	Payer  Address `json:"payer"`
	Payee  Address `json:"payee"`
	Amount Amount  `json:"amount"`
	// Reference is the shop's name for the order. [CheckReference] says what it may hold.
	Reference string `json:"reference"`
	Expiry    Expiry `json:"expiry"`
	Salt      Salt   `json:"salt"`
	// Refunds, unless it is zero, is the id of the payment that this one gives back. See [Purchase.IsRefund].
	Refunds ID `json:"refunds,omitzero"`
}

// A Salt is drawn at random for each order. It keeps two orders apart
// that agree in everything else, such as two coffees bought in the same second.
type Salt [8]byte

// Reserved reports whether the salt begins with four zero bytes. Every refund has such a salt, and no
// [Request] does. So whatever has a request's salt is no refund, and its id stands for all its terms.
func (s Salt) Reserved() bool { return be.Uint32(s[:]) == 0 }

func (s Salt) String() string { return string(appendHex(nil, s[:])) }

// MarshalText implements encoding.TextMarshaler.
func (s Salt) MarshalText() ([]byte, error) { return appendHex(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Salt) UnmarshalText(text []byte) error { return parseHex(s[:], text) }

// maxTermsSize is the most bytes that appendTerms appends.
const maxTermsSize = 20 + 8 + 4 + 8 + 1 + MaxReference + len(ID{})

// An ID names a purchase: its expiry, then 25 bytes of its hash, then a fixed suffix.
// With the expiry in front, ids sort by time, and the id alone tells a node
// whether a purchase that it has not seen can still happen.
type ID [32]byte

// idSuffix ends every purchase's id. It tells an id from other values of 32 bytes, such as
// the hash of an Ethereum transaction, whose first bytes would otherwise be read as an expiry.
const idSuffix = "pay"

// WellFormed reports whether the id can be that of a purchase or a transfer.
// About one random value in 17 million passes.
func (id ID) WellFormed() bool {
	return id.Expiry() == Never || string(id[len(id)-len(idSuffix):]) == idSuffix
}

// ID returns the purchase's id on one chain.
func (p *Purchase) ID(chain Hash) ID {
	var fields [maxTermsSize]byte
	id := ID(TagPurchase.Sum(chain[:], p.Payer[:], p.appendIdentity(fields[:0])))
	be.PutUint32(id[:], uint32(p.Expiry))
	copy(id[len(id)-len(idSuffix):], idSuffix)
	return id
}

// appendTerms appends every field but the payer, whom a payment names by key.
func (p *Purchase) appendTerms(b []byte) []byte {
	b = append(b, p.Payee[:]...)
	b = be.AppendUint64(b, uint64(p.Amount))
	b = be.AppendUint32(b, uint32(p.Expiry))
	b = append(b, p.Salt[:]...)
	if p.IsRefund() {
		b = append(append(b, refundFlag|byte(len(p.Reference))), p.Reference...)
		return append(b, p.Refunds[:]...)
	}
	return append(append(b, byte(len(p.Reference))), p.Reference...)
}

func (p *Purchase) readTerms(d *Decoder) {
	d.Fill(p.Payee[:])
	p.Amount = Amount(d.Uint64())
	p.Expiry = Expiry(d.Uint32())
	d.Fill(p.Salt[:])
	length := d.Uint8()
	p.Reference, p.Refunds = readReference(d, int(length&^refundFlag)), ID{}
	if length&refundFlag != 0 {
		p.Refunds = ReadID(d)
		d.Require(p.Salt.Reserved(), "a refund's salt must begin with four zero bytes")
	}
}

// ReadID reads an id, which must be well formed.
func ReadID(d *Decoder) (id ID) {
	d.Fill(id[:])
	d.Require(id.WellFormed(), "not a payment's id")
	return id
}

// Expiry returns the expiry of the purchase that the id names.
func (id ID) Expiry() Expiry { return Expiry(be.Uint32(id[:])) }

func (id ID) String() string { return Hash(id).String() }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return Hash(id).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) error { return parseHex(id[:], text) }

// A Payment is a purchase signed by its payer for one validator's lane.
type Payment struct {
	Chain Hash
	Lane  Validator
	// Nonce only has to be unique for this payer and lane until the expiry.
	Nonce uint64
	Purchase
	Key       PublicKey
	Signature Signature
	// Transfer, if set, takes the place of the key and the signature, and gives the nonce and the terms.
	Transfer *Transfer
	// Act, if set, takes the place of the key, the signature and the nonce, and gives all terms but the expiry.
	Act *Act

	// ID is derived from the fields above when the payment is signed or read.
	ID ID
}

// A payment's body opens with its kind.
const (
	kindEd25519 = iota + 1
	kindTransfer
	kindAct
)

// minPaymentBody is that of a transfer, which has at least a payee and the chain's number.
const minPaymentBody = transferPrefixSize + 20 + 7

// MaxPaymentSize is the most bytes that an encoded payment can have, unless it carries an act.
const MaxPaymentSize = 32 + 1 + (1 + 32 + 8 + maxTermsSize + 64)

// SizeLimit returns the most bytes that a payment which starts with these can have.
func SizeLimit(encoded []byte) int {
	const kindAt = len(Hash{}) + 1
	if len(encoded) > kindAt && encoded[kindAt] == kindAct {
		return MaxActPaymentSize
	}
	return MaxPaymentSize
}

// Sign makes a payment out of a purchase, whose payer becomes the key's owner.
func (p Purchase) Sign(chain Hash, lane Validator, nonce uint64, key PrivateKey) Payment {
	p.Payer = key.Public().Address()
	payment := Payment{Chain: chain, Lane: lane, Nonce: nonce, Purchase: p, Key: key.Public(), ID: p.ID(chain)}
	payment.Signature = key.Sign(payment.Digest())
	return payment
}

// Digest returns what the payer signs.
func (p *Payment) Digest() Hash {
	var send [9]byte
	return TagPayment.Sum(p.ID[:], be.AppendUint64(append(send[:0], byte(p.Lane)), p.Nonce), p.refundTerms())
}

// Verify checks the payer's signature.
func (p *Payment) Verify() bool {
	if p.Act != nil {
		return p.Act.VerifyApprovals() == nil
	}
	if p.Transfer != nil {
		signer, err := p.Transfer.signer(p.Chain)
		return err == nil && signer == p.Payer
	}
	return p.Key.Verify(p.Digest(), p.Signature)
}

// AddTo puts the payer's signature in a batch. A transfer's gains nothing from one, and is checked at once.
func (p *Payment) AddTo(batch *Batch) {
	if p.Act != nil {
		p.Act.addTo(batch)
		return
	}
	if p.Transfer != nil {
		batch.spoiled = batch.spoiled || !p.Verify()
		return
	}
	batch.Add(p.Key, p.Digest(), p.Signature)
}

// Signatures returns about how many signatures Verify checks, and at least one.
func (p *Payment) Signatures() int {
	if p.Act != nil {
		return max(len(p.Act.Approvals), 1)
	}
	return 1
}

// Unexecuted returns the payment's receipt, without an outcome.
func (p *Payment) Unexecuted() Receipt {
	return Receipt{ID: p.ID, Purchase: p.Purchase, Lane: p.Lane, Transfer: p.Transfer, Act: p.Act}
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
	if p.Act != nil {
		return AppendWrappedAct(append(b, kindAct), p.Act, p.Expiry)
	}
	if p.Transfer != nil {
		return p.Transfer.Append(append(append(b, kindTransfer), p.Payer[:]...))
	}
	b = append(append(b, kindEd25519), p.Key[:]...)
	b = p.appendTerms(be.AppendUint64(b, p.Nonce))
	return append(b, p.Signature[:]...)
}

func (p *Payment) readBody(d *Decoder) {
	kind := d.Uint8()
	if kind == kindAct {
		p.Act, p.Purchase, p.ID = ReadWrappedAct(d, p.Chain)
		return
	}
	if kind == kindTransfer {
		d.Fill(p.Payer[:])
		if p.Transfer, p.Purchase, p.ID = ReadTransfer(d, p.Chain, p.Payer); p.Transfer != nil {
			p.Nonce = p.Transfer.Nonce
		}
		return
	}
	d.Require(kind == kindEd25519, "unknown kind of payment")
	d.Fill(p.Key[:])
	p.Nonce = d.Uint64()
	p.readTerms(d)
	d.Fill(p.Signature[:])
	p.Payer = p.Key.Address()
	p.ID = p.Purchase.ID(p.Chain)
}
