package peer

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"time"

	"kestrel/chain"
	"kestrel/internal/transport"
	"kestrel/internal/transport/datagram"
)

// version changes whenever validators of two builds could misread each other.
const version = 12

// A revision adds to a version what its earlier builds can do without. It is the serial number of a validator's certificate, which those ignore.
const (
	// smallPackets is the first that reads datagrams which are cut for a low MTU.
	smallPackets = 2
	revision     = smallPackets
)

// dialRoundTrips counts those of TCP, TLS and the hello.
const dialRoundTrips = 3

// exporterLabel names the secret for datagrams among those that TLS can derive from a connection.
const exporterLabel = "EXPORTER-kestrel-datagrams"

// A connection is a TCP connection to a validator that has proved who it is.
type connection struct {
	peer    chain.Validator
	purpose purpose
	// Closing stream only interrupts it. The other end notices nothing until socket is closed.
	stream io.ReadWriteCloser
	socket net.Conn
	secret [datagram.SecretSize]byte
	// smallSegments says that we dialled it with those.
	smallSegments bool
	// revision is the peer's.
	revision int64
}

// An identity proves to other validators who this one is, and checks who they are. There is one for each epoch.
type identity struct {
	network *chain.Network
	self    chain.Validator
	net     transport.Net
	tls     *tls.Config
	// seated says that the key is that of our seat. There is then a lease for each other validator.
	seated   bool
	leases   [chain.MaxValidators]*lease
	replaced chan struct{}
}

func newIdentity(config Config) (*identity, error) {
	// What TLS and X.509 sign is longer than 32 bytes, so it can never pass for a chain digest.
	seed := config.Key.Seed()
	key := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{SerialNumber: big.NewInt(revision)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("making a TLS certificate: %w", err)
	}
	id := &identity{network: config.Network, self: config.Self, net: config.Net, replaced: make(chan struct{})}
	id.seated = config.Network.Key(config.Self) == config.Key.Public()
	id.tls = &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		ClientAuth:   tls.RequireAnyClientCert,
		// The chain is the only authority. TLS still proves that the peer holds the key.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol == callProtocol {
				return nil
			}
			_, err := id.validatorOf(state)
			return err
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	return id, nil
}

func keyOf(state tls.ConnectionState) (chain.PublicKey, bool) {
	if len(state.PeerCertificates) > 0 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return chain.PublicKey(key), true
		}
	}
	return chain.PublicKey{}, false
}

func (id *identity) validatorOf(state tls.ConnectionState) (chain.Validator, error) {
	if key, ok := keyOf(state); ok && id.seated {
		if v, ok := id.network.SeatOf(key); ok {
			return v, nil
		}
	}
	return 0, fmt.Errorf("its key is not a validator's in epoch %d", id.network.Epoch)
}

func (id *identity) dial(ctx context.Context, address string, to chain.Validator, c purpose) (connection, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := id.net.Handshake(ctx, transport.ValidatorName(int(to)), 1); err != nil {
		return connection{}, err
	}
	conn, err := knock(ctx, address, id.net.Dialer(nil))
	if err != nil {
		return connection{}, err
	}
	var reached connection
	if err = id.net.Handshake(ctx, transport.ValidatorName(int(to)), dialRoundTrips-1); err == nil {
		reached, err = id.greet(ctx, tls.Client(conn, id.tls), c)
	}
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		err = fmt.Errorf("%w: %w", errStalled, err)
	}
	if err == nil && reached.peer != to {
		err = fmt.Errorf("%s is validator %d: the peer addresses are out of order", address, reached.peer)
	}
	if err != nil {
		_ = conn.Close()
	}
	reached.purpose, reached.smallSegments = c, transport.HasSmallSegments(ctx)
	return reached, err
}

// errStalled means that a connection was accepted, and got no further.
var errStalled = errors.New("the handshake has stalled")

// errNoLink means that a connection was only a call.
var errNoLink = errors.New("it wanted no link")

func (id *identity) accept(ctx context.Context, conn net.Conn, desk Desk) (from connection, err error) {
	greeting, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	config := id.tls.Clone()
	if desk != nil {
		config.NextProtos = []string{callProtocol}
	}
	secure := tls.Server(conn, config)
	switch err = secure.HandshakeContext(greeting); {
	case err != nil:
	case secure.ConnectionState().NegotiatedProtocol == callProtocol:
		key, _ := keyOf(secure.ConnectionState())
		err = cmp.Or(desk.Exchange(ctx, secure, key, false), errNoLink)
	default:
		from, err = id.greet(greeting, secure, live)
	}
	if err == nil && from.peer >= id.self {
		err = fmt.Errorf("validator %d should wait to be dialled", from.peer)
	}
	if err != nil {
		_ = conn.Close()
	}
	return from, err
}

// greet completes TLS and swaps hellos. The result has the purpose that the other end
// named. With a mismatch, it still says who that is.
func (id *identity) greet(ctx context.Context, conn *tls.Conn, c purpose) (result connection, err error) {
	defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
	ours := hello{version: version, chain: id.network.ID, purpose: c, emulated: id.net.Name() != ""}
	data := ours.append(nil)
	if _, err := conn.Write(data); err != nil {
		return result, err
	}
	if _, err := io.ReadFull(conn, data); err != nil {
		return result, err
	}
	state := conn.ConnectionState()
	if result.peer, err = id.validatorOf(state); err != nil {
		return result, err
	}
	theirs, err := ours.check(data)
	if err != nil {
		return result, mismatch{err}
	}
	secret, err := state.ExportKeyingMaterial(exporterLabel, nil, len(result.secret))
	if err != nil {
		return result, err
	}
	copy(result.secret[:], secret)
	result.purpose, result.socket, result.revision = theirs.purpose, conn.NetConn(), state.PeerCertificates[0].SerialNumber.Int64()
	result.stream, err = id.net.Wrap(interruptible{conn}, transport.ValidatorName(int(result.peer)))
	return result, err
}

// A mismatch is an error about a genuine validator that is set up wrongly, or of another build.
type mismatch struct{ error }

// interruptible has a Close that fails every read and write, but sends nothing.
type interruptible struct{ *tls.Conn }

func (i interruptible) Close() error { return i.SetDeadline(time.Unix(1, 0)) }

// A hello is what each end sends first. Its size is the same in every version.
type hello struct {
	version  uint32
	chain    chain.Hash
	purpose  purpose
	emulated bool
}

func (h *hello) append(b []byte) []byte {
	b = append(chain.AppendCount(b, int(h.version)), h.chain[:]...)
	return chain.AppendBool(append(b, byte(h.purpose)), h.emulated)
}

// check reads the other end's hello, and compares it with this one.
func (h *hello) check(data []byte) (hello, error) {
	d := chain.NewDecoder(data)
	theirs := hello{version: d.Uint32()}
	d.Fill(theirs.chain[:])
	theirs.purpose, theirs.emulated = purpose(d.Uint8()), d.Bool()
	d.Require(theirs.purpose < purposes, "no such purpose of link")
	switch err := d.Finish(); {
	case theirs.version != h.version:
		return theirs, fmt.Errorf("it speaks protocol version %d, and this validator %d", theirs.version, h.version)
	case err != nil:
		return theirs, err
	case theirs.chain != h.chain:
		return theirs, fmt.Errorf("it is on chain %s, and this validator on %s", theirs.chain, h.chain)
	case theirs.emulated != h.emulated:
		return theirs, errors.New("only one of the two is on an emulated network")
	}
	return theirs, nil
}
