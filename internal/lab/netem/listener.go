package netem

import (
	"context"
	"errors"
	"net"
	"os"
	"time"
)

// Listener returns a listener that falls silent, with all its connections, while this node
// has vanished. The kernel still completes TCP's handshake, but nothing is read, written or closed.
// While the node is slow, what it writes is held back. The listener is for the port that clients use.
func (e *Emulator) Listener(inner net.Listener) net.Listener {
	return &vanishingListener{Listener: inner, presence: newPresence(e.self)}
}

// A presence lets a socket wait for its node to reappear, until the socket is closed.
type presence struct {
	node   *row
	closed context.Context
	cancel context.CancelFunc
}

func newPresence(node *row) presence {
	closed, cancel := context.WithCancel(context.Background())
	return presence{node: node, closed: closed, cancel: cancel}
}

func (p *presence) present() bool { return !p.node.vanished() }

// await reports false if the socket was closed first.
func (p *presence) await() bool { return awaitTrue(p.closed, p.present) }

type vanishingListener struct {
	net.Listener
	presence
}

func (l *vanishingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if !l.await() {
		return nil, errors.Join(net.ErrClosed, conn.Close())
	}
	return newSlowConn(&vanishingConn{Conn: conn, presence: newPresence(l.node)}, l.node), nil
}

func (l *vanishingListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

type vanishingConn struct {
	net.Conn
	presence
}

// NetConn returns the connection beneath.
func (c *vanishingConn) NetConn() net.Conn { return c.Conn }

func (c *vanishingConn) Read(data []byte) (int, error) {
	n, err := c.Conn.Read(data)
	// A deadline is the node's own doing, and needs no network.
	if c.closed.Err() != nil || !errors.Is(err, os.ErrDeadlineExceeded) && !c.await() {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *vanishingConn) Write(data []byte) (int, error) {
	if !c.await() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

// Close ends the node's reads and writes at once, but the client learns of it only when the node reappears.
func (c *vanishingConn) Close() error {
	c.cancel()
	if c.present() {
		return c.Conn.Close()
	}
	go func() {
		awaitTrue(context.Background(), c.present)
		_ = c.Conn.Close() // nobody is left to tell
	}()
	return c.SetDeadline(time.Now())
}
