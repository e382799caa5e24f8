package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// A link is a connection to a node that serves our chain.
type link struct {
	*Conn
	node    int // its place among the URLs
	network *chain.Network
	status  api.Status // as of connecting
	// lane is the one that the node named in its latest status, and laneDue the uptime before which a failure need not ask for another.
	lane    atomic.Uint32
	laneDue atomic.Int64
	// roundTrip is how long the first status took.
	roundTrip time.Duration
	// askingEpochs is held by the one caller that is asking this node for proofs of epochs.
	askingEpochs chan struct{}
	// epoch is the latest that the node is known to have reached.
	epoch atomic.Uint32
}

// identify derives the chain id from the node's genesis, so the id vouches for the validators' keys.
func (l *link) identify(ctx context.Context, want chain.Hash) (err error) {
	var described api.Network
	if err := l.Call(ctx, api.MethodNetwork, nil, &described); err != nil {
		return err
	}
	if l.network, err = chain.NewNetwork(described.Genesis); err != nil {
		return err
	}
	if want != (chain.Hash{}) && l.network.ID != want {
		return fmt.Errorf("%w: it serves %s, not %s", ErrWrongChain, l.network.ID, want)
	}
	return nil
}

// firstStatus asks a node that serves the right chain for its status, and sets the clock by that.
func (l *link) firstStatus(ctx context.Context, clock *chainClock) error {
	asked, began := clock.read(), uptime()
	if err := l.Call(ctx, api.MethodStatus, nil, &l.status); err != nil {
		return err
	}
	l.roundTrip = uptime() - began
	l.noteStatus(&l.status)
	clock.set(&l.status, asked)
	return nil
}

func (l *link) noteStatus(status *api.Status) {
	l.lane.Store(uint32(status.Lane))
}
