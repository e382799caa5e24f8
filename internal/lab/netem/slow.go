package netem

import (
	"net"
	"time"
)

// A slowConn is a connection to a node's public port. What the node writes to it while it is slow arrives that much later.
type slowConn struct {
	net.Conn
	node *row
	line *delayLine
}

// NetConn returns the connection beneath.
func (c *slowConn) NetConn() net.Conn { return c.Conn }

func newSlowConn(conn net.Conn, node *row) *slowConn {
	return &slowConn{Conn: conn, node: node, line: newDelayLine(conn)}
}

// due returns when what is written now may leave, or false if it need not wait at all.
func (c *slowConn) due() (time.Time, bool) {
	if by := c.node.slowness(); by > 0 || !c.line.empty() {
		return time.Now().Add(by), true
	}
	return time.Time{}, false
}

func (c *slowConn) Write(data []byte) (int, error) {
	due, waits := c.due()
	if !waits {
		return c.Conn.Write(data)
	}
	if err := c.line.put(data, due); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (c *slowConn) Close() error {
	due, waits := c.due()
	if !waits {
		return c.Conn.Close()
	}
	c.line.close(due)
	return c.SetReadDeadline(time.Now()) // The node's own reading ends at once.
}
