package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/internal/transport/direct"
	"kestrel/internal/transport/netem"
	"kestrel/internal/wait"
)

const (
	// newsProtocol is the name by which TLS tells an exchange of epochs from a link.
	newsProtocol = "kestrel-epochs"
	// newsInterval is how often a validator compares epochs with one that it has no link to.
	newsInterval = time.Second
	// maxStrangers bounds the proofs that are being read from unknown keys at once.
	maxStrangers = 4
)

// Epochs is a node's knowledge of the committees, which any goroutine may add to.
type Epochs interface {
	Network() *chain.Network
	Learn(...*chain.EpochProof) error
}

// A newsDesk exchanges proofs of epochs with validators that cannot link to us.
//
// Two validators link only if each knows the other's key. One that is new, or has an old disk, may know none of the
// present keys. So this exchange takes proofs from any key, which is safe because they certify themselves.
// They hold the validators' addresses, so we give them only to a key that has had a seat, or to a validator's address.
type newsDesk struct {
	epochs    Epochs
	strangers chan struct{}
	// senders holds the keys whose calls are bringing proofs just now. Each may have one, since even a key that has had a seat may be stolen.
	senders sync.Map
}

func newNewsDesk(epochs Epochs) *newsDesk {
	return &newsDesk{epochs: epochs, strangers: make(chan struct{}, maxStrangers)}
}

// call compares epochs with whoever listens at a validator's address.
func (d *newsDesk) call(ctx context.Context, id *identity, address string, to chain.Validator) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := id.emulator.Handshake(ctx, netem.Validator(int(to)), dialRoundTrips); err != nil {
		return err
	}
	conn, err := direct.Dial(ctx, "tcp", address)
	if err != nil {
		return err
	}
	config := id.tls.Clone()
	config.NextProtos = []string{newsProtocol}
	return d.exchange(ctx, tls.Client(conn, config), true)
}

// exchange lets the end that is in the later epoch send its proofs, and closes the connection.
func (d *newsDesk) exchange(ctx context.Context, conn *tls.Conn, dialled bool) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
	network := d.epochs.Network()
	data := chain.AppendCount(slices.Clone(network.ID[:]), int(network.Epoch))
	if _, err := conn.Write(data); err != nil {
		return err
	}
	if _, err := io.ReadFull(conn, data); err != nil {
		return err
	}
	key, _ := keyOf(conn.ConnectionState())
	known := dialled || slices.ContainsFunc(network.Committees(), func(c *chain.Committee) bool { _, ok := c.SeatOf(key); return ok })
	switch theirs := chain.Epoch(chain.NewDecoder(data[len(network.ID):]).Uint32()); {
	case chain.Hash(data) != network.ID:
		return errors.New("it is on another chain")
	case theirs < network.Epoch && known:
		_, err := conn.Write(network.ProofsAfter(theirs).Append(nil))
		return err
	case theirs > network.Epoch:
		if !dialled {
			if _, busy := d.senders.LoadOrStore(key, nil); busy {
				return errors.New("its key is already sending proofs of epochs")
			}
			defer d.senders.Delete(key)
		}
		return d.learn(conn, known)
	}
	return nil
}

func (d *newsDesk) learn(from io.Reader, known bool) error {
	if !known {
		select {
		case d.strangers <- struct{}{}:
			defer func() { <-d.strangers }()
		default:
			return errors.New("too many strangers are sending proofs of epochs")
		}
	}
	data, err := io.ReadAll(io.LimitReader(from, MaxMessage))
	if err != nil {
		return err
	}
	proofs, err := chain.Decode[chain.EpochProofs](data)
	if err != nil {
		return err
	}
	return d.epochs.Learn(*proofs...)
}

// keepInformed compares epochs with a validator whenever there is no link to it.
func (m *Mesh) keepInformed(ctx context.Context, v chain.Validator) {
	for id := m.identity.Load(); ctx.Err() == nil; {
		select {
		case <-id.replaced:
		case <-time.After(newsInterval):
		case <-ctx.Done():
		}
		if id = m.identity.Load(); id.leases[v] != nil && !m.Connected(v) {
			if err := m.news.call(ctx, id, m.address(id, v), v); err != nil && !unreachable(err) {
				m.config.Log.Debug("cannot compare epochs with a validator", "peer", v, "error", err)
			}
		}
	}
}

// ServeEpochs is all that a validator without a seat does on its peer port: it
// compares epochs with those who call, until the context ends. The validators call once it has been added.
func ServeEpochs(ctx context.Context, listen string, key chain.PrivateKey, epochs Epochs) error {
	id, err := newIdentityOf(Config{Network: epochs.Network()}, key)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return fmt.Errorf("listening for validators: %w", err)
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var calls sync.WaitGroup
	defer calls.Wait()
	for desk, handshakes := newNewsDesk(epochs), new(lobby); ctx.Err() == nil; {
		conn, err := listener.Accept()
		if err != nil {
			wait.For(ctx, redialPause) // out of descriptors, or closing
			continue
		}
		handshakes.enter(conn)
		calls.Go(func() {
			defer handshakes.leave(conn)
			_, _ = id.accept(ctx, conn, desk) // Without a seat it refuses every link, and its caller reports the wait.
		})
	}
	return nil
}
