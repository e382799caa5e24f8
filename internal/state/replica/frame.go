package replica

import (
	"encoding/binary"
	"fmt"

	"kestrel/chain"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/ledger"
)

var be = binary.BigEndian

// minReceiptSize is the fewest bytes that a receipt takes in a frame.
const minReceiptSize = 14

// A receipt opens with a varint: its form times four, plus its outcome. The form is
// formTransfer, formAct, or the length of the reference plus formPurchase or formRefund.
const (
	formTransfer = 0
	formAct      = 1
	formPurchase = 2
	formRefund   = formPurchase + chain.MaxReference + 1
)

// AppendFrame appends a frame in the compact form that disks and relays use.
// It leaves out what the reader can work out: ids, and the addresses of opening accounts.
func AppendFrame(b []byte, f *chain.Frame, g *genesis.Genesis) []byte {
	return appendReceipts(f.Header.Append(b), f.Receipts, g.Opening.Resolve(f.Receipts), f.Header.Slot, g.Opening)
}

// AppendFrame is like the function of that name, but quicker for a recent frame of this replica.
func (r *Reader) AppendFrame(b []byte, f *chain.Frame) []byte {
	for _, e := range r.published.Load().entries {
		if &e.Frame == f {
			return appendReceipts(f.Header.Append(b), f.Receipts, e.parties, f.Header.Slot, r.genesis.Opening)
		}
	}
	return AppendFrame(b, f, r.genesis)
}

func appendReceipts(b []byte, receipts []chain.Receipt, parties []ledger.Parties, slot chain.Slot, opening *ledger.Opening) []byte {
	for i := range receipts {
		r := &receipts[i]
		if r.Act != nil {
			b = chain.AppendWrappedAct(appendForm(b, formAct, r), r.Act, r.Expiry)
			continue
		}
		if r.Transfer != nil {
			b = appendForm(b, formTransfer, r)
			b = r.Transfer.Append(appendAccount(b, r.Payer, parties[i].Payer, opening))
			continue
		}
		if r.IsRefund() {
			b = appendAccount(appendForm(b, formRefund+len(r.Reference), r), r.Payer, parties[i].Payer, opening)
			b = append(b, r.Refunds[:]...)
		} else {
			b = appendAccount(appendForm(b, formPurchase+len(r.Reference), r), r.Payer, parties[i].Payer, opening)
		}
		b = appendAccount(b, r.Payee, parties[i].Payee, opening)
		b = binary.AppendUvarint(b, uint64(r.Amount))
		b = binary.AppendUvarint(b, uint64(r.Expiry-secondOf(slot)))
		b = append(b, r.Salt[:]...)
	}
	// The references come last, so that one allocation can hold them all.
	for i := range receipts {
		if receipts[i].Act == nil {
			b = append(b, receipts[i].Reference...)
		}
	}
	return b
}

func appendForm(b []byte, form int, r *chain.Receipt) []byte {
	return append(binary.AppendUvarint(b, uint64(form)<<2|uint64(r.Outcome-chain.Paid)), byte(r.Lane))
}

// A Decoded is a frame with the numbers by which its encoding named the accounts, so that execution need not look for them.
type Decoded struct {
	*chain.Frame
	parties []ledger.Parties
}

// DecodeFrame reads what AppendFrame wrote, and checks the receipts against the header.
// It checks neither the signature nor the outcomes, and does not keep data.
func DecodeFrame(data []byte, g *genesis.Genesis) (Decoded, error) {
	f, d := new(chain.Frame), chain.NewDecoder(data)
	f.Header.Read(d)
	count := int(f.Header.Count)
	if count > chain.MaxPartialPayments || count*minReceiptSize > len(data) {
		return Decoded{}, fmt.Errorf("%w: too many receipts", chain.ErrMalformed)
	}
	f.Receipts = make([]chain.Receipt, count)
	parties := readReceipts(d, f.Receipts, f.Header.Slot, g)
	if err := d.Finish(); err != nil {
		return Decoded{}, err
	}
	if err := identify(f, g.Network); err != nil {
		return Decoded{}, err
	}
	return Decoded{f, parties}, nil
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
	if r.Transfer == nil && r.Act == nil {
		r.ID = r.Purchase.ID(network.ID)
	}
}

// readReceipts fills the receipts from what appendReceipts wrote, but leaves the ids of purchases unset.
func readReceipts(d *chain.Decoder, receipts []chain.Receipt, slot chain.Slot, g *genesis.Genesis) []ledger.Parties {
	lengths, parties := make([]uint8, len(receipts)), make([]ledger.Parties, len(receipts))
	for i := range receipts {
		r, packed := &receipts[i], d.Uvarint()
		r.Outcome, r.Lane = chain.Paid+chain.Outcome(packed&3), chain.Validator(d.Uint8())
		d.Require(r.Lane < chain.MaxValidators, "no such lane")
		form := packed >> 2
		d.Require(form <= formRefund+chain.MaxReference, "bad reference")
		if form == formAct {
			r.Act, r.Purchase, r.ID = chain.ReadWrappedAct(d, g.Network.ID)
			continue
		}
		if r.Payer, parties[i].Payer = readAccount(d, g.Opening); form == formTransfer {
			fillAddress(&r.Payer, parties[i].Payer, g.Opening)
			r.Transfer, r.Purchase, r.ID = chain.ReadTransfer(d, g.Network.ID, r.Payer)
			continue
		}
		length := form - formPurchase
		if form >= formRefund {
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
	for i := range receipts { // each of these misses the caches, and in a loop of their own the misses overlap
		fillAddress(&receipts[i].Payer, parties[i].Payer, g.Opening)
		fillAddress(&receipts[i].Payee, parties[i].Payee, g.Opening)
	}
	return parties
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

func appendAccount(b []byte, address chain.Address, hint ledger.Hint, opening *ledger.Opening) []byte {
	if i, known := hint.Number(); known && i < opening.Len() {
		return binary.AppendUvarint(b, uint64(i)+1)
	}
	return append(append(b, 0), address[:]...)
}

func fillAddress(address *chain.Address, hint ledger.Hint, opening *ledger.Opening) {
	if number, known := hint.Number(); known {
		*address = opening.Address(number)
	}
}

// readAccount returns either an address or an opening account's number.
func readAccount(d *chain.Decoder, opening *ledger.Opening) (address chain.Address, hint ledger.Hint) {
	switch n := d.Uvarint(); {
	case n > uint64(opening.Len()):
		d.Require(false, "no such opening account")
	case n > 0:
		hint = ledger.Hint(n)
	default:
		d.Fill(address[:])
		_, found := opening.Find(address)
		d.Require(!found, "an opening account given by its address")
	}
	return address, hint
}
