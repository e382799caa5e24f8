package load

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/client"
	"kestrel/internal/lab/history"
)

// A subscriber is one recorded sequence of events, which it carries from node to node with its cursor.
type subscriber struct {
	number  uint32
	history *history.Writer
	handle  func(event *api.Event, arrived time.Time)
	// began is set once it has had an event.
	began atomic.Bool

	mu     sync.Mutex
	params api.SubscribeParams
	// delivery is that of the event which it is handling.
	delivery delivery
	// opened, if set, is told the seq that a node had reached when it opened a subscription.
	opened func(seq uint64)
}

// A delivery is how an event came.
type delivery struct {
	// The subscription at node was opened at since. Before that, the subscriber was at left.
	node, left string
	since      time.Time
	// spread is from its first byte to its last, and unread from then until it was handled.
	spread, unread time.Duration
}

func (l *Load) newSubscriber(params api.SubscribeParams, handle func(*api.Event, time.Time)) *subscriber {
	s := &subscriber{number: l.subscribers.Add(1) - 1, history: l.history, params: params}
	s.handle = func(event *api.Event, arrived time.Time) {
		if event.Type == api.EventFinal {
			l.tally.final(event.Position.Block, l.since(arrived))
		}
		handle(event, arrived)
	}
	return s
}

// follow subscribes at a node, and handles its events until the subscription or the context ends.
func (s *subscriber) follow(ctx context.Context, n *node) {
	if conn := n.conn(0); conn != nil {
		s.followOn(ctx, n, conn)
	}
}

// visit is follow on a connection that ends with the subscription, as in the shipped clients. On a shared one,
// megabytes of events that the node had already written would still cross the link after the subscriber had left.
func (s *subscriber) visit(ctx context.Context, n *node) {
	if conn, err := n.open(ctx, client.DialWith); err == nil {
		s.followOn(ctx, n, conn)
		conn.Close()
	}
}

// followOn is follow on a given connection to the node.
func (s *subscriber) followOn(ctx context.Context, n *node, conn *connection) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The lock holds back the first events until the subscription is on record.
	s.mu.Lock()
	record := history.Subscribed{Exchange: n.exchange(time.Now(), time.Time{}), Subscriber: s.number, Params: s.params}
	result, err := conn.Subscribe(ctx, s.params, func(event api.Event) {
		arrived := time.Now()
		s.mu.Lock()
		defer s.mu.Unlock()
		if ctx.Err() != nil {
			return
		}
		s.history.Write(history.NewEvent(s.number, arrived, &event))
		if event.Type == api.EventEnded {
			cancel()
			return
		}
		if s.params.Cursor, s.delivery.unread = event.Cursor, conn.wire.sinceArrival(arrived); !conn.shared {
			s.delivery.spread = conn.wire.takeSpread()
		}
		s.began.Store(true)
		s.handle(&event, arrived)
	})
	if err != nil {
		cancel()
		s.mu.Unlock()
		return
	}
	record.Answered, record.Result, s.params.Cursor = time.Now(), result, result.Cursor
	conn.wire.takeSpread() // The earlier bytes were of no event of this subscription's.
	s.delivery = delivery{node: n.Name, left: s.delivery.node, since: record.Answered}
	if s.opened != nil {
		s.opened(result.AsOf.Seq)
	}
	s.history.Write(&record)
	s.mu.Unlock()

	select {
	case <-ctx.Done():
	case <-conn.Done():
	}
	// Once this has the lock, no event is being handled, and no more will be.
	s.mu.Lock()
	cancel()
	s.history.Write(&history.Unsubscribed{Subscriber: s.number, At: time.Now()})
	s.mu.Unlock()
	conn.Unsubscribe(result.Subscription)
}
