package load

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"kestrel/internal/transport"
)

// A wire lies beneath a connection, and notes when bytes pass between the load and its host's kernel.
// What happens on this side of that is the load's own delay.
type wire struct {
	net.Conn
	// read also returns when the last of its bytes reached the host, or the zero time if that is unknown.
	read func([]byte) (int, time.Time, error)
	// arrived is that of the latest read, in nanoseconds since 1970. began is that of the first since takeSpread which was too long for a ping.
	arrived, began atomic.Int64
	// next is the write that has yet to begin.
	next atomic.Pointer[write]
}

// A write's times are in nanoseconds since 1970. It was possible from the end of the one before.
type write struct{ possible, began atomic.Int64 }

// over returns a dialer that puts the wire on another's connection.
func (w *wire) over(dial transport.DialFunc) transport.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if w.Conn, w.read = conn, stampedReader(conn); w.read == nil {
			w.read = func(p []byte) (int, time.Time, error) {
				n, err := conn.Read(p)
				return n, time.Time{}, err
			}
		}
		w.next.Store(new(write))
		return w, nil
	}
}

// NetConn lets others reach the kernel's socket.
func (w *wire) NetConn() net.Conn { return w.Conn }

func (w *wire) Read(p []byte) (int, error) {
	n, arrived, err := w.read(p)
	if arrived.IsZero() {
		arrived = time.Now()
	}
	const longestControlFrame = 256 // with what TLS adds
	if w.arrived.Store(arrived.UnixNano()); n > longestControlFrame {
		w.began.CompareAndSwap(0, arrived.UnixNano())
	}
	return n, err
}

func (w *wire) Write(p []byte) (int, error) {
	following := new(write)
	w.next.Swap(following).began.Store(time.Now().UnixNano())
	n, err := w.Conn.Write(p)
	following.possible.Store(time.Now().UnixNano())
	return n, err
}

// sinceArrival returns how long the message that is being handled has been on this host.
// It errs on the short side, since the read that ended the message may have had later bytes too.
func (w *wire) sinceArrival(now time.Time) time.Duration {
	if w == nil {
		return 0
	}
	return max(time.Duration(now.UnixNano()-w.arrived.Load()), 0)
}

// takeSpread returns how long the message that is being handled took from its first byte to its last. It must be called for every large message.
func (w *wire) takeSpread() time.Duration {
	if began := w.began.Swap(0); began != 0 {
		return time.Duration(max(w.arrived.Load()-began, 0))
	}
	return 0
}

// A departure follows one message from its connection's queue to the kernel. The zero value knows of no delay.
type departure struct {
	wire   *wire
	queued int64
	write  *write
}

// queue must come just before the message is given to the connection.
func (w *wire) queue(now time.Time) departure { return departure{w, now.UnixNano(), w.next.Load()} }

// delay returns how long the load held up a message that it decided on at some time, and that has been answered.
// It leaves out any wait behind an earlier write, which a node that reads slowly can cause.
func (d departure) delay(decided time.Time) time.Duration {
	if d.write == nil {
		return 0
	}
	unwritten := d.write.began.Load() - max(d.queued, d.write.possible.Load())
	return time.Duration(max(d.queued-decided.UnixNano(), 0) + max(unwritten, 0))
}
