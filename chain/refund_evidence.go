package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
)

// MaxEvidenceSize is the most bytes of encoded [RefundEvidence].
const MaxEvidenceSize = 6 << 10

// ErrEvidence is wrapped by every error about evidence that does not allow its refund.
var ErrEvidence = errors.New("the refund's evidence does not allow it")

// RefundEvidence shows that a refund goes back to a payment's payer, and stays within that payment.
// It follows the refund's signature, and like that it is in no receipt.
type RefundEvidence struct {
	// Original is the payment, and Chain the chain that its id belongs to. Its terms and its transfer count, and with a proof its lane.
	Chain    Hash
	Original Receipt
	Path     TallyPath
	// Paid proves that the payment was made. A key needs that unless it could send the money anyway.
	Paid *PaidProof
}

// A PaidProof leads from a paid receipt to a hash that [Past.Has].
type PaidProof struct {
	// Index and Path lead to the header, as in a [ReceiptProof].
	Index  uint32
	Path   []Hash
	Header Header
	// Climb leads on from the header's hash, which is number Place of so many Leaves.
	Place, Leaves uint64
	Climb         []Hash
}

// PaidUnderPeak extends a receipt's proof to the peak that holds its partial block, given that one's path among so many ancestors.
// The peak lasts until it merges into a larger one, which takes about as long as the payment is old.
func PaidUnderPeak(receipt *ReceiptProof, kept *Ancestor, ancestors uint64) *PaidProof {
	height := max(bits.Len64(kept.Seq^ancestors), 1) - 1
	p := PaidUnderRoot(receipt, kept, 1<<height)
	p.Place, p.Climb = kept.Seq%p.Leaves, kept.Path[:min(height, len(kept.Path))]
	return p
}

// PaidUnderRoot extends a receipt's proof to the root of so many ancestors, which must be those of an ended chain's base.
func PaidUnderRoot(receipt *ReceiptProof, kept *Ancestor, ancestors uint64) *PaidProof {
	return &PaidProof{Index: receipt.Index, Path: receipt.Path, Header: receipt.Headers[0], Place: kept.Seq, Leaves: ancestors, Climb: kept.Path}
}

func (p *PaidProof) peak(original Receipt) (Hash, bool) {
	original.Outcome, original.Reason = Paid, 0
	root, inBlock := Climb(original.Leaf(), uint64(p.Index), uint64(p.Header.Count), p.Path)
	peak, inPast := Climb(p.Header.sum(), p.Place, p.Leaves, p.Climb)
	return peak, inBlock && root == p.Header.Receipts && inPast
}

// Refund turns a plain purchase into a refund of the original, in one of its payer's books. It keeps the last four bytes of the salt.
// Each payment of the result needs the evidence: see [Payment.Attach].
func (e *RefundEvidence) Refund(p Purchase, book RefundBook) (Purchase, error) {
	p.Refunds = e.Original.ID
	clear(p.Salt[:4])
	swap, err := e.swap(&p, book)
	if err != nil {
		return Purchase{}, err
	}
	if p.Details, err = NewDetails(&refundKind, swap.append(nil)); err != nil {
		return Purchase{}, err
	}
	return p, refundKind.Check(&p)
}

// swap returns the only swap in a book that the evidence allows for a refund's other terms.
func (e *RefundEvidence) swap(p *Purchase, book RefundBook) (s RefundSwap, err error) {
	o, next := &e.Original, e.Path.Tally.With(p.Amount, p.Reference)
	received, isPayee := o.PartFor(p.Payer)
	switch {
	case o.ID != p.Refunds:
		return s, fmt.Errorf("%w: it has the terms of another payment", ErrEvidence)
	case o.IsRefund() || o.Act != nil:
		return s, fmt.Errorf("%w: neither a refund nor an act can be refunded", ErrEvidence)
	case !isPayee:
		return s, fmt.Errorf("%w: the payment gave nothing to %v", ErrEvidence, p.Payer)
	case p.Payee != o.Source():
		return s, fmt.Errorf("%w: a refund can pay only the payment's payer", ErrEvidence)
	case next.Refunded > received:
		return s, fmt.Errorf("%w: only %v of %v is left to refund", ErrEvidence, received-min(received, e.Path.Tally.Refunded), received)
	}
	var ok bool
	if s.Before, s.After, ok = e.Path.Roots(o.ID, next); !ok {
		return s, fmt.Errorf("%w: no tree has such a path", ErrEvidence)
	}
	if s.Book = book; e.Paid != nil {
		if s.Peak, ok = e.Paid.peak(*o); !ok {
			return s, fmt.Errorf("%w: it does not prove that the payment was paid", ErrEvidence)
		}
	}
	return s, nil
}

// checkEvidence returns why some evidence does not allow a refund, or nil.
func checkEvidence(encoded []byte, p *Purchase) error {
	e, err := Decode[RefundEvidence](encoded)
	if err != nil {
		return fmt.Errorf("%w: it is %w", ErrEvidence, err)
	}
	claimed, _ := p.RefundSwap()
	if swap, err := e.swap(p, claimed.Book); err != nil {
		return err
	} else if swap.Fence = claimed.Fence; swap != claimed {
		return fmt.Errorf("%w: it leads to other hashes than the refund names", ErrEvidence)
	}
	if t := e.Original.Transfer; t != nil { // A transfer's id does not cover its payer.
		if signer, err := t.signer(e.Chain); err != nil || signer != e.Original.Payer {
			return fmt.Errorf("%w: another account signed the transfer", ErrEvidence)
		}
	}
	return nil
}

// Append appends the evidence.
func (e *RefundEvidence) Append(b []byte) []byte {
	o := &e.Original
	if b = AppendBool(append(append(b, e.Chain[:]...), o.Payer[:]...), o.Transfer != nil); o.Transfer != nil {
		b = o.Transfer.Append(b)
	} else {
		b = o.appendTerms(b)
	}
	if b = AppendBool(e.Path.append(b), e.Paid != nil); e.Paid != nil {
		p := e.Paid
		b = p.Header.Append(appendPath(be.AppendUint32(append(b, byte(o.Lane)), p.Index), p.Path))
		b = appendPath(be.AppendUint64(be.AppendUint64(b, p.Place), p.Leaves), p.Climb)
	}
	return b
}

// Read reads what Append wrote. It sets the original's id.
func (e *RefundEvidence) Read(d *Decoder) {
	o := &e.Original
	d.Fill(e.Chain[:])
	if d.Fill(o.Payer[:]); d.Bool() {
		o.Transfer, o.Purchase, o.ID = ReadTransfer(d, e.Chain, o.Payer)
	} else {
		o.readTerms(d)
		o.ID = o.Purchase.ID(e.Chain)
	}
	if e.Path.read(d); d.Bool() {
		p := new(PaidProof)
		e.Paid, o.Lane, p.Index, p.Path = p, readValidator(d), d.Uint32(), readPath(d)
		p.Header.Read(d)
		p.Place, p.Leaves, p.Climb = d.Uint64(), d.Uint64(), readPath(d)
	}
}

// Attach gives a refund its evidence. The signature does not cover that, so this may come before or after signing.
func (p *Payment) Attach(e *RefundEvidence) { p.evidence = string(e.Append(nil)) }

// Evidence returns a refund's encoded evidence.
func (p *Payment) Evidence() []byte { return []byte(p.evidence) }

// CheckEvidence returns why the payment is a refund that its evidence does not allow, or nil. [Payment.Verify] includes it.
func (p *Payment) CheckEvidence() error {
	if !p.hasEvidence() {
		return nil
	}
	return checkEvidence(p.Evidence(), new(p.Purchase))
}

// hasEvidence is false for a seizure, whose act holds its own.
func (p *Payment) hasEvidence() bool { return p.Details.OfRefund() && p.Act == nil }

func (p *Payment) readEvidence(d *Decoder) {
	if p.evidence = ""; p.hasEvidence() {
		p.evidence = readEvidence(d)
	}
}

func appendEvidence(b []byte, evidence string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(evidence))), evidence...)
}

func readEvidence(d *Decoder) string {
	size := d.Uvarint()
	d.Require(size <= MaxEvidenceSize, "oversized evidence")
	return string(d.Take(int(min(size, MaxEvidenceSize))))
}
