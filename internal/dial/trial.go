package dial

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// firstWordPatience is how long a new connection may bring nothing before other addresses are tried.
	firstWordPatience = time.Second
	longestOpening    = 16 << 10
)

// A trial is a connection to one of a name's several addresses. A frozen server's kernel still takes connections,
// so it would win every race. If no byte comes in time, or the server hangs up, the trial says its opening to the others, and moves to the first that answers.
type trial struct {
	rivals rivals
	tried  sync.Once
	// over ends once a byte has come, or the trial is closed.
	over context.Context
	end  context.CancelFunc

	mu   sync.Mutex
	conn net.Conn
	// opening is what was written before the trial was over, and unread what a rival answered to it.
	opening, unread []byte
	readBy, writeBy time.Time
}

// rivals are the other addresses of a trial's name.
type rivals struct {
	// passOver lets the next connection begin at them.
	passOver func()
	// ask returns the first that answers an opening, or nil.
	ask func(ctx context.Context, opening []byte) *answered
}

// An answered connection has brought its first bytes.
type answered struct {
	net.Conn
	first []byte
}

// newTrial takes only the values of the dial's context.
func newTrial(ctx context.Context, conn net.Conn, rivals rivals) *trial {
	t := &trial{conn: conn, rivals: rivals}
	t.over, t.end = context.WithCancel(context.WithoutCancel(ctx))
	timer := time.AfterFunc(firstWordPatience, func() { t.tried.Do(t.tryRivals) })
	context.AfterFunc(t.over, func() { timer.Stop() })
	return t
}

// isRepeatable reports whether an opening does no harm at two servers: TLS's hello, or an HTTP question.
// An upgrade to a WebSocket may carry a payment, whose sender must know every node that may have it.
func isRepeatable(opening []byte) bool {
	const tlsHandshake = "\x16\x03"
	asks := bytes.HasPrefix(opening, []byte("GET ")) || bytes.HasPrefix(opening, []byte("HEAD "))
	return len(opening) < longestOpening && (bytes.HasPrefix(opening, []byte(tlsHandshake)) || asks && !bytes.Contains(opening, []byte("\r\nUpgrade:")))
}

// HungUp reports whether the other end has closed a connection, as a proxy does whose server is down.
func HungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

func (t *trial) tryRivals() {
	t.mu.Lock()
	opening := t.opening
	t.mu.Unlock()
	if t.over.Err() != nil {
		return
	} else if t.rivals.passOver(); !isRepeatable(opening) {
		return
	}
	rival := t.rivals.ask(t.over, opening)
	if rival == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	loser := rival.Conn
	if t.over.Err() == nil && len(t.opening) == len(opening) && errors.Join(rival.SetReadDeadline(t.readBy), rival.SetWriteDeadline(t.writeBy)) == nil {
		loser, t.conn, t.opening, t.unread = t.conn, rival.Conn, nil, rival.first
		t.end()
	}
	_ = loser.Close()
}

// say writes an opening, and waits for the first bytes of its answer. It closes the connection if that fails.
func say(ctx context.Context, conn net.Conn, opening []byte) (*answered, error) {
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	first := make([]byte, 1)
	_, err := conn.Write(opening)
	if err == nil {
		_, err = conn.Read(first)
	}
	if !stop() || err != nil {
		return nil, errors.Join(err, ctx.Err(), conn.Close())
	}
	return &answered{conn, first}, nil
}

func (t *trial) current() net.Conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.conn
}

func (t *trial) Read(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.unread) == 0 {
		conn := t.conn
		t.mu.Unlock()
		n, err := conn.Read(p)
		if n == 0 && HungUp(err) {
			t.tried.Do(t.tryRivals)
		}
		if t.mu.Lock(); conn != t.conn {
			continue
		} else if n > 0 && t.over.Err() == nil {
			t.opening = nil
			t.end()
		}
		return n, err
	}
	n := copy(p, t.unread)
	t.unread = t.unread[n:]
	return n, nil
}

func (t *trial) Write(p []byte) (int, error) {
	t.mu.Lock()
	conn := t.conn
	if t.over.Err() == nil {
		t.opening = append(t.opening, p[:min(len(p), longestOpening-len(t.opening))]...)
	}
	t.mu.Unlock()
	n, err := conn.Write(p)
	if HungUp(err) {
		t.tried.Do(t.tryRivals)
	}
	if err != nil && conn != t.current() {
		return len(p), nil // The rival has had all of it.
	}
	return n, err
}

func (t *trial) Close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.over.Err() == nil {
		t.rivals.passOver()
		t.end()
	}
	return t.conn.Close()
}

func (t *trial) SetDeadline(by time.Time) error {
	return errors.Join(t.SetReadDeadline(by), t.SetWriteDeadline(by))
}

func (t *trial) SetReadDeadline(by time.Time) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.readBy = by
	return t.conn.SetReadDeadline(by)
}

func (t *trial) SetWriteDeadline(by time.Time) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.writeBy = by
	return t.conn.SetWriteDeadline(by)
}

func (t *trial) LocalAddr() net.Addr  { return t.current().LocalAddr() }
func (t *trial) RemoteAddr() net.Addr { return t.current().RemoteAddr() }

// SyscallConn lets callers ask the kernel about the connection.
func (t *trial) SyscallConn() (syscall.RawConn, error) {
	if conn, ok := t.current().(syscall.Conn); ok {
		return conn.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}
