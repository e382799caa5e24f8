package socket

import (
	"bytes"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A corkable joins the writes made between cork and uncork. The WebSocket
// library would otherwise make a system call for every message.
type corkable struct {
	net.Conn
	patience time.Duration
	arrival  arrival
	// sent counts the bytes that it has begun to write.
	sent atomic.Int64

	mu   sync.Mutex
	held *bytes.Buffer // nil unless corked
}

const (
	mostHeld = 64 << 10
	// largestWrite is how much the other end must take in within the patience. A larger message has longer.
	largestWrite = 256 << 10
)

func (c *corkable) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.arrival.note(time.Now())
	}
	return n, err
}

func (c *corkable) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = borrow()
}

func (c *corkable) uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.release()
	giveBack(c.held)
	c.held = nil
	return err
}

func (c *corkable) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.send(p)
	}
	if c.held.Len()+len(p) > mostHeld {
		if err := c.release(); err != nil {
			return 0, err
		}
	}
	if len(p) > mostHeld {
		return c.send(p)
	}
	return c.held.Write(p)
}

func (c *corkable) release() (err error) {
	if c.held.Len() > 0 {
		_, err = c.send(c.held.Bytes())
		c.held.Reset()
	}
	return err
}

func (c *corkable) send(p []byte) (sent int, err error) {
	for piece := range slices.Chunk(p, largestWrite) {
		if err := c.SetWriteDeadline(time.Now().Add(c.patience)); err != nil {
			return sent, err
		}
		c.sent.Add(int64(len(piece)))
		n, err := c.Conn.Write(piece)
		if sent += n; err != nil {
			return sent, err
		}
	}
	return sent, nil
}
