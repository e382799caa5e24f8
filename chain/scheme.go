package chain

// A Scheme is a way to show who signed a payment. Checking that needs no state: whether the signer has a say is decided at execution.
//
// Each scheme has one row in schemes.
type Scheme struct {
	// AnyLane says that sends through different lanes count as the same send.
	AnyLane bool
	// Slow says that a signature gains nothing from a batch, and so costs several times as much to check.
	Slow bool

	// code opens a payment's body, and is part of the protocol.
	code uint8
	// allowed reports whether a version of the protocol has the scheme. Without it every version does.
	allowed func(Rules) bool
	// maxSize is the most bytes of a payment without details.
	maxSize int
	// appendBody appends what follows the code. readBody reads that, and sets all that is derived from it.
	appendBody func(b []byte, p Payment) []byte
	readBody   func(d *Decoder, p *Payment)
	verify     func(p Payment) bool
	// signatures returns the Ed25519 signatures that verify checks, for a batch, unless the scheme is Slow.
	signatures func(p Payment) (digest Hash, _ []Approval)
	// cost is how many Ed25519 signatures admission counts the payment as, if not one.
	cost func(p Payment) int
	// endorsed says that the credential is an [Endorsement] of Payment.Key.
	endorsed bool
}

// The functions take payments by value because a pointer that is passed to one would move its payment to the heap.
var schemes = []*Scheme{&ed25519Scheme, &transferScheme, &actScheme, &ethereumScheme, &p256Scheme, &webAuthnScheme, &cardScheme}

func schemeWithCode(code uint8) *Scheme {
	for _, scheme := range schemes {
		if scheme.code == code {
			return scheme
		}
	}
	return nil
}

// Scheme returns how the payment is signed.
func (p *Payment) Scheme() *Scheme {
	switch {
	case p.Act != nil:
		return &actScheme
	case p.Transfer != nil:
		return &transferScheme
	case p.credential != "":
		return schemeWithCode(p.credential[0])
	}
	return &ed25519Scheme
}

// An Enclosure describes a signed document with a format of its own: an Ethereum transaction or an act.
// The payment's terms and id are derived from it, so its receipt keeps it whole.
type Enclosure struct {
	// NeedsPayer says that the payer must be stored beside the document, and set before Read.
	NeedsPayer bool
	// Append appends the receipt's document. Read reads that, and sets the receipt's terms and id.
	Append func(b []byte, r *Receipt) []byte
	Read   func(d *Decoder, chain Hash, r *Receipt)

	// describes reports whether the receipt's terms and id are the document's.
	describes func(chain Hash, r Receipt) bool
}

// Enclosures lists them all. Stored receipts name one by its place.
var Enclosures = [...]*Enclosure{&transferEnclosure, &actEnclosure}

// Enclosure describes the document that the receipt keeps. It is nil if the payer signed a [Purchase].
func (r *Receipt) Enclosure() *Enclosure {
	switch {
	case r.Act != nil:
		return &actEnclosure
	case r.Transfer != nil:
		return &transferEnclosure
	}
	return nil
}

// AppendEnclosedJSON appends the receipt's member that holds its document, after a comma, if it has one.
func (r *Receipt) AppendEnclosedJSON(b []byte) []byte {
	return r.Act.appendMember(r.Transfer.appendMember(b))
}
