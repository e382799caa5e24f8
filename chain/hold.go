package chain

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"
	"slices"
)

// HoldsTable has a record for each open hold. Its key is the hold's id, its owner the payer, and its deadline the hold's.
const HoldsTable Table = 1

// HoldKey returns the key of a hold's record.
func HoldKey(id ID) RecordKey { return HoldsTable.Key(id[:]) }

// MaxOpenCaptures is how many captures can keep one hold open. One more can close it.
const MaxOpenCaptures = 32

// A Hold is what the ledger knows of an open hold. It forgets one that is closed or has expired.
type Hold struct {
	ID        ID      `json:"id"`
	Payer     Address `json:"payer"`
	Payee     Address `json:"payee"`
	Reference string  `json:"reference"`
	Until     Expiry  `json:"until"`
	// Amount was held at first, and Held is what the captures have left of it.
	Amount Amount `json:"amount"`
	Held   Amount `json:"held"`
	// Parts are those of the whole amount.
	Parts    []Part        `json:"parts,omitempty"`
	Captures []PastCapture `json:"captures,omitempty"`
	// Unit is the currency's smallest when the hold was placed, or zero for a millionth. Its captures keep to that.
	Unit Amount `json:"unit,omitzero"`
}

// A PastCapture is one that has kept its hold open. The hold remembers it, so that it cannot be repeated under another id.
type PastCapture struct {
	ID ID `json:"id"`
	// Amount is all that it took, with its parts.
	Amount Amount `json:"amount"`
	name   captureName
}

// A captureName stands for a capture's reference. Only the payee chooses references, so it need not resist attacks.
type captureName [8]byte

func nameOfCapture(reference string) captureName {
	sum := sha256.Sum256([]byte(reference))
	return captureName(sum[:])
}

// CaptureNamed returns the earlier capture that has the reference.
func (h *Hold) CaptureNamed(reference string) (PastCapture, bool) {
	if len(h.Captures) > 0 {
		name := nameOfCapture(reference)
		if i := slices.IndexFunc(h.Captures, func(c PastCapture) bool { return c.name == name }); i >= 0 {
			return h.Captures[i], true
		}
	}
	return PastCapture{}, false
}

// PartsOf returns what the hold's parts are due of its next capture, which takes an amount. That may be all of a tiny amount.
//
// What a part has had depends only on the total captured, and is the part itself once all is captured. Each part shares
// in what the earlier ones leave: rounded apart, several could fall due at once, and exceed the capture.
func (h *Hold) PartsOf(amount Amount) (parts []Part) {
	whole, before := h.Amount, h.Amount-h.Held
	after := before + min(amount, h.Held)
	for _, part := range h.Parts {
		had, has := h.prorate(part.Amount, before, whole), h.prorate(part.Amount, after, whole)
		if has > had {
			parts = append(parts, Part{part.Payee, has - had})
		}
		whole, before, after = whole-part.Amount, before-had, after-has
	}
	return parts
}

// prorate returns how much of a part lies in the first so much of a whole. It never grows faster than what is taken.
// If the part and the whole are in whole cents, each cent belongs to the part entirely or not at all, and so does each of the hold's units.
func (h *Hold) prorate(part, taken, whole Amount) Amount {
	unit := Unit / 100
	if part%unit != 0 || whole%unit != 0 {
		unit = 1
	}
	unit = max(unit, h.Unit)
	amongFirst := func(units Amount) Amount {
		high, low := bits.Mul64(uint64(part), uint64(units))
		quotient, _ := bits.Div64(high, low, uint64(whole))
		return Amount(quotient)
	}
	units, rest := taken/unit, taken%unit
	return amongFirst(units)*(unit-rest) + amongFirst(units+1)*rest
}

func (h *Hold) isOdd(part Part) bool { return part.Amount.Odd(h.Unit) != 0 }

// hasPartFor reports whether one of the hold's parts has the same payee.
func (h *Hold) hasPartFor(part Part) bool {
	return slices.ContainsFunc(h.Parts, func(own Part) bool { return own.Payee == part.Payee })
}

// partsBeyond returns what the parts give each payee beyond what the others do.
func partsBeyond(parts, others []Part) (beyond []Part) {
	for _, part := range parts {
		if i := slices.IndexFunc(others, func(other Part) bool { return other.Payee == part.Payee }); i >= 0 {
			part.Amount -= min(part.Amount, others[i].Amount)
		}
		if part.Amount > 0 {
			beyond = append(beyond, part)
		}
	}
	return beyond
}

// The ways in which a capture can fail to fit its hold. The ledger declines each with [CaptureMismatch].
var (
	ErrCaptureRepeated = errors.New("the hold has a capture with this reference")
	ErrExceedsHold     = errors.New("the capture is more than is left of the hold")
	ErrTooManyCaptures = fmt.Errorf("after %d captures, the next must close the hold", MaxOpenCaptures)
	ErrOddCapture      = errors.New("the capture, or a part of it, is not a multiple of the currency's smallest unit")
	errPartsOverpaid   = errors.New("the capture gives one of the hold's parts more than its due")
	errPartsLeftOut    = errors.New("the capture does not pay the hold's parts")
)

// Fits returns why the hold does not allow a capture, or nil.
func (h *Hold) Fits(capture *Purchase) error {
	terms, total := capture.captureTerms(), capture.Total()
	due, given := h.PartsOf(total), terms.parts.list()
	exact := given[:len(given)-terms.raised]
	switch _, repeated := h.CaptureNamed(capture.Reference); {
	case repeated:
		return ErrCaptureRepeated
	case total > h.Held:
		return ErrExceedsHold
	case total.Odd(h.Unit) != 0 || slices.ContainsFunc(given, h.isOdd):
		return ErrOddCapture
	case terms.keepOpen && total < h.Held && len(h.Captures) >= MaxOpenCaptures:
		return ErrTooManyCaptures
	case len(partsBeyond(due, given)) > 0:
		return errPartsLeftOut
	case slices.ContainsFunc(partsBeyond(exact, due), h.hasPartFor):
		return errPartsOverpaid
	}
	return nil
}

// record appends the value to a buffer.
func (h *Hold) record(b []byte) Record {
	b = be.AppendUint64(be.AppendUint64(b, uint64(h.Held)), uint64(h.Amount))
	b = appendReference(append(b, h.Payee[:]...), h.Reference)
	counts := len(b)
	b = appendParts(b, h.Parts)
	b[counts] |= byte(slices.Index(smallestUnits, max(h.Unit, 1))) << 4
	for _, c := range h.Captures {
		b = be.AppendUint64(append(append(b, c.ID[:]...), c.name[:]...), uint64(c.Amount))
	}
	return Record{Key: HoldKey(h.ID), Owner: h.Payer, Deadline: h.Until, Value: b}
}

// ReadHold decodes a record of [HoldsTable].
func ReadHold(r Record) (Hold, error) {
	d := NewDecoder(r.Value)
	h := Hold{Payer: r.Owner, Until: r.Deadline, Held: Amount(d.Uint64()), Amount: Amount(d.Uint64())}
	copy(h.ID[:], r.Key.Bytes())
	d.Fill(h.Payee[:])
	h.Reference = readReference(d, int(d.Uint8()))
	counts := int(d.Uint8())
	zeros := counts >> 4
	if d.Require(zeros < len(smallestUnits), "a hold with no such unit"); zeros > 0 && !d.Failed() {
		h.Unit = smallestUnits[zeros]
	}
	h.Parts = encodedParts(d.Take((counts & 15) * partSize)).list()
	for d.More() {
		var c PastCapture
		d.Fill(c.ID[:])
		d.Fill(c.name[:])
		c.Amount = Amount(d.Uint64())
		h.Captures = append(h.Captures, c)
	}
	_, err := leftAfter(h.Parts, h.Amount, 1)
	d.Require(err == nil && r.Key == HoldKey(h.ID) && 0 < h.Held && h.Held <= h.Amount, "not the record of a hold")
	return h, d.Finish()
}

// expireHold reads only the amount that the value begins with: a million may expire at once.
func expireHold(l Ledger, r Record) { l.Release(r.Owner, Amount(be.Uint64(r.Value))) }
