// Package socket carries the public API's messages over one WebSocket, for
// nodes and clients alike. It owns the connection and a bounded queue in front
// of it, so that a sender never waits and a burst costs one system call.
// It does not look inside messages.
package socket

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"github.com/coder/websocket"
)

// Limits bound what the other end can cost us.
type Limits struct {
	// Message is the largest message that Read accepts.
	Message int
	// Backlog is how many bytes may wait to be written before the socket is Full.
	Backlog int
	// Budget, if not nil, also bounds the backlogs of all the sockets that share it.
	Budget *Budget
	// ReadPatience is how long a message may take once it has begun, and WritePatience one write of up to 256 KiB.
	ReadPatience, WritePatience time.Duration
}

// ErrOversized means that a message was larger than Limits.Message.
var ErrOversized = errors.New("message too large")

// A Socket is one WebSocket connection. One goroutine may Read; any may do the rest.
type Socket struct {
	frames *websocket.Conn
	wire   *corkable
	// plain is what the library writes its frames to. A server's wire lies above TLS, but a client's beneath it.
	plain  io.Writer
	limits Limits
	outbox outbox
	echo   echo
	// idle is nil unless this end keeps the connection alive.
	idle *time.Timer
	// masks says that this end is the client, whose frames are masked.
	masks bool

	closing sync.Once
	done    chan struct{}
}

func newSocket(limits Limits, masks bool) *Socket {
	wire := &corkable{patience: limits.WritePatience}
	return &Socket{wire: wire, plain: wire, limits: limits, masks: masks, done: make(chan struct{})}
}

// open ends the handshake.
func (s *Socket) open(frames *websocket.Conn) {
	s.frames = frames
	frames.SetReadLimit(-1) // Read enforces it, and leaves the chance to say why.
	s.wire.arrival.end()    // The handshake was no part of a message.
}

// TextOnly is a subprotocol that means the same as none. A browser that offers any subprotocol needs one to be chosen.
const TextOnly = "kestrel.json"

// Subprotocol returns the one that both ends named, if any.
func (s *Socket) Subprotocol() string { return s.frames.Subprotocol() }

// Binary reports whether both ends named the same subprotocol, other than TextOnly, which gives binary messages a meaning of their own.
func (s *Socket) Binary() bool {
	agreed := s.frames.Subprotocol()
	return agreed != "" && agreed != TextOnly
}

// Accept upgrades a request from any origin, with one of the subprotocols if the client offers it. If it fails, it has answered the request.
// The socket pings when it is idle, so that proxies keep it open.
func Accept(w http.ResponseWriter, r *http.Request, limits Limits, subprotocols ...string) (*Socket, error) {
	s := newSocket(limits, false)
	upgrade := &hijacker{ResponseWriter: w, wire: s.wire}
	frames, err := websocket.Accept(upgrade, r, &websocket.AcceptOptions{InsecureSkipVerify: true, Subprotocols: subprotocols, OnPingReceived: s.queuePong, OnPongReceived: s.hearPong})
	if err != nil {
		return nil, err
	}
	s.open(frames)
	s.keepAlive()
	return s, nil
}

// smallReader is enough above TLS, which holds each record anyway. The HTTP server's would add a quarter to an idle connection's heap.
const smallReader = 256

// A hijacker slips a corkable under the WebSocket library.
type hijacker struct {
	http.ResponseWriter
	wire *corkable
}

func (h *hijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(h.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	h.wire.Conn = conn
	if _, buffered := conn.(*tls.Conn); buffered && buffers.Reader.Buffered() == 0 {
		buffers.Reader = bufio.NewReaderSize(conn, smallReader)
	}
	// The corkable does the buffering; this only has to hold a frame's header.
	return h.wire, bufio.NewReadWriter(buffers.Reader, bufio.NewWriterSize(h.wire, 16)), nil
}

// A RefusedError means that the server answered over HTTP instead of upgrading.
type RefusedError struct {
	Code   int
	Status string
	// RetryAfter is the header of that name.
	RetryAfter string
	Body       []byte
}

func (e *RefusedError) Error() string { return "no WebSocket here: " + e.Status }

// Credentials say whom a client trusts, and who it is. Both are optional.
type Credentials struct {
	TLS   *tls.Config
	Token Token
}

// A Token returns the token to show now. Nil stands for none.
type Token func() string

// Fixed returns a Token that never changes.
func Fixed(token string) Token {
	if token == "" {
		return nil
	}
	return func() string { return token }
}

// Authorize adds the token to a request's header.
func (c Credentials) Authorize(header http.Header) http.Header {
	if c.Token == nil {
		return header
	} else if token := c.Token(); token != "" {
		header.Set("Authorization", "Bearer "+token)
	}
	return header
}

// A DialFunc opens a TCP connection, as a net.Dialer's DialContext does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Dial connects to an http, https, ws or wss URL, and offers the subprotocols. The context only bounds the handshake.
func Dial(ctx context.Context, dial DialFunc, url string, credentials Credentials, limits Limits, subprotocols ...string) (*Socket, error) {
	s := newSocket(limits, true)
	once := &http.Transport{
		TLSClientConfig: credentials.TLS,
		DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			s.wire.Conn = conn
			return s.wire, nil
		},
	}
	defer once.CloseIdleConnections()
	direct := &http.Client{
		Transport:     once,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	options := &websocket.DialOptions{HTTPClient: direct, HTTPHeader: credentials.Authorize(http.Header{}), Subprotocols: subprotocols, OnPingReceived: s.queuePong}
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { s.plain = got.Conn }}
	frames, response, err := websocket.Dial(httptrace.WithClientTrace(ctx, trace), url, options) //nolint:bodyclose // The library closes it.
	if err == nil {
		s.open(frames)
		return s, nil
	}
	if response != nil && response.Body != nil {
		body, _ := io.ReadAll(response.Body) // The library has already copied its start to memory.
		return nil, &RefusedError{Code: response.StatusCode, Status: response.Status, RetryAfter: response.Header.Get("Retry-After"), Body: body}
	}
	if cause, ok := errors.AsType[*net.OpError](err); ok {
		return nil, cause
	}
	return nil, err
}

// Idle connections hold no buffers: they borrow one for each message or burst.
var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func borrow() *bytes.Buffer {
	buffer := buffers.Get().(*bytes.Buffer)
	buffer.Reset()
	return buffer
}

// giveBack drops a large buffer. Its next borrower might hold it for long, with only a few bytes in it.
func giveBack(buffer *bytes.Buffer) {
	if buffer.Cap() <= 2*mostHeld {
		buffers.Put(buffer)
	}
}

// Read waits for the next message and passes it to handle, which must not keep it.
// Unless the socket is Binary, every message counts as text.
func (s *Socket) Read(handle func(message []byte, binary bool)) error {
	return s.ReadThrough(func(message io.Reader) io.Reader { return message }, handle)
}

// ReadThrough is Read for a caller who may hold up or end the reading of a message.
func (s *Socket) ReadThrough(gate func(message io.Reader) io.Reader, handle func(message []byte, binary bool)) error {
	s.echo.listening.Store(true)
	kind, message, err := s.frames.Reader(context.Background())
	s.echo.listening.Store(false)
	if err != nil {
		return err
	}
	buffer := borrow()
	defer giveBack(buffer)
	if err := s.wire.SetReadDeadline(time.Now().Add(s.limits.ReadPatience)); err != nil {
		return err
	}
	if _, err := buffer.ReadFrom(io.LimitReader(gate(message), int64(s.limits.Message)+1)); err != nil {
		return err
	}
	if buffer.Len() > s.limits.Message {
		return fmt.Errorf("%w: the limit is %d bytes", ErrOversized, s.limits.Message)
	}
	if err := s.wire.SetReadDeadline(time.Time{}); err != nil {
		return err
	}
	s.wire.arrival.end()
	handle(buffer.Bytes(), kind == websocket.MessageBinary && s.Binary())
	return nil
}

// Done is closed once the socket is, by Close or by a failed write.
func (s *Socket) Done() <-chan struct{} { return s.done }

// Close drops the connection, and whatever has not been written.
func (s *Socket) Close() {
	s.closing.Do(func() {
		if close(s.done); s.idle != nil {
			s.idle.Stop()
		}
		_ = s.wire.Close()
		_ = s.frames.CloseNow()
	})
}

// AwaitUnread waits until Read has handled all that the other end wrote before it heard from this call, or the context ends.
// The answer to a ping cannot overtake those messages.
func (s *Socket) AwaitUnread(ctx context.Context) {
	_ = s.frames.Ping(ctx) // An end that has gone, or does not read, has nothing to wait for.
}

// Finish writes what is queued, says goodbye, and closes.
func (s *Socket) Finish() {
	s.Drain(0)
	_ = s.frames.Close(websocket.StatusGoingAway, "") // The other end may be gone already.
	s.Close()
}

// rejectGrace is how long the other end has to read a refusal. Closing with its bytes unread resets the connection, which may discard that.
const rejectGrace = 500 * time.Millisecond

// Reject is Finish for an end that has broken a limit. It reads no more, where
// Finish would search all that the other end still sends for its goodbye. Only the goroutine that reads may call it.
func (s *Socket) Reject() {
	s.Drain(0)
	select {
	case <-time.After(rejectGrace):
	case <-s.done:
	}
	_ = s.wire.SetReadDeadline(time.Now()) // It fails only if the connection is closed.
	s.Finish()
}
