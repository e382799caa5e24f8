package chain

import "bytes"

// A Purchase is what a payer agrees to. The chain executes it at most once.
// Two purchases that are equal in every field are the same purchase.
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
	// Details, unless they are zero, make this a purchase of another [Kind], and hold that kind's own terms.
	Details Details `json:"details,omitzero"`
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

// DetailsMark follows the salt of a saved purchase that has details. A program that ignored
// them would read another purchase and pay again, and such a program cannot parse the mark.
const DetailsMark = "/v2"

// UnmarshalText implements encoding.TextUnmarshaler. It allows a [DetailsMark].
func (s *Salt) UnmarshalText(text []byte) error {
	return parseHex(s[:], bytes.TrimSuffix(text, []byte(DetailsMark)))
}

// maxTermsSize is the most bytes that appendTerms appends, without details.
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
	id.label(p.Expiry)
	return id
}

// label turns a purchase's hash into its id.
func (id *ID) label(expiry Expiry) {
	be.PutUint32(id[:], uint32(expiry))
	copy(id[len(id)-len(idSuffix):], idSuffix)
}

// identifyAll is [Purchase.ID] for so many purchases. at returns the place for each one's id, or nil to leave it out.
func identifyAll(chain Hash, count int, at func(i int) (*ID, *Purchase)) {
	var fields [maxTermsSize + 256]byte // Few details are longer.
	sums := NewSums()
	for i := range count {
		if id, p := at(i); id != nil {
			sums.Sum((*Hash)(id), TagPurchase, chain[:], p.Payer[:], p.appendIdentity(fields[:0]))
		}
	}
	sums.Release()
	for i := range count {
		if id, p := at(i); id != nil {
			id.label(p.Expiry)
		}
	}
}

// appendIdentity appends the terms that the purchase's id is made from.
func (p *Purchase) appendIdentity(b []byte) []byte {
	if identity := p.kind().Identity; identity != nil {
		terms := identity(*p)
		return terms.appendTerms(b)
	}
	return p.appendTerms(b)
}

// termsBeyondID returns what a signature and a receipt's leaf must cover besides the id: nothing if the id covers all the terms.
func (p *Purchase) termsBeyondID() []byte {
	if p.kind().Identity == nil {
		return nil
	}
	return p.appendTerms(nil)
}

// The byte that gives the length of the reference also announces the optional terms, so a plain purchase spends nothing on them.
const (
	// detailsMarker is no length. Details follow it, and then the length.
	detailsMarker = 0x7f
	// refundFlag is added to the length when the id of a refunded payment follows the reference.
	refundFlag = 0x80
)

// appendTerms appends every field but the payer, whom a payment names by key.
func (p *Purchase) appendTerms(b []byte) []byte {
	b = append(b, p.Payee[:]...)
	b = be.AppendUint64(b, uint64(p.Amount))
	b = be.AppendUint32(b, uint32(p.Expiry))
	return p.appendEnding(append(b, p.Salt[:]...))
}

// appendEnding appends the terms that follow the salt.
func (p *Purchase) appendEnding(b []byte) []byte {
	if !p.Details.IsZero() {
		b = p.Details.Append(append(b, detailsMarker))
	}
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
	if p.Details = (Details{}); length == detailsMarker {
		p.Details.Read(d)
		length = d.Uint8()
		d.Require((length&refundFlag != 0) == p.Details.OfRefund(), "only a refund's details go with a refunded payment, and they need one")
	}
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
