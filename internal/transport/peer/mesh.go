// Package peer links every validator to every other.
//
// It owns their connections: mutual TLS 1.3 on the validators' own keys, dialling and redialling,
// and datagrams beside them. It chooses between the two for each message, by its Class. Messages
// are opaque, and may be lost, repeated or reordered; the protocol above repairs that.
package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrel/chain"
	"kestrel/internal/limit"
	"kestrel/internal/transport"
	"kestrel/internal/transport/datagram"
	"kestrel/internal/transport/link"
	"kestrel/internal/wait"
)

// MaxMessage is the largest message, in bytes. It holds the largest partial block with its sub-blocks, at the end of a run of history.
const MaxMessage = chain.MaxPartialBytes + 4<<20

const (
	redialPause      = 80 * time.Millisecond
	handshakeTimeout = 3 * time.Second
	// A connection with small segments is tried with ordinary ones after firstWidening, and then ever less often, down to once in rarestWidening.
	firstWidening, rarestWidening = time.Second, time.Minute
	// usualRefusals outlasts the time in which only one of two validators knows of a new key.
	usualRefusals = int(5 * time.Second / redialPause)
	maxHandshakes = 4 * chain.MaxValidators
)

// TCP waits about as long to try a stalled connection again as it has been stalled. So
// a link is given up early: a new one is there as soon as the way is open.
var limits = link.Limits{Message: MaxMessage, Queue: MaxMessage + MaxMessage/4, Silence: 1500 * time.Millisecond}

// Config describes one validator's place in the mesh.
type Config struct {
	// Network, Self and Key are as of the start. See Update. Unless the key is that of the seat, the mesh makes only calls.
	Network *chain.Network
	Self    chain.Validator
	Key     chain.PrivateKey
	// Listen is the address for both TCP and UDP.
	Listen string
	// Addresses has those of the genesis's validators, in its order. An address on the chain takes precedence.
	Addresses []string
	// Desk, if not nil, conducts the calls to and from the nodes that we have no link to.
	Desk Desk
	// Net is the operating system's if it is nil.
	Net transport.Net
	Log *slog.Logger
	// Receive owns the message. It is called concurrently, also for one sender, whose two connections
	// and datagrams each make one call at a time. It may block, which holds up that one alone, and Close.
	Receive func(from chain.Validator, message []byte)
	// Up, if not nil, reports a new connection, live or bulk. What was on its way in the one before, in either direction, may be lost.
	Up func(to chain.Validator, live bool)
	// BulkLost, if not nil, reports that a bulk connection has ended before another replaced it. Up reports the next.
	BulkLost func(to chain.Validator)
	// Down reports that a validator has closed its connection, after its last message. It also
	// reports one that has fallen silent on both TCP and UDP, whose messages may resume at any time.
	Down func(from chain.Validator)
}

// Each pair of validators has a connection for each purpose, so that bulk never queues ahead of a vote.
type purpose uint8

const (
	live purpose = iota
	bulk
	purposes
)

// A Mesh is one validator's links to the others.
type Mesh struct {
	config    Config
	identity  atomic.Pointer[identity]
	datagrams *datagram.Endpoint
	// remotes has one for every seat that there can be. The first tended of them have goroutines.
	remotes []*remote
	tended  int
	running context.Context
	stop    context.CancelFunc
	group   sync.WaitGroup
}

// Start listens, and keeps dialling the validators with higher indexes until Close.
func Start(config Config) (*Mesh, error) {
	config.Net = transport.OrOS(config.Net)
	if founders := len(config.Network.Genesis.Validators); len(config.Addresses) != founders {
		return nil, fmt.Errorf("%d peer addresses for %d validators", len(config.Addresses), founders)
	}
	identity, err := newIdentity(config)
	if err != nil {
		return nil, err
	}
	listener, err := config.Net.Listen(config.Listen)
	if err != nil {
		return nil, fmt.Errorf("listening for validators: %w", err)
	}
	ctx, stop := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	m := &Mesh{config: config, running: ctx, stop: stop}
	socket := m.openSocket(addressOf(listener.Addr()))
	m.datagrams = datagram.Start(socket, int(config.Self), chain.MaxValidators, func(from int, message []byte) {
		config.Receive(chain.Validator(from), message)
	})
	for i := range chain.MaxValidators {
		m.remotes = append(m.remotes, &remote{config: &m.config, index: chain.Validator(i), path: m.datagrams.Path(i)})
	}
	m.adopt(identity)
	m.group.Go(func() { m.accept(ctx, listener) })
	if config.Desk != nil {
		m.group.Go(func() { m.notifyLeftBehind(ctx) })
	}
	m.group.Go(func() {
		for wait.For(ctx, reviewInterval) {
			for _, r := range m.remotes[:m.identity.Load().network.Size()] {
				r.review()
			}
		}
	})
	return m, nil
}

// openSocket never fails, because the mesh works without UDP.
func (m *Mesh) openSocket(address netip.AddrPort) datagram.Socket {
	socket, err := m.config.Net.ListenUDP(address, m.config.Network.Size())
	if err != nil {
		m.config.Log.Warn("cannot listen for datagrams: using TCP alone", "error", err)
		return datagram.NoSocket()
	}
	return socket
}

// Send queues a message, which must not be empty or change afterwards. It never blocks.
func (m *Mesh) Send(to chain.Validator, class Class, message []byte) {
	if len(message) > MaxMessage {
		panic(fmt.Sprintf("peer: a message of %d bytes can never be sent", len(message)))
	}
	m.remotes[to].send(class, message)
}

// Stats describes the path to a validator just now.
func (m *Mesh) Stats(to chain.Validator) Stats { return m.remotes[to].stats() }

// Traffic returns the bytes exchanged with a validator so far.
func (m *Mesh) Traffic(with chain.Validator) (tcp, udp Traffic) {
	r := m.remotes[with]
	udp.Sent, udp.Received = r.path.Traffic()
	return Traffic{Sent: r.sent.Load(), Received: r.received.Load()}, udp
}

// Connected reports whether the live TCP link to a validator is up just now.
func (m *Mesh) Connected(to chain.Validator) bool { return m.remotes[to].live.current.Load() != nil }

// Close ends every link, and waits for calls of Receive and Down to return.
func (m *Mesh) Close() {
	m.datagrams.Close() // first, because a peer that sees our connection close accepts no more of them
	m.stop()
	m.group.Wait()
}

func (m *Mesh) keepDialling(ctx context.Context, r *remote, purpose purpose) {
	complaint, refusals, triesSmall := "", 0, false
	for ctx.Err() == nil {
		// Both purposes dial side by side, because a validator that returns needs history at once.
		if id := m.identity.Load(); id.leases[r.index] != nil {
			conn, err := m.dial(r.dialContext(ctx, triesSmall), id, r.index, purpose)
			// A path cannot show its fault before the first live link, nor without datagrams.
			triesSmall = !triesSmall && errors.Is(err, errStalled)
			if err == nil {
				if complaint, refusals = "", 0; m.serve(id, conn) {
					continue
				}
			} else if !unreachable(err) && err.Error() != complaint {
				_, lasting := errors.AsType[mismatch](err)
				if refusals++; lasting || refusals > usualRefusals {
					complaint = err.Error()
					m.config.Log.Warn("cannot link to a validator", "peer", r.index, "error", err)
				}
			}
		}
		wait.For(ctx, redialPause)
	}
}

func (m *Mesh) dial(ctx context.Context, id *identity, to chain.Validator, purpose purpose) (connection, error) {
	return id.dial(ctx, m.Address(id.network, to), to, purpose)
}

// serve runs a connection. It returns when that ends, or else as soon as one with other keys should replace it.
//
// One that we dialled with small segments lasts only until ordinary ones get through: the path may be mended, or the peer may just have been paused.
func (m *Mesh) serve(id *identity, conn connection) (lapsed bool) {
	r, lease, ended := m.remotes[conn.peer], id.leases[conn.peer], make(chan struct{})
	if lease == nil || !lease.valid() {
		_ = conn.socket.Close()
		return true
	}
	m.group.Go(func() {
		defer close(ended)
		r.serve(lease.ctx, conn, &m.group)
	})
	for pause := firstWidening; ; pause = min(2*pause, rarestWidening) {
		var widen <-chan time.Time
		if conn.smallSegments {
			widen = time.After(pause)
		}
		select {
		case <-ended:
			return false
		case <-lease.lapsed:
			return true
		case <-widen:
		}
		if !r.losesLarge.Load() {
			if wider, err := m.dial(lease.ctx, id, conn.peer, conn.purpose); err == nil {
				return m.serve(id, wider)
			}
		}
	}
}

func (m *Mesh) accept(ctx context.Context, listener net.Listener) {
	handshakes, warnings := &limit.Connections{Max: maxHandshakes, Few: 1}, &rate.Sometimes{Interval: 10 * time.Second}
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			wait.For(ctx, redialPause) // out of descriptors, or closing
			continue
		}
		// All are unproven, so none is refused: an older one makes way.
		if evicted, _ := handshakes.Admit(conn, limit.Unproven); evicted != nil {
			_ = evicted.Close() // which ends its handshake
		}
		m.group.Go(func() {
			id := m.identity.Load()
			from, err := id.accept(ctx, conn, m.config.Desk)
			handshakes.Release(conn)
			if _, genuine := errors.AsType[mismatch](err); genuine {
				warnings.Do(func() { m.config.Log.Warn("cannot link to a validator", "peer", from.peer, "error", err) })
			} else if err != nil {
				m.config.Log.Debug("refused a connection", "from", conn.RemoteAddr(), "error", err)
			} else {
				m.serve(id, from)
			}
		})
	}
}

func addressOf(tcp net.Addr) netip.AddrPort {
	address := tcp.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// unreachable tells a validator that is down from one that is set up wrongly.
func unreachable(err error) bool {
	var failure *net.OpError
	return errors.As(err, &failure) && failure.Op != "remote error" || errors.Is(err, io.EOF) ||
		errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
}
