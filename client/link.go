package client

import (
	"context"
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
func (l *link) identify(ctx context.Context) error {
	var described api.Network
	err := l.Call(ctx, api.MethodNetwork, nil, &described)
	if hasCode(err, api.CodeSuccessor) {
		err = l.waitOutRate(ctx, func() error { return l.Call(ctx, api.MethodNetwork, api.NetworkParams{Successor: true}, &described) })
	}
	if err == nil {
		l.network, err = chain.NewNetwork(described.Genesis)
	}
	return err
}

// subscribe sends the events to a channel until the context ends.
func (l *link) subscribe(ctx context.Context, params api.SubscribeParams, patience time.Duration, events chan<- api.Event) (api.Subscription, error) {
	opening, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return l.Subscribe(opening, params, func(event api.Event) {
		select {
		case events <- event:
		case <-ctx.Done():
		}
	})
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
