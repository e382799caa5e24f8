package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"kestrel/api"
	"kestrel/api/compact"
	"kestrel/chain"
	"kestrel/internal/redact"
	"kestrel/internal/retry"
	"kestrel/internal/transport/socket"
)

var versionSubprotocol = fmt.Sprint(api.VersionSubprotocol, chain.LatestProtocol)

// Errors of a Conn. A node's own errors are of type *api.Error.
var (
	// ErrClosed means that the connection ended. A call that it cut short may still take effect.
	ErrClosed = errors.New("connection closed")
	// ErrBacklog means that the node is not keeping up with this connection. The call was not sent.
	ErrBacklog = errors.New("too many calls are waiting on this connection")
)

const mostCalls = 1 << 20

const tlsInternalError = 80

// A large message may take long on a thin link. It is for the caller to notice when its bytes stop.
var connLimits = socket.Limits{Message: 256 << 20, Backlog: 32 << 20, ReadPatience: time.Hour, WritePatience: time.Minute}

// A Conn is one WebSocket to one node. It neither retries nor fails over: Client does.
// It is safe for concurrent use.
//
// Callbacks run one at a time, in the order of the node's messages, on the
// goroutine that reads the connection. They must not wait for another call on it.
type Conn struct {
	socket *socket.Socket
	done   chan struct{}
	// asksInRecords says that the node takes compact questions.
	asksInRecords bool

	mu            sync.Mutex
	lastID        uint64
	calls         map[uint64]openCall
	subscriptions map[uint64]func(api.Event)
	// backlog numbers the sends, and sends holds the open compact ones. reserved counts those that are being signed.
	backlog    retry.Backlog
	reserved   int
	sends      map[uint64]openSend
	sendWriter compact.SendWriter
	err        error
	counts     traffic
}

// An openCall takes a call's result as JSON. That of a compact question may come in a record instead, and is then put into decoded first.
type openCall struct {
	reply   func(result []byte, err error)
	decoded *answer
}

// traffic counts a connection's calls and sends. answeredAt is the uptime of the latest answer.
type traffic struct {
	made, answered uint64
	answeredAt     time.Duration
}

func (t *traffic) noteAnswer() { t.answered, t.answeredAt = t.answered+1, uptime() }

func (c *Conn) traffic() traffic {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.counts
}

// Dial connects to a node at an http, https, ws or wss URL. The context only bounds the connecting.
func Dial(ctx context.Context, url string) (*Conn, error) { return DialTLS(ctx, url, nil) }

// DialTLS is Dial with particular TLS settings, such as a private certificate authority.
func DialTLS(ctx context.Context, url string, config *tls.Config) (*Conn, error) {
	return DialWithToken(ctx, url, config, "")
}

// DialWithToken is DialTLS for a node that needs a token: see [Config.Token].
func DialWithToken(ctx context.Context, url string, config *tls.Config, token string) (*Conn, error) {
	return DialWith(ctx, url, Config{TLS: config, Token: token})
}

// DialWith is Dial with the TLS, Token and DialContext of a Config.
func DialWith(ctx context.Context, url string, config Config) (*Conn, error) {
	return reading(dial(ctx, url, config, compact.QuestionsSubprotocol, compact.Subprotocol, socket.TextOnly, compact.EventsSubprotocol, compact.DeflateSubprotocol, versionSubprotocol))
}

// DialJSON is DialWith for a connection whose sends and events stay in JSON, to compare the encodings or to read the traffic.
func DialJSON(ctx context.Context, url string, config Config) (*Conn, error) {
	return reading(dial(ctx, url, config))
}

func reading(c *Conn, err error) (*Conn, error) {
	if err == nil {
		go c.read()
	}
	return c, err
}

// dial leaves it to the caller to start the connection's read.
func dial(ctx context.Context, url string, config Config, subprotocols ...string) (*Conn, error) {
	if err := checkURL(url); err != nil {
		return nil, err
	}
	if config.DialContext == nil {
		config.DialContext = socket.EnvironmentDialer(url)
	}
	if config.GetToken == nil {
		config.GetToken = socket.Fixed(config.Token)
	}
	s, err := socket.Dial(ctx, config.DialContext, url, socket.Credentials{TLS: config.TLS, Token: config.GetToken}, connLimits, subprotocols...)
	if refused, ok := errors.AsType[*socket.RefusedError](err); ok {
		err = explainRefusal(refused)
	} else if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" && alert.Err.Error() == tls.AlertError(tlsInternalError).Error() {
		err = retry.CrowdedRefusal()
	}
	if err != nil {
		return nil, fmt.Errorf("connecting to %s: %w", redact.URL(url), err)
	}
	c := &Conn{
		socket: s, done: make(chan struct{}), asksInRecords: s.Subprotocol() == compact.QuestionsSubprotocol,
		calls: map[uint64]openCall{}, subscriptions: map[uint64]func(api.Event){}, sends: map[uint64]openSend{},
	}
	return c, nil
}

// explainRefusal returns a node's own error, or the one that stands for a proxy's "try later".
func explainRefusal(refused *socket.RefusedError) error {
	if answer := new(incoming); Decode(refused.Body, answer) == nil && answer.Error != nil && answer.Error.Data.Retry != "" {
		return answer.Error
	}
	if refusal := retry.ProxyRefusal(refused.Code, retry.ParseAfter(refused.RetryAfter, time.Now()), refused.Error()); refusal != nil {
		return refusal
	}
	return refused
}

// checkURL refuses what cannot be a node's URL. The parser's own error would quote the token.
func checkURL(address string) error {
	if parsed, err := url.Parse(address); err != nil || !redact.Usable(address) || !slices.Contains([]string{"http", "https", "ws", "wss"}, parsed.Scheme) {
		return fmt.Errorf("a node's URL starts with http:// or https://, as in http://127.0.0.1:7400, and cannot be %q", redact.URL(address))
	}
	return nil
}

// Go starts a call without waiting. It calls reply exactly once, with the result's
// JSON or an error; if the call cannot be sent, it does so before it returns.
func (c *Conn) Go(method string, params any, reply func(result []byte, err error)) {
	body, err := json.Marshal(struct {
		Method string `json:"method"`
		Params any    `json:"params,omitzero"`
	}{method, params})
	if err != nil {
		reply(nil, fmt.Errorf("encoding the parameters of %s: %w", method, err))
		return
	}
	id, err := c.register(openCall{reply: reply})
	if err != nil {
		reply(nil, err)
		return
	}
	head := strconv.AppendUint(append(make([]byte, 0, 48), `{"jsonrpc":"2.0","id":`...), id, 10)
	c.socket.Send(append(head, ','), body[len("{"):])
}

func (c *Conn) register(call openCall) (uint64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.checkRoom(); err != nil {
		return 0, err
	}
	c.lastID++
	c.counts.made++
	c.calls[c.lastID] = call
	return c.lastID, nil
}

// checkRoom says why no call can be made now. The caller holds the lock.
func (c *Conn) checkRoom() error {
	if c.err == nil && (len(c.calls)+len(c.sends) >= mostCalls || c.socket.Full()) {
		return ErrBacklog
	}
	return c.err
}

// Call makes a call and decodes its result into result, unless that is nil. It sends nothing if the context has ended.
func (c *Conn) Call(ctx context.Context, method string, params, result any) error {
	return c.call(ctx, method, params, result, func() {})
}

// call is Call, and runs ended on the reply or the end of the connection, even if the context ended first.
func (c *Conn) call(ctx context.Context, method string, params, result any, ended func()) error {
	if err := ctx.Err(); err != nil {
		ended()
		return err
	}
	return c.begin(method, params, result, ended)(ctx)
}

// A pendingCall waits for a call's answer, and decodes it.
type pendingCall func(context.Context) error

func (c *Conn) begin(method string, params, result any, ended func()) pendingCall {
	var answer answer
	replied := make(chan error, 1)
	c.ask(method, params, result, &answer, func(err error) {
		ended()
		replied <- err
	})
	return func(ctx context.Context) error {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-replied:
			if err != nil || result == nil {
				return err
			}
			return answer.into(result)
		}
	}
}

// Subscribe opens a subscription, and passes its events to handle until an
// api.EventEnded, Unsubscribe or the end of the connection. The first events may
// come before it returns. The context only bounds the opening.
func (c *Conn) Subscribe(ctx context.Context, params api.SubscribeParams, handle func(api.Event)) (api.Subscription, error) {
	var opened api.Subscription
	replied := make(chan error, 1)
	c.Go(api.MethodSubscribe, params, func(result []byte, err error) {
		if err == nil {
			err = Decode(result, &opened)
		}
		if err == nil {
			c.mu.Lock()
			c.subscriptions[opened.Subscription] = handle
			c.mu.Unlock()
		}
		replied <- err
	})
	select {
	case err := <-replied:
		return opened, err
	case <-ctx.Done():
		go func() {
			if <-replied == nil {
				c.Unsubscribe(opened.Subscription)
			}
		}()
		return api.Subscription{}, ctx.Err()
	}
}

// Unsubscribe closes a subscription. It does not wait, so one event that is being handled may finish afterwards.
func (c *Conn) Unsubscribe(subscription uint64) {
	c.mu.Lock()
	delete(c.subscriptions, subscription)
	c.mu.Unlock()
	c.Go(api.MethodUnsubscribe, api.UnsubscribeParams{Subscription: subscription}, func([]byte, error) {})
}

// Done is closed when the connection has ended and its last callback has returned.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Err says why the connection ended, and is nil until then. It wraps ErrClosed.
func (c *Conn) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

// Close ends the connection. Calls in flight fail with ErrClosed.
func (c *Conn) Close() { c.fail(ErrClosed) }

func (c *Conn) fail(err error) {
	c.mu.Lock()
	if c.err == nil {
		c.err = err
	}
	c.mu.Unlock()
	c.socket.Close()
}

func (c *Conn) read() {
	defer close(c.done)
	var err error
	var answers compact.AnswerReader
	handle := func(message []byte, binary bool) {
		if !binary {
			err = c.dispatch(message)
		} else if compact.IsDeflated(message) {
			if message, err = compact.Inflate(message); err == nil {
				err = c.dispatch(message)
			}
		} else if text, receipts, isEvent := compact.SplitEvent(message); isEvent {
			err = c.dispatchEvent(text, receipts)
		} else {
			err = answers.Read(message, c.dispatchCompact)
		}
	}
	for err == nil {
		if broken := c.socket.Read(handle); broken != nil {
			err = broken
		}
	}
	// The cause is only quoted: an *api.Error that ended the connection is no answer to any one call.
	c.fail(fmt.Errorf("%w: %s", ErrClosed, err.Error()))
	c.mu.Lock()
	calls, sends, err := c.calls, c.sends, c.err
	c.calls, c.sends = nil, nil
	c.mu.Unlock()
	for _, call := range calls {
		call.reply(nil, err)
	}
	for _, send := range sends {
		send.reply(nil, err)
	}
}

// incoming is anything that a node sends.
type incoming struct {
	ID     uint64            `json:"id"`
	Result jsontext.Value    `json:"result"`
	Error  *api.Error        `json:"error"`
	Params *api.Notification `json:"params"`
}

func (c *Conn) dispatch(message []byte) error {
	var in incoming
	if err := Decode(message, &in); err != nil {
		return err
	}
	if in.Params != nil {
		c.notify(in.Params)
		return nil
	}
	switch reply := c.answered(in.ID).reply; {
	case reply == nil && in.Error != nil:
		return in.Error
	case reply == nil:
		return errNotAsked
	case in.Error != nil:
		reply(nil, in.Error)
	default:
		reply(in.Result, nil)
	}
	return nil
}

var errNotAsked = errors.New("the node answered a call that was not made")

// answered removes a call from the open ones, and returns it. It is zero if there was none.
func (c *Conn) answered(id uint64) openCall {
	c.mu.Lock()
	defer c.mu.Unlock()
	call := c.calls[id]
	delete(c.calls, id)
	c.counts.noteAnswer()
	return call
}

func (c *Conn) dispatchEvent(text, receipts []byte) (err error) {
	var in struct {
		Params api.Notification `json:"params"`
	}
	if err := Decode(text, &in); err != nil {
		return err
	}
	if in.Params.Event.Receipts, err = compact.ReadReceipts(receipts, in.Params.Event.Receipts); err == nil {
		c.notify(&in.Params)
	}
	return err
}

func (c *Conn) notify(n *api.Notification) {
	c.mu.Lock()
	handle := c.subscriptions[n.Subscription]
	if n.Event.Type == api.EventEnded {
		delete(c.subscriptions, n.Subscription)
	}
	c.mu.Unlock()
	if handle != nil {
		handle(n.Event)
	}
}
