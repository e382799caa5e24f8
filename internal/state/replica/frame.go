package replica

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

var be = binary.BigEndian

// minReceiptSize is the fewest bytes that a receipt takes in a frame.
const minReceiptSize = 14

// A receipt opens with a varint: its form times four, plus its outcome. The form is
// a place in chain.Enclosures, or the length of the reference plus one of these.
const (
	formPurchase = 2
	formRefund   = formPurchase + chain.MaxReference + 1
	formDetailed = formRefund + chain.MaxReference + 1
)

// AppendFrame appends a frame of this chain in the compact form that disks and relays use. It leaves out what the
// reader can work out: ids, and the addresses of accounts that existed before the frame, which it gives by number.
func (r *Reader) AppendFrame(b []byte, f *chain.Frame) []byte {
	return appendReceipts(f.Header.Append(b), f.Receipts, r.partiesOf(f), f.Header.Slot)
}

func (r *Reader) partiesOf(f *chain.Frame) []ledger.Parties {
	for _, e := range r.published.Load().entries {
		if &e.Frame == f {
			return e.parties
		}
	}
	parties := r.resolvePast(f)
	// A frame that has just been revoked may have accounts which this chain has since opened under other numbers.
	if shown, err := r.Header(f.Header.Seq); err != nil || shown.Hash != f.Header.Hash {
		for i := range parties {
			parties[i].KeepFirst(r.genesis.Opening.Len())
		}
	}
	return parties
}

func (r *Reader) resolvePast(f *chain.Frame) []ledger.Parties {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	return r.ledger.ResolvePast(f.Receipts)
}

func appendReceipts(b []byte, receipts []chain.Receipt, parties []ledger.Parties, slot chain.Slot) []byte {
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
		switch b = appendAccount(appendForm(b, form+len(r.Reference), r), r.Payer, parties[i].Payer); form {
		case formDetailed:
			b = r.Details.Append(b)
		case formRefund:
			b = append(b, r.Refunds[:]...)
		}
		b = appendAccount(b, r.Payee, parties[i].Payee)
		b = binary.AppendUvarint(b, uint64(r.Amount))
		b = binary.AppendUvarint(b, uint64(r.Expiry-secondOf(slot)))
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
	if r.Outcome == chain.Declined {
		b = append(b, byte(r.Reason))
	}
	return b
}

// A Decoded is a frame with the numbers by which its encoding named the accounts, so that execution need not look for them.
//
// A node that is catching up decodes frames before it has executed their parents, and so may meet the number of an account
// that it has yet to open. Such a frame has no receipts until Writer.Complete, and nothing but their form has been checked.
type Decoded struct {
	*chain.Frame
	parties []ledger.Parties
	// postponed is the encoding of the receipts that Complete has yet to read, in runs of so many.
	postponed []byte
	runLength int
}

// Postponed reports whether the frame is still without its receipts.
func (d Decoded) Postponed() bool { return d.postponed != nil }

// DecodeFrame reads what AppendFrame wrote, and checks the receipts against the header unless that has to be postponed.
// It checks neither the signature nor the outcomes, and does not keep data.
func (r *Reader) DecodeFrame(data []byte) (Decoded, error) {
	header, d := new(chain.Header), chain.NewDecoder(data)
	header.Read(d)
	receipts := d.Rest()
	if err := d.Finish(); err != nil {
		return Decoded{}, err
	}
	return r.decode(nil, header, receipts, chain.MaxPartialPayments)
}

// Complete returns a child of parent with receipts that are known to be those of its header, or an error that wraps chain.ErrMalformed.
func (r *Writer) Complete(parent *Executed, frame Decoded) (Decoded, error) {
	if !frame.Postponed() {
		return frame, nil
	}
	frame, err := r.decode(parent, &frame.Header, frame.postponed, frame.runLength)
	if err == nil && frame.Postponed() {
		return Decoded{}, errNoSuchAccount
	}
	return frame, err
}

var errNoSuchAccount = fmt.Errorf("%w: a receipt has the number of no account", chain.ErrMalformed)

// decode reads a header's receipts, which lie in runs of so many. It knows the accounts of parent, or if that is nil of the final block.
func (r *Reader) decode(parent *Executed, h *chain.Header, data []byte, runLength int) (Decoded, error) {
	count := int(h.Count)
	if count > chain.MaxPartialPayments || count*minReceiptSize > len(data) {
		return Decoded{}, fmt.Errorf("%w: too many receipts", chain.ErrMalformed)
	}
	if len(data) > count*(chain.MaxPaymentSize+chain.MaxDetailsSize())+min(count*chain.MaxActPaymentSize, chain.MaxValidators*chain.MaxLaneActBytes) {
		return Decoded{}, fmt.Errorf("%w: more bytes than so many receipts can have", chain.ErrMalformed)
	}
	f, d := &chain.Frame{Header: *h, Receipts: make([]chain.Receipt, count)}, chain.NewDecoder(data)
	parties, named := make([]ledger.Parties, count), true
	for first := 0; first < count; first += runLength {
		end := min(first+runLength, count)
		named = r.readReceipts(d, parent, f.Receipts[first:end], parties[first:end], h.Slot) && named
	}
	if err := d.Finish(); err != nil {
		return Decoded{}, err
	}
	if !named {
		return Decoded{Frame: &chain.Frame{Header: *h}, postponed: slices.Clone(data), runLength: runLength}, nil
	}
	if err := identify(f, r.genesis.Network); err != nil {
		return Decoded{}, err
	}
	return Decoded{Frame: f, parties: parties}, nil
}

// identify sets the receipts' ids, and checks the receipts against the header.
func identify(f *chain.Frame, network *chain.Network) error {
	for i := range f.Receipts {
		setID(&f.Receipts[i], network)
	}
	if chain.ReceiptsRoot(f.Receipts) != f.Header.Receipts {
		return fmt.Errorf("%w: the receipts of partial block %d differ from its header", chain.ErrMalformed, f.Header.Seq)
	}
	return nil
}

func setID(r *chain.Receipt, network *chain.Network) {
	if r.Enclosure() == nil {
		r.ID = r.Purchase.ID(network.ID)
	}
}

// readReceipts fills the receipts and their parties from what appendReceipts wrote, but leaves the ids of purchases unset.
// It reports whether it knew every account's number.
func (r *Reader) readReceipts(d *chain.Decoder, parent *Executed, receipts []chain.Receipt, parties []ledger.Parties, slot chain.Slot) (named bool) {
	g, lengths := r.genesis, make([]uint8, len(receipts))
	name := func(from, to int) bool { return r.name(parent, receipts[from:to], parties[from:to]) }
	named = true
	for i := range receipts {
		r, packed := &receipts[i], d.Uvarint()
		r.Outcome, r.Lane = chain.Paid+chain.Outcome(packed&3), chain.Validator(d.Uint8())
		d.Require(r.Lane < chain.MaxValidators, "no such lane")
		if r.Outcome == chain.Declined {
			r.Reason = chain.Reason(d.Uint8())
			d.Require(r.Reason <= chain.LastReason, "no such reason")
		}
		form := packed >> 2
		d.Require(form <= formDetailed+chain.MaxReference, "bad reference")
		if form < formPurchase {
			enclosure := chain.Enclosures[form]
			if enclosure.NeedsPayer {
				r.Payer, parties[i].Payer = readAccount(d, g.Opening)
				named = name(i, i+1) && named
			}
			enclosure.Read(d, g.Network.ID, r)
			continue
		}
		r.Payer, parties[i].Payer = readAccount(d, g.Opening)
		length := form - formPurchase
		switch {
		case form >= formDetailed:
			length = form - formDetailed
			r.Details.Read(d)
		case form >= formRefund:
			length, r.Refunds = form-formRefund, chain.ReadID(d)
		}
		r.Payee, parties[i].Payee = readAccount(d, g.Opening)
		lengths[i], r.Amount = uint8(length), chain.Amount(d.Uvarint())
		lifetime := d.Uvarint()
		d.Require(lifetime>>32 == 0, "no such expiry")
		r.Expiry = secondOf(slot) + chain.Expiry(lifetime)
		d.Fill(r.Salt[:])
	}
	readReferences(d, receipts, lengths)
	return named && name(0, len(receipts))
}

// name is ledger.Name after parent, or if that is nil after the final block.
func (r *Reader) name(parent *Executed, receipts []chain.Receipt, parties []ledger.Parties) bool {
	r.ledgerMu.RLock()
	defer r.ledgerMu.RUnlock()
	if parent == nil {
		parent = r.published.Load().tip(chain.Final)
	}
	return r.ledger.Name(parent.layer, receipts, parties)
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

// secondOf is the origin of a frame's expiries. Their distance from it wraps around at 32 bits.
func secondOf(slot chain.Slot) chain.Expiry { return chain.Expiry(slot / 2) }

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
		_, found := opening.Find(address)
		d.Require(!found, "an opening account given by its address")
	}
	return address, ledger.Hint(n)
}
