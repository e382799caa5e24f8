package rpc

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"kestrel/internal/limit"
)

// handshakePatience is how long a handshake waits for its turn. It is then refused with TLS's internal_error, which the libraries take for "try later".
// A client gives up a silent node soon afterwards, and the key exchange would be wasted.
const handshakePatience = time.Second

var errNoTurnToShakeHands = errors.New("the handshake got no turn in time")

// TLSListener is [tls.NewListener] for a server that crowds may connect to at once. It leaves one processor
// free of key exchanges. Otherwise the clients that are already there would wait behind thousands of those.
func TLSListener(plain net.Listener, config *tls.Config) net.Listener {
	return pacedTLS(plain, config, limit.NewStack(max(runtime.GOMAXPROCS(0)-1, 1)))
}

func pacedTLS(plain net.Listener, config *tls.Config, turns *limit.Stack) net.Listener {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, hello.Conn.(*pacedConn).awaitTurn(hello)
	}
	return tls.NewListener(pacedListener{plain, turns}, config)
}

type pacedListener struct {
	net.Listener
	turns *limit.Stack
}

func (l pacedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &pacedConn{Conn: conn, turns: l.turns}, nil
}

// A pacedConn has a turn from the end of the client's hello until it next uses the network. So a slow client cannot keep one.
type pacedConn struct {
	net.Conn
	turns   *limit.Stack
	hasTurn atomic.Bool
}

func (c *pacedConn) awaitTurn(hello *tls.ClientHelloInfo) error {
	granted := c.turns.Acquire(handshakePatience)
	// Clients race several nodes, and leave the losers.
	if c.hasTurn.Store(granted); !granted || hello.Context().Err() != nil || hasHungUp(c.Conn) {
		return errNoTurnToShakeHands
	}
	runtime.Gosched() // A goroutine that was just woken would run before all others that are ready.
	return nil
}

func (c *pacedConn) endTurn() {
	if c.hasTurn.Load() && c.hasTurn.Swap(false) {
		c.turns.Release()
	}
}

func (c *pacedConn) Read(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Read(p)
}

func (c *pacedConn) Write(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(p)
}

func (c *pacedConn) Close() error {
	c.endTurn()
	return c.Conn.Close()
}

// NetConn returns the connection beneath.
func (c *pacedConn) NetConn() net.Conn { return c.Conn }
