package compact

import (
	"bytes"
	"unicode/utf8"

	"kestrel/api"
	"kestrel/chain"
)

// EventsSubprotocol is offered beside [Subprotocol] by a client that takes the receipts of its events in binary.
const EventsSubprotocol = "kestrel.events.1"

// A receipt's first byte says which of its optional fields follow. inText stands alone, for the next receipt of the event's JSON.
const (
	hasPlace = 1 << iota
	hasPayee
	hasRefunds
	hasSigner
	hasDetails
	inText
)

// shortestReceipt is less than any receipt takes, in binary or in JSON.
const shortestReceipt = 64

// NeedsText reports whether a receipt must stay in its event's JSON, because it encloses a signed document.
func NeedsText(r *chain.Receipt) bool { return r.Enclosure() != nil }

// BeginReceipts appends what comes between an event's JSON and so many receipts.
func BeginReceipts(b []byte, count int) []byte { return appendNumbers(append(b, '\n'), uint64(count)) }

// A ReceiptWriter writes a run of one event's receipts. Runs from several writers may be joined.
type ReceiptWriter struct {
	header *chain.Header
	payee  chain.Address
}

// Append appends the receipt at an index of a partial block.
func (w *ReceiptWriter) Append(b []byte, r *chain.Receipt, header *chain.Header, index int) []byte {
	if NeedsText(r) {
		return append(b, inText)
	}
	var at *place
	if w.header != header {
		at = &place{header.Part, header.Seq, header.Block, api.TimeOf(header.Slot)}
	}
	b = appendReceipt(b, r, uint64(index), at, w.header == nil || w.payee != r.Payee)
	w.header, w.payee = header, r.Payee
	return b
}

// A place names a receipt's partial block.
type place struct {
	part       uint8
	seq, block uint64
	time       api.Timestamp
}

// appendReceipt leaves out the place if that is nil.
func appendReceipt(b []byte, r *chain.Receipt, index uint64, at *place, withPayee bool) []byte {
	first, present := len(b), byte(0)
	b = append(append(append(append(b, 0), r.ID[:]...), r.Payer[:]...), r.Salt[:]...)
	b = appendNumbers(r.AppendResult(append(b, byte(r.Lane))), index, uint64(r.Amount), uint64(r.Expiry), uint64(len(r.Reference)))
	b = append(b, r.Reference...)
	if at != nil {
		present, b = present|hasPlace, appendNumbers(append(b, at.part), at.seq, at.block, uint64(at.time))
	}
	if withPayee {
		present, b = present|hasPayee, append(b, r.Payee[:]...)
	}
	if r.IsRefund() {
		present, b = present|hasRefunds, append(b, r.Refunds[:]...)
	}
	if r.HasSigner() {
		present, b = present|hasSigner, append(b, r.Signer[:]...)
	}
	if !r.Details.IsZero() {
		present, b = present|hasDetails, r.Details.Append(b)
	}
	b[first] = present
	return b
}

// SplitEvent returns the JSON and the receipts of a node's binary message, or false if that holds answers instead.
func SplitEvent(message []byte) (text, receipts []byte, isEvent bool) {
	if !bytes.HasPrefix(message, []byte("{")) {
		return nil, nil, false
	}
	return bytes.Cut(message, []byte("\n"))
}

// ReadReceipts returns all of an event's receipts, given those of its JSON.
func ReadReceipts(data []byte, ofText []api.Receipt) ([]api.Receipt, error) {
	d := chain.NewDecoder(data)
	count := d.Uvarint()
	if d.Require(count <= uint64(len(data)/shortestReceipt+len(ofText)), "too many receipts"); d.Failed() {
		return nil, d.Finish()
	}
	receipts, previous := make([]api.Receipt, count), new(api.Receipt)
	for i := 0; i < len(receipts) && !d.Failed(); i++ {
		if present := d.Uint8(); present == inText && len(ofText) > 0 {
			receipts[i], ofText = ofText[0], ofText[1:]
		} else {
			readReceipt(d, &receipts[i], previous, present)
			previous = &receipts[i]
		}
	}
	d.Require(len(ofText) == 0, "a receipt in the text has no place")
	return receipts, d.Finish()
}

func readReceipt(d *chain.Decoder, r, previous *api.Receipt, present byte) {
	d.Require(present < inText, "unknown fields in a receipt")
	d.Fill(r.ID[:])
	d.Fill(r.Payer[:])
	d.Fill(r.Salt[:])
	r.Lane = chain.Validator(d.Uint8())
	r.ReadResult(d)
	r.Index, r.Amount, r.Expiry = uint32(d.Uvarint()), chain.Amount(d.Uvarint()), chain.Expiry(d.Uvarint())
	r.Reference = string(take(d, d.Uvarint()))
	d.Require(utf8.ValidString(r.Reference), "a reference is not UTF-8")
	if r.Part, r.Seq, r.Block, r.Time = previous.Part, previous.Seq, previous.Block, previous.Time; present&hasPlace != 0 {
		r.Part, r.Seq, r.Block, r.Time = d.Uint8(), d.Uvarint(), d.Uvarint(), api.Timestamp(d.Uvarint())
	}
	if r.Payee = previous.Payee; present&hasPayee != 0 {
		d.Fill(r.Payee[:])
	}
	if present&hasRefunds != 0 {
		d.Fill(r.Refunds[:])
	}
	if present&hasSigner != 0 {
		d.Fill(r.Signer[:])
	}
	if present&hasDetails != 0 {
		r.Details.Read(d)
	}
}
