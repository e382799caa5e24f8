package chain

import (
	"fmt"
	"reflect"
	"slices"
)

// An Outcome is what a payment did when it executed.
type Outcome uint8

// The outcomes. Paid and Declined settle a purchase; the others change nothing.
const (
	Paid Outcome = iota + 1
	// Declined means that no money moved, for the receipt's [Reason]. It uses up the purchase's id.
	Declined
	// Duplicate means that an earlier payment had settled the purchase.
	Duplicate
	// Void means that the payment broke a rule that its lane should have enforced,
	// such as its expiry, or that a transfer did not have its payer's next nonce.
	Void
)

var outcomeNames = []string{Paid: "paid", Declined: "declined", Duplicate: "duplicate", Void: "void"}

// Settles reports whether the outcome is the purchase's one answer.
func (o Outcome) Settles() bool { return o == Paid || o == Declined }

func (o Outcome) String() string {
	if o < Paid || o > Void {
		return fmt.Sprintf("outcome %d", o)
	}
	return outcomeNames[o]
}

// MarshalText implements encoding.TextMarshaler.
func (o Outcome) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (o *Outcome) UnmarshalText(text []byte) error {
	i := slices.Index(outcomeNames, string(text))
	if i < int(Paid) {
		return fmt.Errorf("%w: no outcome is called %q", ErrMalformed, text)
	}
	*o = Outcome(i)
	return nil
}

// A Receipt records one payment's execution, and [Receipt.Postings] lists the money that it moved.
// Only that of a transfer or an act carries signatures.
type Receipt struct {
	ID ID `json:"id"`
	Purchase
	// Signer is the address of the key that signed, or zero if that was the payer's first. The header commits to it, but a [ReceiptProof] does not.
	Signer  Address   `json:"signer,omitzero"`
	Lane    Validator `json:"lane"`
	Outcome Outcome   `json:"outcome"`
	// Reason is set if the outcome is Declined.
	Reason Reason `json:"reason,omitzero"`
	// Transfer is set if the payment was an Ethereum transaction.
	Transfer *Transfer `json:"transfer,omitempty"`
	// Act is set if the payment was an administrative act, which took effect if the outcome is Paid.
	// The payer of an issue and the payee of a redemption are then zero, and stand for no account.
	Act *Act `json:"act,omitempty"`
}

// Consistent reports whether the id is that of the receipt's other fields, as its leaf assumes.
func (r *Receipt) Consistent(chain Hash) bool {
	if enclosure := r.Enclosure(); enclosure != nil {
		return enclosure.describes(chain, *r)
	}
	return CheckReference(r.Reference) == nil && r.ID == r.Purchase.ID(chain)
}

// SamePayment reports whether two receipts agree in all but their outcomes and reasons.
func (r *Receipt) SamePayment(other *Receipt) bool {
	enclosure := r.Enclosure()
	return r.ID == other.ID && r.Purchase == other.Purchase && r.Signer == other.Signer && r.Lane == other.Lane && enclosure == other.Enclosure() &&
		(enclosure == nil || reflect.DeepEqual(r.Transfer, other.Transfer) && reflect.DeepEqual(r.Act, other.Act))
}

// reasonFollows is added to the outcome if the reason does not fit in four bits, and so has a byte of its own.
const reasonFollows = 8

// AppendResult appends the outcome and the reason.
func (r *Receipt) AppendResult(b []byte) []byte {
	if r.Reason > 15 {
		return append(b, reasonFollows|byte(r.Outcome), byte(r.Reason))
	}
	return append(b, byte(r.Reason)<<4|byte(r.Outcome))
}

// ReadResult reads what AppendResult wrote. The reason may be one that only a later version knows.
func (r *Receipt) ReadResult(d *Decoder) {
	result := d.Uint8()
	if r.Outcome, r.Reason = Outcome(result&15), Reason(result>>4); result&0xf8 == reasonFollows {
		r.Outcome, r.Reason = r.Outcome-reasonFollows, Reason(d.Uint8())
		d.Require(r.Reason > 15, "a reason is not in its shortest form")
	}
	d.Require(r.Outcome >= Paid && r.Outcome <= Void, "no such outcome")
}

// Leaf returns the receipt's leaf in the receipts tree. The id stands for the purchase, or for most of a refund.
func (r *Receipt) Leaf() Hash { return TagReceipt.Sum(r.appendLeaf(make([]byte, 0, 64))) }

// ReceiptLeaf is like [Receipt.Leaf].
func (s *Sums) ReceiptLeaf(place *Hash, r *Receipt) {
	s.Sum(place, TagReceipt, r.appendLeaf(make([]byte, 0, 64)))
}

func (r *Receipt) appendLeaf(b []byte) []byte {
	b = append(append(b, r.ID[:]...), r.Payer[:]...)
	return append(r.AppendResult(append(b, byte(r.Lane))), r.termsBeyondID()...)
}

// Leaves returns the leaves of a partial block's receipts tree.
func Leaves(receipts []Receipt) []Hash { return AppendLeaves(nil, receipts) }

// AppendLeaves appends the receipts' leaves.
func AppendLeaves(leaves []Hash, receipts []Receipt) []Hash {
	sums, first := NewSums(), len(leaves)
	defer sums.Release()
	leaves = append(leaves, make([]Hash, len(receipts))...)
	for i := range receipts {
		sums.ReceiptLeaf(&leaves[first+i], &receipts[i])
	}
	return leaves
}

// Identify sets the ids of the receipts that hold purchases. Enclosures bring their own.
func Identify(receipts []Receipt, chain Hash) {
	identifyAll(chain, len(receipts), func(i int) (*ID, *Purchase) {
		if r := &receipts[i]; r.Enclosure() == nil {
			return &r.ID, &r.Purchase
		}
		return nil, nil
	})
}

// ReceiptsRoot returns what Header.Receipts must be.
func ReceiptsRoot(receipts []Receipt) Hash { return Fold(Leaves(receipts)) }

// A Frame is a partial block as read nodes and shops see it: the signed header,
// and the receipts that it commits to.
type Frame struct {
	Header   Header
	Receipts []Receipt
	// Places is nil unless the frame has only some of the receipts, and then has the index of each in the partial block.
	Places []uint32
}

// Place returns the index in the partial block of the frame's receipt n.
func (f *Frame) Place(n int) int {
	if f.Places == nil {
		return n
	}
	return int(f.Places[n])
}
