package rpc

import (
	"github.com/go-json-experiment/json/jsontext"

	"kestrel/api"
	"kestrel/api/compact"
)

// askInRecord turns a record's question into an ordinary call, so the two encodings share every check, limit and counter.
// It reports whether the connection can go on.
func (s *server) askInRecord(q *compact.Question, from *origin) bool {
	if from.caller.slowDown(from.present); !from.session.awaitRoom() {
		return false
	}
	c := &call{origin: from, server: s, inRecord: true, number: q.ID, request: request{ID: compactID, Method: q.Method}}
	switch {
	case q.Method == api.MethodPayment:
		c.parsed = new(q.Payment)
	case q.Method == api.MethodAbsence && q.Params == nil:
		c.parsed = &api.AbsenceParams{ID: q.Payment.ID}
	default:
		c.Params = jsontext.Value(q.Params)
	}
	c.begin(nil)
	return true
}

// tellInRecord answers the call and reports true, if it came in a record and the answer fits one.
// A client that does not read gets JSON, which the bounds on large answers apply to.
func (c *call) tellInRecord(answer *api.Payment) bool {
	if !c.inRecord || !compact.FitsPayment(answer) || answer.Proof != nil && c.session.socket.Full() {
		return false
	}
	c.caller.inFlight.Add(-1)
	c.session.socket.SendRecord(func(b []byte) []byte { return c.session.compact.writer.Payment(b, c.number, answer) })
	return true
}

// proveInRecord is tellInRecord for a proof of absence.
func (c *call) proveInRecord(answer *api.Absence) bool {
	if !c.inRecord || !compact.FitsAbsence(answer) || c.session.socket.Full() {
		return false
	}
	c.caller.inFlight.Add(-1)
	c.session.socket.SendRecord(func(b []byte) []byte { return c.session.compact.writer.Absence(b, c.number, answer) })
	return true
}
