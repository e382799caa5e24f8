package rpc

import (
	"context"
	"encoding/hex"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"kestrel/api"
	"kestrel/api/compact"
	"kestrel/chain"
	"kestrel/internal/limit"
	"kestrel/internal/transport/socket"
)

// compactSends is the binary side of one WebSocket. It turns each send into an ordinary
// call of kestrel_send, so the two encodings share every check, limit and counter.
type compactSends struct {
	socket *socket.Socket
	reader compact.SendReader
	// params are those of the send that is being read. No call keeps them.
	params api.SendParams
	// writer is only used inside SendRecord, which runs one function at a time.
	writer compact.AnswerWriter
	// saidSlow is when an acceptance last said that the node is slow.
	saidSlow limit.LastSeen
}

// isDueToSaySlow reports whether to answer in JSON, which alone has that word. Once in a while is enough, and all that a slow node can afford.
func (c *compactSends) isDueToSaySlow() bool {
	if c.saidSlow.Within(chain.PartialInterval) {
		return false
	}
	c.saidSlow.Note()
	return true
}

// compactID stands in for a request's id, in the rare answers that stay JSON.
var compactID = jsontext.Value("0")

// handleCompact serves a binary message. After an error the connection cannot go on.
func (s *server) handleCompact(message []byte, from *origin) error {
	sends := &from.session.compact
	defer func() { sends.params.Payment = nil }()
	deadline := time.Now().Add(longestHold)
	return sends.reader.Scan(message, func(number uint64, payment []byte) bool {
		// One message can hold a million tiny sends, so the answers must not pile up until its end.
		if from.caller.slowDown(from.present); !from.session.awaitRoom() {
			return false
		}
		sends.params.Payment = payment
		c := &call{origin: from, server: s, compact: sends, number: number}
		c.request = request{ID: compactID, Method: api.MethodSend, parsed: &sends.params}
		c.begin(from.affordCompact(payment, deadline))
		return true
	})
}

// affordCompact holds a long send until its source can pay for the bytes that it would take in JSON, or refuses it at the deadline.
// They are cheap to read here, but the way to the lane and the chain carry them too.
func (o *origin) affordCompact(payment []byte, deadline time.Time) *api.Error {
	size := hex.EncodedLen(len(payment))
	if size <= smallMessage {
		return nil
	}
	ctx, cancel := context.WithDeadline(o.present, deadline)
	defer cancel()
	if source := o.caller.source; !o.caller.afford(ctx, size, false) {
		return refuse(source.rateLimited(source.kibibytes.Delay()))
	}
	return nil
}

func (c *compactSends) accepted(number uint64, acceptance api.Acceptance, asOf api.AsOf) {
	c.socket.SendRecord(func(b []byte) []byte { return c.writer.Accepted(b, number, acceptance, asOf) })
}

func (c *compactSends) failed(number uint64, err *api.Error, asOf api.AsOf) {
	c.socket.SendRecord(func(b []byte) []byte { return c.writer.Failed(b, number, err, asOf) })
}

func (c *compactSends) respond(number uint64, response []byte) {
	c.socket.SendRecord(func(b []byte) []byte { return c.writer.Response(b, number, response) })
}
