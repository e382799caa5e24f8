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
	// The first status was asked for at askedStatus. roundTrip is what that or a handshake took.
	askedStatus instant
	roundTrip   time.Duration
	// askingEpochs is held by the one caller that is asking this node for proofs of epochs.
	askingEpochs chan struct{}
	// epoch is the latest that the node is known to have reached.
	epoch atomic.Uint32
	// side has the epochs that a node of an ended chain has proven: see sideOf.
	side atomic.Pointer[chain.Network]
	// announced says that such a node has been given the successor's genesis.
	announced  atomic.Bool
	announcing singleFlight
	// final is the anchor of the latest final block that the node has given.
	final       atomic.Pointer[chain.Anchor]
	askingFinal singleFlight
	askingTime  singleFlight
	// line is held by the first of the purchases that wait for room: see waitInLine.
	line  chan struct{}
	place place
	// glance is the latest answer to glanceAt, and glancing says that another is awaited.
	glance   atomic.Pointer[glance]
	glancing atomic.Bool
	// sentAhead is set until a pursuit has taken it over.
	sentAhead atomic.Pointer[sendAhead]
}

// introduce asks for the node's genesis and status. It derives the chain id from that genesis, so the id vouches for the validators' keys.
func (l *link) introduce(ctx context.Context, readClocks func() instant, payment *chain.Payment, putOff func()) (err error) {
	var described api.Network
	awaitNetwork := l.ahead(ctx, putOff, func() pendingCall { return l.begin(api.MethodNetwork, nil, &described, func() {}) })
	awaitStatus := l.ahead(ctx, putOff, func() pendingCall {
		began := uptime()
		l.askedStatus = readClocks()
		return l.begin(api.MethodStatus, nil, &l.status, func() { l.roundTrip = max(l.roundTrip, uptime()-began) })
	})
	if payment != nil {
		l.sentAhead.Store(beginAhead(l.Conn, payment))
	}
	go l.read() // The answers may be there already: see api.GreetingSubprotocol.
	if err = awaitNetwork(); hasCode(err, api.CodeSuccessor) {
		err = l.waitOutRate(ctx, func() error { return l.Call(ctx, api.MethodNetwork, api.NetworkParams{Successor: true}, &described) })
	}
	if err == nil {
		l.network, err = chain.NewNetwork(described.Genesis)
	}
	if err == nil {
		err = awaitStatus()
	}
	l.noteStatus(&l.status)
	return err
}

// ahead begins a call now, and returns the wait for it, which begins it again while it is rate_limited.
func (l *link) ahead(ctx context.Context, putOff func(), begin func() pendingCall) (await func() error) {
	pending := begin()
	return func() error {
		return l.waitOutRate(ctx, func() error {
			if pending == nil {
				pending = begin()
			}
			err := pending(ctx)
			if pending = nil; isRateLimited(err) {
				putOff()
			}
			return err
		})
	}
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

func (l *link) noteStatus(status *api.Status) {
	l.lane.Store(uint32(status.Lane))
}
