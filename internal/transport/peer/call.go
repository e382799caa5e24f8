package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/internal/transport"
)

const (
	// callProtocol is the name by which TLS tells a call from a link.
	callProtocol = "kestrel-epochs"
	// callInterval is how often a node calls a validator that it has no link to.
	callInterval = time.Second
	// notifyInterval is how often it calls one that the committee has left behind, unless the desk is urgent.
	notifyInterval = 3 * time.Second
)

// A Desk conducts calls: short connections that, unlike links, need no seat and no agreement on the committee.
type Desk interface {
	// Exchange talks to whoever has proved to hold the key, and closes the connection.
	Exchange(ctx context.Context, conn net.Conn, key chain.PublicKey, dialled bool) error
	// Notify is Exchange for a call to an address that the committee has left behind. It fails unless the node there knew of our epoch.
	Notify(ctx context.Context, conn net.Conn, key chain.PublicKey) error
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
			exchange := func(ctx context.Context, conn net.Conn, key chain.PublicKey) error {
				return m.config.Desk.Exchange(ctx, conn, key, true)
			}
			if err := m.call(ctx, id, v, m.Address(id.network, v), exchange); !m.Connected(v) {
				m.remotes[v].unreached.Store(&err)
			}
		}
	}
}

// notifyLeftBehind calls every address that a restart or a change has taken out of the committee, until the node
// there knows of our epoch. Those nodes may be a majority that runs on, and may know none of our addresses.
func (m *Mesh) notifyLeftBehind(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ctx.Err() == nil {
		id, called := m.identity.Load(), map[string]bool{}
		for _, v := range id.network.Voters() {
			called[m.Address(id.network, v)] = true
		}
		for before, v := range id.network.LeftBehind() {
			if address := m.Address(before, v); !called[address] && id.seated {
				called[address] = true
				calls.Go(func() { m.keepNotifying(ctx, id, v, address) })
			}
		}
		select {
		case <-id.replaced:
		case <-ctx.Done():
		}
	}
}

func (m *Mesh) keepNotifying(ctx context.Context, id *identity, v chain.Validator, address string) {
	for m.call(ctx, id, v, address, m.config.Desk.Notify) != nil {
		pause := notifyInterval
		if m.config.Desk.Urgent() {
			pause = callInterval
		}
		select {
		case <-time.After(pause):
		case <-id.replaced:
			return
		case <-ctx.Done():
			return
		}
	}
}

// ErrNoAnswer means that a validator's host accepted a connection, and its process did not answer.
var ErrNoAnswer = errors.New("it accepts connections, but does not answer")

// Unreached returns why the last call to a validator failed, if there has been no link to it since.
func (m *Mesh) Unreached(v chain.Validator) error {
	return *cmp.Or(m.remotes[v].unreached.Load(), new(error))
}

func (m *Mesh) call(ctx context.Context, id *identity, to chain.Validator, address string, talk func(context.Context, net.Conn, chain.PublicKey) error) error {
	dialling, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := id.net.Handshake(dialling, transport.ValidatorName(int(to)), dialRoundTrips); err != nil {
		return err
	}
	conn, err := id.net.Dialer(nil)(dialling, "tcp", address)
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
	return talk(ctx, secure, key)
}

// Identify returns the key of the node that answers at an address, which is to be that of a seat.
func (m *Mesh) Identify(ctx context.Context, seat chain.Validator, address string) (key chain.PublicKey, err error) {
	err = m.call(ctx, m.identity.Load(), seat, address, func(_ context.Context, _ net.Conn, proven chain.PublicKey) error {
		key = proven
		return nil
	})
	return key, err
}
