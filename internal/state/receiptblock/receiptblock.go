// Package receiptblock is the compact encoding of a partial block's receipts, which disks and relays use. It leaves out what
// the reader can work out: ids, and the addresses of accounts that existed before, which it gives by number.
//
// It knows no kind of payment, only the forms in which their terms come. ../README.md describes the bytes.
package receiptblock

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

// minReceiptSize is the fewest bytes that a receipt takes in a frame.
const minReceiptSize = 14

// A receipt opens with a varint: its form times four, plus its outcome. The form is
// a place in chain.Enclosures, or the length of the reference plus one of these.
const (
	formPurchase = 2
	formRefund   = formPurchase + chain.MaxReference + 1
	formDetailed = formRefund + chain.MaxReference + 1
)

// signerFlag is added to the lane when the address of the key that signed follows.
const signerFlag = chain.MaxValidators

// Append appends a run of receipts of one slot. The parties say which accounts to give by number.
func Append(b []byte, receipts []chain.Receipt, parties []ledger.Parties, slot chain.Slot) []byte {
	for i := range receipts {
		r := &receipts[i]
		if enclosure := r.Enclosure(); enclosure != nil {
			if b = appendForm(b, slices.Index(chain.Enclosures[:], enclosure), r); enclosure.NeedsPayer {
				b = appendAccount(b, r.Payer, parties[i].Payer)
			}
			b = enclosure.Append(b, r)
			continue
		}
		form := formOf(&r.Purchase)
		if b = appendAccount(appendForm(b, form+len(r.Reference), r), r.Payer, parties[i].Payer); form == formDetailed {
			b = r.Details.Append(b)
		}
		if r.IsRefund() {
			b = append(b, r.Refunds[:]...)
		}
		b = appendAccount(b, r.Payee, parties[i].Payee)
		b = binary.AppendUvarint(b, uint64(r.Amount))
		b = binary.AppendUvarint(b, uint64(r.Expiry-slot.Second())) // This wraps around at 32 bits.
		b = append(b, r.Salt[:]...)
	}
	// The references come last, so that one allocation can hold them all.
	for i := range receipts {
		if receipts[i].Enclosure() == nil {
			b = append(b, receipts[i].Reference...)
		}
	}
	return b
}

func formOf(p *chain.Purchase) int {
	switch {
	case !p.Details.IsZero():
		return formDetailed
	case p.IsRefund():
		return formRefund
	}
	return formPurchase
}

func appendForm(b []byte, form int, r *chain.Receipt) []byte {
	b = append(binary.AppendUvarint(b, uint64(form)<<2|uint64(r.Outcome-chain.Paid)), byte(r.Lane))
	if r.HasSigner() {
		b[len(b)-1] |= signerFlag
		b = append(b, r.Signer[:]...)
	}
	if r.Outcome == chain.Declined {
		b = append(b, byte(r.Reason))
	}
	return b
}

// SameForm reports whether the first bytes of two receipts differ at most in the outcome.
func SameForm(a, b byte) bool { return a>>2 == b>>2 }

// CheckSize refuses a number of receipts that cannot have so many bytes, before any room is made for them.
func CheckSize(count, size int) error {
	if count > chain.MaxPartialPayments || count*minReceiptSize > size {
		return fmt.Errorf("%w: too many receipts", chain.ErrMalformed)
	}
	if size > count*(chain.MaxPaymentSize+chain.MaxDetailsSize())+min(count*chain.MaxActPaymentSize, chain.MaxValidators*chain.MaxLaneActBytes) {
		return fmt.Errorf("%w: more bytes than so many receipts can have", chain.ErrMalformed)
	}
	return nil
}

// A Reader reads the receipts of one chain.
type Reader struct {
	Chain chain.Hash
	// Opening is nil if the writer gave every account by its address.
	Opening *ledger.Opening
	// Name is [ledger.Ledger.Name] at some state before the receipts.
	Name func([]chain.Receipt, []ledger.Parties) bool
}

// Read fills the receipts and their parties from what Append wrote, but leaves the ids of purchases unset.
// It also leaves to Name the addresses that are given by number, except for those that it needs itself, and reports whether it knew those.
func (from Reader) Read(d *chain.Decoder, receipts []chain.Receipt, parties []ledger.Parties, slot chain.Slot) (named bool) {
	lengths := make([]uint8, len(receipts))
	var details strings.Builder
	named = true
	for i := range receipts {
		r, packed := &receipts[i], d.Uvarint()
		r.Outcome, r.Lane = chain.Paid+chain.Outcome(packed&3), chain.Validator(d.Uint8())
		if r.Lane >= signerFlag {
			r.Lane -= signerFlag
			d.Fill(r.Signer[:])
			d.Require(r.HasSigner(), "no such signer")
		}
		if r.Outcome == chain.Declined {
			r.Reason = chain.Reason(d.Uint8())
			d.Require(r.Reason == 0 || r.Reason.Known(), "no such reason")
		}
		form := packed >> 2
		d.Require(form <= formDetailed+chain.MaxReference, "bad reference")
		if form < formPurchase {
			enclosure := chain.Enclosures[form]
			if enclosure.NeedsPayer {
				r.Payer, parties[i].Payer = readAccount(d, from.Opening)
				named = from.Name(receipts[i:i+1], parties[i:i+1]) && named
			}
			enclosure.Read(d, from.Chain, r)
			continue
		}
		r.Payer, parties[i].Payer = readAccount(d, from.Opening)
		length := form - formPurchase
		switch {
		case form >= formDetailed:
			length = form - formDetailed
			if r.Details.ReadInto(d, &details); r.Details.OfRefund() {
				r.Refunds = chain.ReadID(d)
			}
		case form >= formRefund:
			length, r.Refunds = form-formRefund, chain.ReadID(d)
		}
		r.Payee, parties[i].Payee = readAccount(d, from.Opening)
		lengths[i], r.Amount = uint8(length), chain.Amount(d.Uvarint())
		lifetime := d.Uvarint()
		d.Require(lifetime>>32 == 0, "no such expiry")
		r.Expiry = slot.Second() + chain.Expiry(lifetime)
		d.Fill(r.Salt[:])
	}
	readReferences(d, receipts, lengths)
	return named
}

func readReferences(d *chain.Decoder, receipts []chain.Receipt, lengths []uint8) {
	total := 0
	for _, length := range lengths {
		total += int(length)
	}
	text := string(d.Take(total))
	if len(text) < total {
		return
	}
	for i, length := range lengths {
		if length == 0 {
			continue // An act has brought its own reference.
		}
		receipts[i].Reference, text = text[:length], text[length:]
		d.Require(chain.CheckReference(receipts[i].Reference) == nil, "bad reference")
	}
}

func appendAccount(b []byte, address chain.Address, hint ledger.Hint) []byte {
	if b = binary.AppendUvarint(b, uint64(hint)); hint == 0 {
		b = append(b, address[:]...)
	}
	return b
}

// readAccount returns either an address or an account's number.
func readAccount(d *chain.Decoder, opening *ledger.Opening) (address chain.Address, hint ledger.Hint) {
	n := d.Uvarint()
	if d.Require(n <= math.MaxUint32, "no such account"); n == 0 {
		d.Fill(address[:])
		if opening != nil {
			_, found := opening.Find(address)
			d.Require(!found, "an opening account given by its address")
		}
	}
	return address, ledger.Hint(n)
}
