package rpc

import (
	"bytes"
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/limit"
	"kestrel/internal/node/encode"
	"kestrel/internal/node/slicefeed"
)

// An origin is where a message came from, and where its response goes.
type origin struct {
	caller  *caller
	viewer  viewer
	session *session // nil over HTTP
	// present ends when the client has gone, or the server stops.
	present context.Context
	// reader has read the message.
	reader limit.RequestReader
	// serving says that the message holds one of its source's places. Only the goroutine that handles messages may use it.
	serving bool
	// throttled says that a whole message was turned away unread, and may be sent again.
	throttled bool
	// overdue says that it has waited unread for so long that its sends are refused. Like serving, it is for one goroutine.
	overdue bool
	// deliver is called once for each message, with nil if it needs no response. It does not block.
	deliver func(response []byte)
}

// A call is one request on its way to its one answer.
type call struct {
	*origin
	server *server
	batch  *batch // nil unless it came in one
	// compact is nil unless the call is a compact send, which has a number in place of an id.
	compact *compactSends
	// inRecord says that it is a compact question, whose id is its number.
	inRecord bool
	// number is its place in its batch, or among its connection's compact sends.
	number uint64
	request
	// health is the node's at the call's last look, and waited says that the call has waited since. Only look and the waiting room set health.
	health Health
	waited bool
	// paid is what it has cost its source so far.
	paid int
	// assured is as limit.Class.Take has said. overdrawn says that only its caller's overdraft has let it in.
	assured, overdrawn bool
	// flooding says that its connection has asked more than its allowance.
	flooding bool
	// answered, if set, runs once the answer has been handed to the connection.
	answered func()
	// loggedIn says that it has shown a login with a good signature, so that the ledger decides what it may read.
	loggedIn bool
	// disclosure is set if a limited viewer's parameters were judged, and judges them again.
	disclosure func() *api.Error
	// permit is set for a limited viewer's subscription, and says whether it may go on.
	permit func() *api.Error
	// verified says that its payment's signature has been checked. held is how long that has waited for the node to catch up.
	verified bool
	held     time.Duration
	// bulky says that its response is worth compressing.
	bulky bool
}

type request struct {
	Version string         `json:"jsonrpc"`
	ID      jsontext.Value `json:"id"` // empty in a notification
	Method  string         `json:"method"`
	Params  jsontext.Value `json:"params"`

	parsed any // in place of Params, if they have been decoded already
}

const (
	// longestID bounds what a call in flight can make the node hold.
	longestID = 128
	// mostDetached bounds the calls that have a goroutine of their own.
	mostDetached = 4096
)

var null = jsontext.Value("null")

// handle serves one message, a request or a batch. It does not keep the message.
func (s *server) handle(message []byte, from *origin) {
	from.caller.slowDown(from.present)
	source, batch := from.caller.source, jsontext.Value(message).Kind() == '['
	if batch || len(message) > smallMessage {
		if refusal := from.awaitTurn(len(message), batch); refusal != nil {
			from.throttled = true
			from.deliver(s.rejection(refuse(refusal)))
			return
		}
		from.serving = true
		defer func() { from.serving = false; source.serving.Release() }()
	}
	if batch {
		s.handleBatch(message, from)
	} else {
		(&call{origin: from, server: s}).start(message)
	}
}

// awaitTurn holds a batch or a large message, for longestHold in all, until its source can pay for it and has a place to serve it.
func (o *origin) awaitTurn(size int, batch bool) *api.Error {
	ctx, cancel := context.WithTimeout(o.present, longestHold-o.reader.Waited())
	defer cancel()
	switch source := o.caller.source; {
	case !o.caller.afford(ctx, size, batch):
		return source.rateLimited(source.kibibytes.Delay())
	case !source.serving.Acquire(ctx, longestHold):
		return api.Errorf(api.CodeRateLimited, "%s has too many batches and large requests being served at once", source.limits.who).After(retryHint)
	}
	return nil
}

// stepAside lends the message's place to the source's other messages, while a call waits for and uses a place of another kind.
// The caller must give that back before it resumes.
func (o *origin) stepAside() (resume func()) {
	if !o.serving {
		return func() {}
	}
	o.caller.source.serving.Release()
	return func() { o.caller.source.serving <- struct{}{} }
}

func (c *call) start(message []byte) { c.begin(c.request.parse(message)) }

// begin serves the call's request, or answers with the reason why that could not be read.
func (c *call) begin(unreadable *api.Error) {
	inFlight := c.caller.inFlight.Add(1)
	c.look()
	if unreadable != nil {
		c.caller.waste(1)
		c.fail(unreadable)
		return
	}
	method, known := c.server.method(c.Method)
	defer c.chargeProcessor(c.awaitProcessor())
	if method.ethereum {
		c.beginEthereum(method, inFlight)
		return
	}
	err := c.admit(method, known, inFlight)
	if err != nil && c.Method == api.MethodSend {
		err = refuse(err)
	}
	if err == nil {
		err = c.serve(method)
	}
	if err != nil && c.loggedIn && (err.Code == api.CodeForbidden || err.Code == api.CodePruned && c.server.Sliced != nil) {
		err = c.reconsider(method, err)
	}
	if err != nil {
		c.fail(err)
	}
}

func (c *call) serve(m method) *api.Error {
	if refusal := c.authorize(); refusal != nil {
		return refusal
	}
	c.server.metrics.calls[c.Method].Inc()
	return m.serve(c)
}

// parse always leaves an id to answer an error to.
func (r *request) parse(message []byte) *api.Error {
	if r.parsePlainSend(message) {
		return nil
	}
	err := json.Unmarshal(message, r)
	kind := r.ID.Kind()
	goodID := len(r.ID) == 0 || len(r.ID) <= longestID && (kind == '"' || kind == '0' || kind == 'n')
	if err == nil && goodID && r.Version == "2.0" && r.Method != "" {
		return nil
	}
	if len(r.ID) == 0 || !goodID || err != nil {
		r.ID = null
	}
	if !jsontext.Value(message).IsValid() {
		return api.Errorf(api.CodeParse, "the request is not valid JSON")
	}
	return api.Errorf(api.CodeInvalidRequest,
		`a request must be an object with "jsonrpc": "2.0", a method, and an id that is a number or a string of at most %d bytes`, longestID)
}

func (c *call) admit(m method, known bool, inFlight int64) *api.Error {
	switch {
	case !c.take(c.cost(m.costAt(c.caller.source.limits.rate))):
		return c.overRate()
	case !known:
		return api.Errorf(api.CodeNoMethod, "there is no method %.64q", c.Method)
	}
	if err := c.checkRoom(inFlight); err != nil {
		return err
	}
	if err := c.refuseOldCaller(); err != nil {
		return err
	}
	switch {
	case c.health.ended && !m.early && !m.forensic && !m.afterEnd:
		return api.Errorf(api.CodeEnded, "%s", c.health.Reason)
	case c.health.ended, m.forensic && c.health.abandoned:
	case c.health.Fork != 0 && !m.early && !m.forensic:
		return c.errForked()
	case c.health.Fork == 0 && !c.health.CaughtUp && !m.early:
		return api.Errorf(api.CodeBehind, "this node is catching up: %s", c.health.Reason).After(retryHint)
	}
	return nil
}

// checkRoom refuses a call for which its connection or its batch has none.
func (c *call) checkRoom(inFlight int64) *api.Error {
	switch limits := &c.server.Limits; {
	case inFlight > int64(limits.ConnectionCalls):
		return api.Errorf(api.CodeRateLimited, "a connection may have %d calls in flight", limits.ConnectionCalls).After(retryHint)
	case c.batch != nil && c.batch.full():
		return errLargeBatch()
	case c.batch != nil && c.present.Err() != nil && !c.isSend(): // The rest of it could take many seconds.
		return api.Errorf(api.CodeCutOff, "the batch was given up, because its connection is closing")
	}
	return nil
}

// overRate counts the call as wasted, and returns its refusal.
func (c *call) overRate() *api.Error {
	c.caller.waste(1)
	return c.caller.source.rateLimited(c.rateClass().Delay())
}

// take pays a call's first cost, and reports whether it may begin.
func (c *call) take(cost int) (admitted bool) {
	if c.assured, admitted = c.rateClass().Take(cost); admitted || !c.caller.overdraft.Take(cost) {
		return admitted
	}
	c.assured, c.overdrawn = true, true
	c.rateClass().Spend(cost, c.assured) // The busy connections wait for it.
	return true
}

// charge adds to the cost of a call that has been admitted. The source's later calls wait for it.
func (c *call) charge(cost int) {
	cost = c.cost(cost)
	if c.rateClass().Spend(cost, c.assured); c.overdrawn {
		c.caller.overdraft.Spend(cost)
	}
}

func (c *call) isSend() bool {
	return c.Method == api.MethodSend || strings.HasPrefix(c.Method, sendTransfer)
}

// rateClass returns the one that pays for the call.
func (c *call) rateClass() *limit.Class {
	if c.isSend() {
		return c.caller.source.sends
	}
	return c.caller.source.questions
}

// cost returns how much of a further cost the call has to pay. In all, that is at most a second of its source's rate.
func (c *call) cost(further int) int {
	further = min(further, c.caller.source.limits.rate-c.paid)
	c.paid += further
	return further
}

// named adapts a handler of one object of named parameters. A misspelt name is an
// error: ignoring "wait" or "not_before" would quietly change what the answer means.
func named[P any](handler func(*call, *P) *api.Error) func(*call) *api.Error {
	return func(c *call) *api.Error {
		text, parsed := c.Params, c.parsed
		c.Params, c.parsed = nil, nil // The call may be held for long.
		if params, ok := parsed.(*P); ok {
			return handler(c, params)
		} else if parsed != nil { // The handler must not answer another question than the one that was authorized.
			return api.Errorf(api.CodeInternal, "this node cannot check who may make this call")
		}
		params := new(P)
		// Many libraries say "no parameters" with an empty list.
		if len(text) > 0 && !bytes.Equal(text, []byte("[]")) {
			if err := json.Unmarshal(text, params, strictNames, belowSealed); err != nil {
				return c.invalidParams(err)
			}
		}
		return handler(c, params)
	}
}

var strictNames = json.RejectUnknownMembers(true)

// invalidParams describes a decoding error in the API's terms instead of Go's.
func (c *call) invalidParams(err error) *api.Error {
	where, why := jsontext.Pointer(""), "it has the wrong type or is out of range"
	if semantic, ok := errors.AsType[*json.SemanticError](err); ok {
		if where = semantic.JSONPointer; semantic.Err != nil {
			why = semantic.Err.Error()
		}
	}
	problem := api.Errorf(api.CodeInvalidParams, "params%.64s: %.200s", where, why)
	if where == "" {
		problem.Message = "params is one object of named parameters"
	}
	if c.Method == api.MethodSend {
		if where == "/payment" {
			return api.Refusef(api.CodeMalformed, "a payment is 0x and hexadecimal digits")
		}
		return refuse(problem)
	}
	return problem
}

// detach finishes the call on a goroutine of its own, so that the connection's
// other calls need not wait. The work's context ends after the patience.
func (c *call) detach(patience time.Duration, work func(context.Context) *api.Error) *api.Error {
	return c.detachIn(c.server.detached, &c.caller.source.detached, patience, work)
}

// detachIn is detach with one of some places, of which the call's source holds so many.
func (c *call) detachIn(places limit.Semaphore, held *heldPermits, patience time.Duration, work func(context.Context) *api.Error) *api.Error {
	if !held.tryAcquire(c, places) {
		return api.Errorf(api.CodeOverloaded, "too many calls are already waiting for this node").After(retryHint)
	}
	c.waited = true
	c.server.running.start(func() {
		ctx, cancel := context.WithTimeout(c.server.stopping, patience)
		defer cancel()
		if c.session != nil && c.session.hops > 0 {
			ctx = slicefeed.WithHops(ctx, c.session.hops)
		}
		if err := work(ctx); err != nil {
			c.fail(err)
		}
		held.release(places)
	})
	return nil
}

// reply answers the call. Its result is what a handler returns when all went well.
func (c *call) reply(result any) *api.Error {
	c.finish(append(encode.Value(c.opening("result"), result), '}'))
	return nil
}

func (c *call) fail(err *api.Error) { c.failAt(err, c.asOfHead()) }

func (c *call) failAt(err *api.Error, asOf api.AsOf) {
	if c.compact == nil {
		c.finish(append(c.server.appendFailure(c.opening("error"), err, asOf), '}'))
		return
	}
	c.server.countFailure(err)
	c.caller.inFlight.Add(-1)
	c.compact.failed(c.number, new(err.ForClient()), asOf)
}

// accept answers a send with its acceptance.
func (c *call) accept(id chain.ID, acceptance api.Acceptance, asOf api.AsOf) {
	if c.compact == nil || asOf.Slow && c.compact.isDueToSaySlow() {
		c.finish(append(encode.Accepted(c.opening("result"), id, acceptance, asOf), '}'))
		return
	}
	c.caller.inFlight.Add(-1)
	c.compact.accepted(c.number, acceptance, asOf)
}

// opening starts a response, up to the member's value.
func (c *call) opening(member string) []byte {
	b := append(make([]byte, 0, 384), `{"jsonrpc":"2.0","id":`...)
	if c.inRecord {
		b = strconv.AppendUint(b, c.number, 10)
	} else {
		b = append(b, c.ID...)
	}
	return append(append(append(b, `,"`...), member...), `":`...)
}

func (c *call) finish(response []byte) {
	c.caller.inFlight.Add(-1)
	if len(c.ID) == 0 {
		response = nil
	}
	if len(response) > smallAnswer {
		c.caller.answering.Lock()
		defer c.caller.answering.Unlock()
		if err := c.hold(len(response)); err != nil {
			response = append(c.server.appendFailure(c.opening("error"), err, c.asOfHead()), '}')
		}
	}
	if c.batch != nil {
		c.batch.collect(c.number, response, c.answered)
		return
	}
	if c.compact != nil {
		c.compact.respond(c.number, response)
		return
	}
	if c.bulky && c.session.takesDeflated(response) {
		c.session.sendDeflated(response)
	} else {
		c.deliver(response)
	}
	if c.answered != nil {
		c.answered()
	}
}

// rejection is the response to a message whose id is not known.
func (s *server) rejection(err *api.Error) []byte {
	c := &call{server: s, request: request{ID: null}}
	c.look()
	return append(s.appendFailure(c.opening("error"), err, c.asOfHead()), '}')
}

// appendFailure counts an error that is on its way out.
func (s *server) appendFailure(b []byte, err *api.Error, asOf api.AsOf) []byte {
	s.countFailure(err)
	return encode.Error(b, new(err.ForClient()), asOf)
}

func (s *server) countFailure(err *api.Error) {
	if counter := s.metrics.errors[err.Code]; counter != nil {
		counter.Inc()
	}
}
