package compact

import (
	"math"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
)

// QuestionsSubprotocol is [Subprotocol] with the questions that follow a send, and the proofs that answer them.
const QuestionsSubprotocol = "kestrel.compact.2"

// questionHead begins a client's record that is no send. It would stand for a payment that is only the chain's id.
const questionHead = 1

// The kinds of question.
const (
	askPayment = iota + 1
	askAbsence
	askRequest
	askAbsenceInText
)

// The options of a question about a payment.
const (
	wantsProof = 1 << iota
	whileStale
	ignoresParents
	questionOptions = 1<<iota - 1
)

// longestText bounds a question's cursor or JSON, so that a node can serve it like any small request.
const longestText = 1 << 10

// A Question is a call that a client has made in a record. Its answer comes in a record too, or else in JSON with the same id.
type Question struct {
	ID     uint64
	Method string
	// Payment is set for api.MethodPayment. For api.MethodAbsence it has only the purchase's ID.
	Payment api.PaymentParams
	// Params, if not nil, is the JSON of a question about a request. It is part of the message that was read.
	Params []byte
}

// NewQuestion returns a call as a question without its ID, or false if no record can hold it.
func NewQuestion(method string, params any) (q Question, ok bool) {
	q.Method = method
	switch p := params.(type) {
	case api.PaymentParams:
		q.Payment = p
		rare := p.Transaction != chain.Hash{} || p.NotBefore != 0 || p.AfterEnd
		return q, method == api.MethodPayment && !rare && p.Wait <= chain.Final && p.TimeoutMS >= 0 && p.TimeoutMS <= math.MaxInt32 && len(p.Cursor) <= longestText
	case api.AbsenceParams:
		if p.Request != nil || p.AfterEnd {
			return questionInText(api.MethodAbsence, method, params)
		}
		q.Payment.ID = p.ID
		return q, method == api.MethodAbsence
	case api.RequestParams:
		return questionInText(api.MethodRequest, method, params)
	}
	return q, false
}

func questionInText(wanted, method string, params any) (Question, bool) {
	text, err := json.Marshal(params)
	return Question{Method: method, Params: text}, method == wanted && err == nil && len(text) <= longestText
}

// Append appends the record of a question that NewQuestion has made.
func (q *Question) Append(b []byte) []byte {
	b, p := appendNumbers(b, questionHead, q.ID), &q.Payment
	switch {
	case q.Method == api.MethodAbsence && q.Params == nil:
		return append(append(b, askAbsence), p.ID[:]...)
	case q.Method == api.MethodAbsence:
		return appendSized(append(b, askAbsenceInText), q.Params)
	case q.Method == api.MethodRequest:
		return appendSized(append(b, askRequest), q.Params)
	}
	options := flag(p.Proof, wantsProof) | flag(p.WhileStale, whileStale) | flag(p.IgnoreParents, ignoresParents)
	b = append(append(append(b, askPayment), p.ID[:]...), options, byte(p.Wait))
	return appendSized(appendNumbers(b, uint64(p.LastSlot), uint64(p.TimeoutMS)), []byte(p.Cursor))
}

// read reads what follows the record's head.
func (q *Question) read(d *chain.Decoder) {
	*q = Question{ID: d.Uvarint()}
	switch p := &q.Payment; d.Uint8() {
	case askAbsence:
		q.Method = api.MethodAbsence
		d.Fill(p.ID[:])
	case askRequest:
		q.Method, q.Params = api.MethodRequest, takeText(d)
	case askAbsenceInText:
		q.Method, q.Params = api.MethodAbsence, takeText(d)
	case askPayment:
		d.Fill(p.ID[:])
		options, wait, lastSlot, timeout := d.Uint8(), chain.Level(d.Uint8()), d.Uvarint(), d.Uvarint()
		d.Require(options <= questionOptions && wait <= chain.Final && timeout <= math.MaxInt32, "a question has an impossible option")
		p.Proof, p.WhileStale, p.IgnoreParents = options&wantsProof != 0, options&whileStale != 0, options&ignoresParents != 0
		q.Method, p.Wait, p.LastSlot, p.TimeoutMS, p.Cursor = api.MethodPayment, wait, chain.Slot(lastSlot), int(timeout), api.Cursor(takeText(d))
	default:
		d.Require(false, "unknown kind of question")
	}
}

func takeText(d *chain.Decoder) []byte {
	size := d.Uvarint()
	d.Require(size <= longestText, "a text is too long")
	return take(d, size)
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}
