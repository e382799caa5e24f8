package peer

import (
	"context"
	"time"

	"kestrel/chain"
)

// leaseGrace is how long a link outlasts the keys that it was made with. The link
// with the new keys takes its place meanwhile, so a change of key cuts nobody off.
const leaseGrace = time.Second

// A lease is the right of one pair of keys, ours and a peer's, to have links.
type lease struct {
	own, peer chain.PublicKey
	// lapsed is closed when the committee no longer has both keys. The context ends leaseGrace later, and the links with it.
	lapsed chan struct{}
	ctx    context.Context
	cancel context.CancelFunc
}

func (l *lease) valid() bool {
	select {
	case <-l.lapsed:
		return false
	default:
		return true
	}
}

// Update tells the mesh of a later epoch, or of more keys. It uses whichever of them the committee has
// in our seat, and drops all its links if there is none. One goroutine at a time calls it, before Close.
func (m *Mesh) Update(network *chain.Network, keys []chain.PrivateKey) error {
	config := m.config
	config.Network = network
	for _, key := range keys {
		if key.Public() == network.Key(config.Self) {
			config.Key = key
		}
	}
	next, err := newIdentity(config)
	if err == nil {
		m.adopt(next)
	}
	return err
}

// adopt gives an identity its leases, which are those of the last wherever the keys are the same, and puts it in use.
func (m *Mesh) adopt(next *identity) {
	last := m.identity.Load()
	for _, v := range next.network.Voters() {
		if !next.seated || v == next.self {
			continue
		}
		own, peer := next.network.Key(next.self), next.network.Key(v)
		if last != nil && last.leases[v] != nil && last.leases[v].own == own && last.leases[v].peer == peer {
			next.leases[v] = last.leases[v]
			continue
		}
		ctx, cancel := context.WithCancel(m.running)
		next.leases[v] = &lease{own: own, peer: peer, lapsed: make(chan struct{}), ctx: ctx, cancel: cancel}
	}
	if m.identity.Store(next); last != nil {
		for v, old := range &last.leases {
			if old != nil && old != next.leases[v] {
				m.end(old, m.remotes[v])
			}
		}
		close(last.replaced)
	}
	for ; m.tended < next.network.Size(); m.tended++ {
		m.tend(m.remotes[m.tended])
	}
}

func (m *Mesh) end(old *lease, r *remote) {
	close(old.lapsed)
	m.group.Go(func() {
		select {
		case <-time.After(leaseGrace):
		case <-m.running.Done():
		}
		old.cancel()
		r.path.ForgetPrevious()
	})
}

// tend starts the goroutines that look after one seat.
func (m *Mesh) tend(r *remote) {
	for purpose := range purposes {
		if r.index > m.config.Self {
			m.group.Go(func() { m.keepDialling(m.running, r, purpose) })
		}
	}
	if m.config.Desk != nil {
		m.group.Go(func() { m.keepCalling(m.running, r.index) })
	}
}

// Address returns where one of a network's validators listens. It prefers what the chain says to the configuration.
func (m *Mesh) Address(network *chain.Network, v chain.Validator) string {
	if address := network.Seats[v].Address; address != "" {
		return address
	}
	return m.config.Addresses[v]
}
