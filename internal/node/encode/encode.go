// Package encode appends the API's values to a buffer as JSON. Those that are encoded for
// every payment have encoders of their own, which a test holds to the library's output.
package encode

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"kestrel/api"
	"kestrel/chain"
)

// Messages may quote what a client sent, cut short in the middle of a character.
var mendText = jsontext.AllowInvalidUTF8(true)

// Value appends one of the API's values, all of which can be encoded.
func Value(b []byte, value any) []byte {
	buffer := bytes.NewBuffer(b)
	if err := json.MarshalWrite(buffer, value, mendText); err != nil {
		panic(fmt.Sprintf("encode: a %T: %v", value, err))
	}
	return buffer.Bytes()
}

// Accepted appends the api.Payment that answers an accepted send.
func Accepted(b []byte, id chain.ID, a api.Acceptance, asOf api.AsOf) []byte {
	b = appendHex(b, `{"id":`, id[:])
	b = appendNumber(b, `,"state":"accepted","acceptance":{"lane":`, uint64(a.Lane))
	b = appendNumber(b, `,"mark":{"epoch":`, a.Mark.Epoch)
	b = appendNumber(b, `,"number":`, a.Mark.Number)
	b = appendNumber(b, `},"last_slot":`, uint64(a.LastSlot))
	return append(appendAsOf(append(b, '}'), asOf), '}')
}

// Error appends an error, dated. Under overload it is the commonest answer.
func Error(b []byte, err *api.Error, asOf api.AsOf) []byte {
	b = strconv.AppendInt(append(b, `{"code":`...), int64(err.Code), 10)
	b = appendText(b, `,"message":`, err.Message)
	b = appendText(b, `,"data":{"reason":`, err.Data.Reason)
	b = appendText(b, `,"retry":`, string(err.Data.Retry))
	if err.Data.RetryAfterMS != 0 {
		b = strconv.AppendInt(append(b, `,"retry_after_ms":`...), err.Data.RetryAfterMS, 10)
	}
	if err.Data.ChainFull {
		b = append(b, `,"chain_full":true`...)
	}
	if err.Data.Progress != 0 {
		b = appendNumber(b, `,"progress":`, err.Data.Progress)
	}
	if err.Data.Refused {
		b = append(b, `,"refused":true`...)
	}
	if err.Data.Scope != "" {
		b = appendText(b, `,"scope":`, string(err.Data.Scope))
	}
	return append(appendAsOf(b, asOf), "}}"...)
}

func appendAsOf(b []byte, asOf api.AsOf) []byte {
	b = appendNumber(b, `,"as_of":{"seq":`, asOf.Seq)
	b = appendNumber(b, `,"block":`, asOf.Block)
	b = appendNumber(b, `,"part":`, uint64(asOf.Part))
	b = appendHex(b, `,"hash":`, asOf.Hash[:])
	if b = strconv.AppendBool(append(b, `,"stale":`...), asOf.Stale); asOf.Slow {
		b = append(b, `,"slow":true`...)
	}
	return append(b, '}')
}

// ReceiptSize is about how many bytes Receipt appends.
const ReceiptSize = 390

// Receipt appends one of a frame's receipts as an api.Receipt.
func Receipt(b []byte, frame *chain.Frame, index int) []byte {
	return ReceiptAt(b, &frame.Receipts[index], frame, index)
}

// ReceiptAt is Receipt for a receipt that stands in for the frame's own.
func ReceiptAt(b []byte, r *chain.Receipt, frame *chain.Frame, index int) []byte {
	h := &frame.Header
	return appendPlace(appendTerms(b, r), h.Seq, h.Block, h.Part, uint64(frame.Place(index)), api.TimeOf(h.Slot))
}

// appendTerms begins an api.Receipt, and appendPlace ends it.
func appendTerms(b []byte, r *chain.Receipt) []byte {
	b = appendHex(b, `{"id":`, r.ID[:])
	b = appendHex(b, `,"payer":`, r.Payer[:])
	b = appendHex(b, `,"payee":`, r.Payee[:])
	b = appendNumber(b, `,"amount":"`, uint64(r.Amount))
	b = appendText(b, `","reference":`, r.Reference)
	b = appendNumber(b, `,"expiry":`, uint64(r.Expiry))
	b = appendHex(b, `,"salt":`, r.Salt[:])
	if r.IsRefund() {
		b = appendHex(b, `,"refunds":`, r.Refunds[:])
	}
	if !r.Details.IsZero() {
		b = r.Details.AppendJSON(append(b, `,"details":`...))
	}
	if r.HasSigner() {
		b = appendHex(b, `,"signer":`, r.Signer[:])
	}
	b = appendNumber(b, `,"lane":`, uint64(r.Lane))
	b = append(append(b, `,"outcome":"`...), r.Outcome.String()...)
	if r.Reason != 0 {
		b = append(append(b, `","reason":"`...), r.Reason.String()...)
	}
	b = append(b, '"')
	return r.AppendEnclosedJSON(b)
}

func appendPlace(b []byte, seq, block uint64, part uint8, index uint64, time api.Timestamp) []byte {
	b = appendNumber(b, `,"seq":`, seq)
	b = appendNumber(b, `,"block":`, block)
	b = appendNumber(b, `,"part":`, uint64(part))
	b = appendNumber(b, `,"index":`, index)
	return append(appendNumber(b, `,"time":`, uint64(time)), '}')
}

func appendNumber(b []byte, before string, n uint64) []byte {
	return strconv.AppendUint(append(b, before...), n, 10)
}

func appendText(b []byte, before, text string) []byte {
	b, _ = jsontext.AppendQuote(append(b, before...), text) // It mends the invalid UTF-8 that it reports.
	return b
}

// hexPairs has each byte's two digits.
var hexPairs = func() (pairs [256][2]byte) {
	for i := range pairs {
		hex.Encode(pairs[i][:], []byte{byte(i)})
	}
	return pairs
}()

func appendHex(b []byte, before string, value []byte) []byte {
	b = slices.Grow(append(append(b, before...), `"0x`...), 2*len(value))
	digits := b[len(b) : len(b)+2*len(value)]
	for i, v := range value {
		*(*[2]byte)(digits[2*i:]) = hexPairs[v]
	}
	return append(b[:len(b)+len(digits)], '"')
}
