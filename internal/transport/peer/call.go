package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"kestrel/chain"
	"kestrel/internal/transport"
)

const (
	// callProtocol is the name by which TLS tells a call from a link.
	callProtocol = "kestrel-epochs"
	// callInterval is how often a node calls a validator that it has no link to.
	callInterval = time.Second
)

// A Desk conducts calls: short connections that, unlike links, need no seat and no agreement on the committee.
type Desk interface {
	// Exchange talks to whoever has proved to hold the key, and closes the connection.
	Exchange(ctx context.Context, conn net.Conn, key chain.PublicKey, dialled bool) error
	// Urgent reports whether to call the validators that we have links to as well.
	Urgent() bool
}

// keepCalling calls a validator whenever there is no link to it.
func (m *Mesh) keepCalling(ctx context.Context, v chain.Validator) {
	for id := m.identity.Load(); ctx.Err() == nil; {
		select {
		case <-id.replaced:
		case <-time.After(callInterval):
		case <-ctx.Done():
		}
		if id = m.identity.Load(); id.network.Has(v) && (v != id.self || !id.seated) && (!m.Connected(v) || m.config.Desk.Urgent()) {
			if err := m.call(ctx, id, v); !m.Connected(v) {
				m.remotes[v].unreached.Store(&err)
			}
		}
	}
}

// ErrNoAnswer means that a validator's host accepted a connection, and its process did not answer.
var ErrNoAnswer = errors.New("it accepts connections, but does not answer")

// Unreached returns why the last call to a validator failed, if there has been no link to it since.
func (m *Mesh) Unreached(v chain.Validator) error {
	return *cmp.Or(m.remotes[v].unreached.Load(), new(error))
}

func (m *Mesh) call(ctx context.Context, id *identity, to chain.Validator) error {
	dialling, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := id.net.Handshake(dialling, transport.ValidatorName(int(to)), dialRoundTrips); err != nil {
		return err
	}
	conn, err := id.net.Dialer(nil)(dialling, "tcp", m.Address(id.network, to))
	if err != nil {
		return err
	}
	defer conn.Close()
	config := id.tls.Clone()
	config.NextProtos = []string{callProtocol}
	secure := tls.Client(conn, config)
	if err := secure.HandshakeContext(dialling); errors.Is(err, context.DeadlineExceeded) {
		return ErrNoAnswer
	} else if err != nil {
		return err
	}
	key, _ := keyOf(secure.ConnectionState())
	return m.config.Desk.Exchange(ctx, secure, key, true)
}
