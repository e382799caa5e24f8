// Package peer links every validator to every other.
//
// It owns their connections: mutual TLS 1.3 on the validators' own keys, dialling
// and redialling. Messages are opaque, arrive in order, and may be lost whenever
// a link is down or its queue is full; the protocol above repairs that.
package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrel/chain"
	"kestrel/internal/transport/direct"
	"kestrel/internal/transport/link"
	"kestrel/internal/transport/netem"
	"kestrel/internal/wait"
)

// MaxMessage is the largest message, in bytes.
const MaxMessage = 16 << 20

const (
	redialPause      = 80 * time.Millisecond
	handshakeTimeout = 3 * time.Second
	maxHandshakes    = 4 * chain.MaxValidators
)

// TCP waits about as long to try a stalled connection again as it has been stalled. So
// a link is given up early: a new one is there as soon as the way is open.
var limits = link.Limits{Message: MaxMessage, Queue: 2 * MaxMessage, Silence: 1500 * time.Millisecond}

// Config describes one validator's place in the mesh.
type Config struct {
	Network *chain.Network
	Self    chain.Validator
	Key     chain.PrivateKey
	Listen  string
	// Addresses has every validator's, in the order of the genesis.
	Addresses []string
	Emulator  *netem.Emulator
	Log       *slog.Logger
	// Receive owns the message. It is called concurrently, one call at a time for
	// each sender and purpose. It may block, which holds up that link alone, and Close.
	Receive func(from chain.Validator, message []byte)
	// Down reports that the link for Send has closed, after the last message that came over it.
	Down func(from chain.Validator)
}

// Each pair of validators has a connection for each purpose, so that bulk never queues ahead of a vote.
type purpose uint8

const (
	live purpose = iota
	bulk
	purposes
)

// A channel is the place of one connection, which comes and goes.
type channel struct {
	peer    chain.Validator
	purpose purpose
	current atomic.Pointer[link.Link]
	serving sync.Mutex
	porch   porch
}

// A Mesh is one validator's links to the others.
type Mesh struct {
	config   Config
	identity *identity
	channels [][purposes]channel
	stop     context.CancelFunc
	group    sync.WaitGroup
}

// Start listens, and keeps dialling the validators with higher indexes until Close.
func Start(config Config) (*Mesh, error) {
	if len(config.Addresses) != config.Network.Size() {
		return nil, fmt.Errorf("%d peer addresses for %d validators", len(config.Addresses), config.Network.Size())
	}
	identity, err := newIdentity(config)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return nil, fmt.Errorf("listening for validators: %w", err)
	}
	ctx, stop := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	m := &Mesh{config: config, identity: identity, channels: make([][purposes]channel, config.Network.Size()), stop: stop}
	for i := range m.channels {
		for purpose := range purposes {
			m.channels[i][purpose].peer, m.channels[i][purpose].purpose = chain.Validator(i), purpose
		}
	}
	for i := int(config.Self) + 1; i < len(m.channels); i++ {
		for purpose := range purposes {
			m.group.Go(func() { m.keepDialling(ctx, &m.channels[i][purpose]) })
		}
	}
	m.group.Go(func() { m.accept(ctx, direct.Listener(listener)) })
	return m, nil
}

// Send queues a message, which must not be empty or change afterwards. It never blocks.
func (m *Mesh) Send(to chain.Validator, class Class, message []byte) {
	if class == Bulk {
		m.channels[to][bulk].send(message)
	} else {
		m.channels[to][live].send(message)
	}
}

// Stats describes the path to a validator just now.
func (m *Mesh) Stats(to chain.Validator) (stats Stats) {
	if current := m.channels[to][live].current.Load(); current != nil {
		stats.QueuedBytes = current.Queued()
	}
	return stats
}

// Connected reports whether Send has a link to the validator just now.
func (m *Mesh) Connected(to chain.Validator) bool { return m.channels[to][live].current.Load() != nil }

// Close ends every link, and waits for calls of Receive and Down to return.
func (m *Mesh) Close() {
	m.stop()
	m.group.Wait()
}

func (c *channel) send(message []byte) {
	if len(message) > MaxMessage {
		panic(fmt.Sprintf("peer: a message of %d bytes can never be sent", len(message)))
	}
	if c.purpose == bulk {
		c.porch.pass(message, &c.current)
	} else if current := c.current.Load(); current != nil {
		current.Send(message)
	}
}

func (m *Mesh) keepDialling(ctx context.Context, c *channel) {
	complaint := ""
	for ctx.Err() == nil {
		// One probe of a dead validator is enough.
		if c.purpose == live || m.Connected(c.peer) {
			stream, err := m.identity.dial(ctx, m.config.Addresses[c.peer], c.peer, c.purpose)
			if err == nil {
				complaint = ""
				m.serve(ctx, c, stream)
			} else if !unreachable(err) && err.Error() != complaint {
				complaint = err.Error()
				m.config.Log.Warn("cannot link to a validator", "peer", c.peer, "error", err)
			}
		}
		wait.For(ctx, redialPause)
	}
}

func (m *Mesh) accept(ctx context.Context, listener net.Listener) {
	handshakes, warnings := new(lobby), &rate.Sometimes{Interval: 10 * time.Second}
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			wait.For(ctx, redialPause) // out of descriptors, or closing
			continue
		}
		handshakes.enter(conn)
		m.group.Go(func() {
			stream, from, purpose, err := m.identity.accept(ctx, conn)
			handshakes.leave(conn)
			if _, genuine := errors.AsType[mismatch](err); genuine {
				warnings.Do(func() { m.config.Log.Warn("cannot link to a validator", "peer", from, "error", err) })
			} else if err != nil {
				m.config.Log.Debug("refused a connection", "from", conn.RemoteAddr(), "error", err)
			} else {
				m.serve(ctx, &m.channels[from][purpose], stream)
			}
		})
	}
}

// serve runs a connection in place of the channel's last, which the other end has given up.
func (m *Mesh) serve(ctx context.Context, c *channel, stream io.ReadWriteCloser) {
	current := link.New(stream, limits)
	if last := c.current.Swap(current); last != nil {
		last.Close()
	}
	c.porch.pass(nil, &c.current)
	c.serving.Lock()
	defer c.serving.Unlock()
	err := current.Run(ctx, func(message []byte) error {
		m.config.Receive(c.peer, message)
		return nil
	})
	c.current.CompareAndSwap(current, nil)
	if c.purpose == live && ctx.Err() == nil {
		m.config.Log.Debug("lost the link to a validator", "peer", c.peer, "error", err)
		m.config.Down(c.peer)
	}
}

// unreachable tells a validator that is down from one that is set up wrongly.
func unreachable(err error) bool {
	var failure *net.OpError
	return errors.As(err, &failure) && failure.Op != "remote error" || errors.Is(err, io.EOF) ||
		errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
}
