package memnet

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

// streamBuffer is how much a stream holds before its writer must wait. Linux's send buffer grows to the same.
const streamBuffer = 4 << 20

// A pipe is one direction of a connection. Unlike net.Pipe it has a buffer, so both ends may write before they read.
type pipe struct {
	mu      sync.Mutex
	changed sync.Cond
	pieces  []piece
	size    int
	// Each is zero until that end has closed, and then the time at which the other end learns of it.
	writerGone, readerGone      time.Time
	readDeadline, writeDeadline time.Time
}

type piece struct {
	data []byte
	due  time.Time
}

func reached(t time.Time) bool { return !t.IsZero() && !time.Now().Before(t) }

func (p *pipe) set(field *time.Time, to time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	*field = to
	p.changed.Broadcast()
}

func (p *pipe) wake() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.changed.Broadcast()
}

// wait returns at the next change, or at the first of the times that is not zero. The caller holds the lock.
func (p *pipe) wait(times ...time.Time) {
	for _, t := range times {
		if !t.IsZero() {
			// In a bubble, a timer that is due already runs at once, and two at once can crash the race detector.
			defer time.AfterFunc(max(time.Until(t), time.Nanosecond), p.wake).Stop()
		}
	}
	p.changed.Wait()
}

type conn struct {
	in, out       *pipe
	local, remote netip.AddrPort
	closing       sync.Once
}

func connect(from, to netip.AddrPort) (near, far *conn) {
	up, down := new(pipe), new(pipe)
	up.changed.L, down.changed.L = &up.mu, &down.mu
	return &conn{in: down, out: up, local: from, remote: to}, &conn{in: up, out: down, local: to, remote: from}
}

func (c *conn) Read(data []byte) (int, error) {
	p := c.in
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		switch {
		case !p.readerGone.IsZero():
			return 0, failure("read", net.ErrClosed)
		case reached(p.readDeadline):
			return 0, failure("read", os.ErrDeadlineExceeded)
		case len(p.pieces) == 0 && reached(p.writerGone):
			return 0, io.EOF
		case len(p.pieces) == 0:
			p.wait(p.readDeadline, p.writerGone)
		case !reached(p.pieces[0].due):
			p.wait(p.readDeadline, p.pieces[0].due)
		default:
			return p.take(data), nil
		}
	}
}

// take moves what has arrived into data, as far as it fits.
func (p *pipe) take(data []byte) (n int) {
	for n < len(data) && len(p.pieces) > 0 && reached(p.pieces[0].due) {
		first := &p.pieces[0]
		copied := copy(data[n:], first.data)
		if n, first.data = n+copied, first.data[copied:]; len(first.data) == 0 {
			*first, p.pieces = piece{}, p.pieces[1:]
		}
	}
	p.size -= n
	p.changed.Broadcast()
	return n
}

func (c *conn) Write(data []byte) (n int, err error) {
	p := c.out
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		switch {
		case !p.writerGone.IsZero():
			return n, failure("write", net.ErrClosed)
		case reached(p.writeDeadline):
			return n, failure("write", os.ErrDeadlineExceeded)
		case reached(p.readerGone):
			return n, failure("write", syscall.EPIPE)
		}
		if fits := min(len(data)-n, streamBuffer-p.size); fits > 0 {
			p.pieces = append(p.pieces, piece{bytes.Clone(data[n : n+fits]), time.Now().Add(Latency)})
			n, p.size = n+fits, p.size+fits
			p.changed.Broadcast()
		}
		if n == len(data) {
			return n, nil
		}
		p.wait(p.writeDeadline, p.readerGone)
	}
}

func (c *conn) Close() error {
	err := failure("close", net.ErrClosed)
	c.closing.Do(func() {
		known := time.Now().Add(Latency)
		c.in.set(&c.in.readerGone, known)
		c.out.set(&c.out.writerGone, known)
		err = nil
	})
	return err
}

func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

func (c *conn) SetDeadline(t time.Time) error {
	c.in.set(&c.in.readDeadline, t)
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.set(&c.in.readDeadline, t)
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.set(&c.out.writeDeadline, t)
	return nil
}
