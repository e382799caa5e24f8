package compact

import (
	"encoding/binary"
	"encoding/json"

	"kestrel/api"
	"kestrel/chain"
)

// The kinds of record that a node writes. The first three state a value, which holds until the next record of their kind.
// The next three each answer one send, and the last two a question.
const (
	kindAsOf = iota + 1
	kindAcceptance
	kindError
	kindAccepted
	kindFailed
	kindResponse
	kindAnchor
	kindPayment
	kindAbsence
)

// An AnswerWriter writes one connection's answers, in any order.
type AnswerWriter struct {
	// These are the values that the reader holds, or nil until they have been stated.
	asOf       *api.AsOf
	acceptance *api.Acceptance
	failure    *api.Error
	absence    *lastAbsence
	anchors    statedAnchors
	// next is the number after that of the latest answer.
	next uint64
}

// Accepted appends the answer to a send that a lane has taken.
func (w *AnswerWriter) Accepted(b []byte, number uint64, a api.Acceptance, asOf api.AsOf) []byte {
	if w.acceptance == nil || *w.acceptance != a {
		w.acceptance = new(a)
		b = appendNumbers(append(b, kindAcceptance, byte(a.Lane)), a.Mark.Epoch, a.Mark.Number, uint64(a.LastSlot))
	}
	return w.appendAnswer(w.appendAsOf(b, asOf), kindAccepted, number)
}

// Failed appends an error as the answer to a send.
func (w *AnswerWriter) Failed(b []byte, number uint64, err *api.Error, asOf api.AsOf) []byte {
	// The hint differs from one refusal to the next, and so goes with each answer.
	failure := *err
	failure.Data.RetryAfterMS, failure.Data.AsOf = 0, nil
	if w.failure == nil || *w.failure != failure {
		w.failure = new(failure)
		text, _ := json.Marshal(w.failure) // Strings and numbers always encode.
		b = appendSized(append(b, kindError), text)
	}
	return appendNumbers(w.appendAnswer(w.appendAsOf(b, asOf), kindFailed, number), uint64(err.Data.RetryAfterMS))
}

// Response appends a whole JSON-RPC response as the answer to a send. It is for the rare ones, such as a receipt.
func (w *AnswerWriter) Response(b []byte, number uint64, response []byte) []byte {
	return appendSized(w.appendAnswer(b, kindResponse, number), response)
}

func (w *AnswerWriter) appendAsOf(b []byte, asOf api.AsOf) []byte {
	if w.asOf != nil && *w.asOf == asOf {
		return b
	}
	w.asOf = new(asOf)
	b = append(appendNumbers(append(b, kindAsOf), asOf.Seq, asOf.Block), asOf.Part)
	return chain.AppendBool(append(b, asOf.Hash[:]...), asOf.Stale)
}

// appendAnswer gives the number as its distance from the expected one, which is nearly always small.
func (w *AnswerWriter) appendAnswer(b []byte, kind byte, number uint64) []byte {
	distance := int64(number - w.next)
	w.next = number + 1
	return binary.AppendVarint(append(b, kind), distance)
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendSized(b, text []byte) []byte { return append(appendNumbers(b, uint64(len(text))), text...) }

// An Answer is a node's answer to one send or question. It has exactly one of Acceptance, Error and Response, or else of Payment and Absence.
type Answer struct {
	// Number is the send's, or the question's id.
	Number  uint64
	Payment *api.Payment
	Absence *api.Absence
	// Acceptance comes with AsOf.
	Acceptance *api.Acceptance
	AsOf       api.AsOf
	Error      *api.Error
	// Response is a JSON-RPC response whose id means nothing. It is part of the message that was read.
	Response []byte
}

// An AnswerReader reads what an AnswerWriter wrote.
type AnswerReader struct {
	asOf       *api.AsOf
	acceptance *api.Acceptance
	failure    *api.Error
	absence    lastAbsence
	anchors    heldAnchors
	next       uint64
}

// Read passes each of a message's answers to handle, until that returns an error.
// After an error, the connection's later messages cannot be read.
func (r *AnswerReader) Read(message []byte, handle func(Answer) error) error {
	d := chain.NewDecoder(message)
	for d.More() {
		kind := d.Uint8()
		if kind < kindAccepted || kind == kindAnchor {
			r.readValue(d, kind)
		} else if answer := r.readAnswer(d, kind); !d.Failed() {
			if err := handle(answer); err != nil {
				return err
			}
		}
	}
	return d.Finish()
}

func (r *AnswerReader) readValue(d *chain.Decoder, kind byte) {
	switch kind {
	case kindAsOf:
		r.asOf = &api.AsOf{Position: chain.Position{Seq: d.Uvarint(), Block: d.Uvarint(), Part: d.Uint8()}}
		d.Fill(r.asOf.Hash[:])
		r.asOf.Stale = d.Bool()
	case kindAcceptance:
		r.acceptance = &api.Acceptance{
			Lane: chain.Validator(d.Uint8()), Mark: chain.Mark{Epoch: d.Uvarint(), Number: d.Uvarint()}, LastSlot: chain.Slot(d.Uvarint()),
		}
	case kindAnchor:
		r.anchors.read(d)
	case kindError:
		r.failure = new(api.Error)
		d.Require(json.Unmarshal(take(d, d.Uvarint()), r.failure) == nil, "an error is not JSON")
	default:
		d.Require(false, "unknown kind of record")
	}
}

func (r *AnswerReader) readAnswer(d *chain.Decoder, kind byte) Answer {
	switch {
	case kind == kindPayment && r.asOf != nil:
		return Answer{Number: d.Uvarint(), Payment: r.readPayment(d)}
	case kind == kindAbsence && r.asOf != nil:
		return Answer{Number: d.Uvarint(), Absence: r.readAbsence(d)}
	}
	zigzag := d.Uvarint()
	answer := Answer{Number: r.next + (zigzag>>1 ^ -(zigzag & 1))}
	r.next = answer.Number + 1
	switch {
	case kind == kindAccepted && r.asOf != nil && r.acceptance != nil:
		answer.Acceptance, answer.AsOf = new(*r.acceptance), *r.asOf
	case kind == kindFailed && r.asOf != nil && r.failure != nil:
		answer.Error = new(*r.failure)
		answer.Error.Data.RetryAfterMS, answer.Error.Data.AsOf = int64(d.Uvarint()), new(*r.asOf)
	case kind == kindResponse:
		answer.Response = take(d, d.Uvarint())
		d.Require(len(answer.Response) > 0, "an empty response")
	default:
		d.Require(false, "an unknown kind of record, or an answer before the values that it needs")
	}
	return answer
}
