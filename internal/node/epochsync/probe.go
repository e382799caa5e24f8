package epochsync

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"sync"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// A Probe is the desk of a validator that has not opened its disk. It learns the epochs, in memory, and watches whose chain grows.
type Probe struct {
	*Desk

	mu sync.Mutex
	// first and latest are the seqs that each validator of the latest epoch has said that it holds.
	first, latest map[chain.PublicKey]uint64
}

// NewProbe returns one that knows only the genesis.
func NewProbe(g *genesis.Genesis) (*Probe, error) {
	memory := store.New(new(store.Memory))
	r, err := replica.Open(g, memory, replica.Options{})
	if err != nil {
		return nil, err
	}
	return &Probe{Desk: New(r.Reader, memory, noChain{}, slog.New(slog.DiscardHandler)), first: map[chain.PublicKey]uint64{}, latest: map[chain.PublicKey]uint64{}}, nil
}

// Network returns the latest that it has learned of.
func (p *Probe) Network() *chain.Network { return p.replica.Network() }

// ChainRuns reports whether a majority of that network's validators have locked more since their first call.
func (p *Probe) ChainRuns() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	network, growing := p.Network(), 0
	for _, v := range network.Voters() {
		if key := network.Key(v); p.latest[key] > p.first[key] {
			growing++
		}
	}
	return growing >= network.Quorum()
}

// Exchange is Desk.Exchange, and notes the other's greeting.
func (p *Probe) Exchange(ctx context.Context, conn net.Conn, key chain.PublicKey, dialled bool) error {
	var theirs greeting
	tapped := &tappedConn{Conn: conn, head: make([]byte, 0, binary.Size(theirs))}
	err := p.Desk.Exchange(ctx, tapped, key, dialled)
	_, seated := p.Network().SeatOf(key)
	if _, short := binary.Decode(tapped.head, binary.BigEndian, &theirs); short == nil && seated && theirs.Chain == p.Network().ID {
		p.mu.Lock()
		defer p.mu.Unlock()
		if _, again := p.first[key]; !again {
			p.first[key] = theirs.Holds
		}
		p.latest[key] = theirs.Holds
	}
	return err
}

// A tappedConn keeps the first bytes that are read, as many as head has room for.
type tappedConn struct {
	net.Conn
	head []byte
}

func (c *tappedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.head = append(c.head, b[:min(n, cap(c.head)-len(c.head))]...)
	return n, err
}

type noChain struct{}

func (noChain) Stranded() bool { return false }
func (noChain) TurnedAway()    {}

func (noChain) TakeHistory([]chainlog.Fetched, *chain.Certificate) error {
	return errors.ErrUnsupported
}
