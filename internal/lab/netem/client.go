package netem

import (
	"context"
	"io"
	"net"
	"time"

	"kestrel/internal/transport"
	"kestrel/internal/wait"
)

const (
	// readSize is the most that a far connection takes from its socket at once. Whole packets waste no headers.
	readSize = 11 * maxSegment
	// receiveBuffer keeps the kernel from hiding megabytes of backlog from the node that sends them.
	receiveBuffer = 128 << 10
)

// ClientDialer returns how a client at one site connects to a node at another. Both directions take
// the time that the map says, and share any squeezed link with the nodes' own traffic.
// The client's end does all of that, so the node needs to know nothing of it.
func (c *Control) ClientDialer(inner transport.DialFunc, clientSite, nodeSite int) transport.DialFunc {
	return c.table.path(clientSite, nodeSite).dialer(inner)
}

func (p path) dialer(inner transport.DialFunc) transport.DialFunc {
	there, back := p, p.reverse()
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if !wait.For(ctx, there.delay()+back.delay()) { // TCP's handshake
			return nil, ctx.Err()
		}
		socket, err := inner(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if tcp, ok := socket.(interface{ SetReadBuffer(int) error }); ok {
			_ = tcp.SetReadBuffer(receiveBuffer) // A larger one does no harm beyond that.
		}
		arrivals, feed := net.Pipe()
		go func() {
			in := crossing{back, newDelayLine(feed)}
			// An error ends the connection, whichever it is. The struct hides a WriteTo, which would not use the buffer.
			_, _ = io.CopyBuffer(in, struct{ io.Reader }{socket}, make([]byte, readSize))
			in.close()
		}()
		return &farConn{Conn: arrivals, out: crossing{there, newDelayLine(socket)}}, nil
	}
}

// A farConn is a client's connection to a node at another site. Its writes have no deadline.
type farConn struct {
	net.Conn // what has arrived
	out      crossing
}

func (c *farConn) Write(data []byte) (int, error) { return c.out.Write(data) }

func (c *farConn) Close() error {
	c.out.close()
	return c.Conn.Close()
}

// A crossing is one direction of a farConn.
type crossing struct {
	path path
	line *delayLine
}

func (c crossing) Write(data []byte) (written int, err error) {
	for overhead := recordHeader; written < len(data); {
		now, piece, limits := time.Now(), data[written:], c.path.limits()
		if c.path.squeezed() {
			piece = piece[:min(len(piece), maxSegment)]
		}
		queued := c.path.queueSegment(now, len(piece)+overhead+segmentHeader)
		if !awaitRoom(context.Background(), now.Add(queued-queueLimit), func() bool { return c.path.limits() != limits }) {
			continue
		}
		if err := c.line.put(piece, now.Add(queued+c.path.delay())); err != nil {
			return written, err
		}
		written, overhead = written+len(piece), 0
	}
	return written, nil
}

func (c crossing) close() { c.line.close(time.Now().Add(c.path.delay())) }
