package client

import (
	"context"

	"kestrel/api"
	"kestrel/internal/retry"
)

// A standby is a follower's second subscription, on a connection of its own: see [retry.Standby]. Its methods do nothing if it is nil.
type standby struct {
	node   int
	events chan api.Event
	stop   context.CancelFunc
	// opened is closed once link and subscription are set, or have failed to be.
	opened       chan struct{}
	link         *link
	subscription uint64
}

// compare ends the visit if the standby has outrun the node, and replaces the standby when that is due. So many of the node's events are unread.
func (f *follower) compare(ctx context.Context, l *link, unread int) error {
	if f.noteBytes(l); unread == 0 {
		if node, outrun := f.lookout.Outrun(uptime()); outrun {
			f.Node = node
			return errMoved
		}
	}
	if node, renew := f.lookout.Standby.Renew(uptime()); renew {
		f.standby.close()
		f.standby = f.nodes.standBy(ctx, node, retry.StandbyParams(f.params), f.asks)
	}
	return nil
}

// connect returns a connection of its own to the follower's node. If the standby is there, it takes over that one's.
func (f *follower) connect(ctx context.Context) (*link, error) {
	second := f.standby
	f.standby = nil
	if l := second.handOver(f.Node); l != nil {
		return l.useFor(ctx), nil
	}
	second.close()
	f.nodes.offerPlace(f.Node)
	return f.nodes.dial(ctx, f.Node)
}

// standBy opens a standby in the background. A failure only shows in its silence. With shared, it first makes the client's shared connection.
func (p *pool) standBy(ctx context.Context, node int, params api.SubscribeParams, shared bool) *standby {
	s := &standby{node: node, events: make(chan api.Event), opened: make(chan struct{})}
	ctx, s.stop = context.WithCancel(asSpare(ctx, true))
	go func() {
		defer close(s.opened)
		if shared {
			if _, err := p.link(ctx, node); err != nil {
				return
			}
		}
		l, err := p.dial(ctx, node)
		if err != nil {
			return
		}
		if opened, err := p.subscribe(ctx, l, params, s.events); err != nil || l.isLeftBehind(p.known.network(), opened.AsOf.Seq, opened.AsOf.Stale) {
			s.stop()
			l.Close()
		} else {
			s.link, s.subscription = l, opened.Subscription
		}
	}()
	return s
}

func (s *standby) heard() <-chan api.Event {
	if s == nil {
		return nil
	}
	return s.events
}

// handOver ends the subscription and returns its connection, if that is open and leads to the node.
func (s *standby) handOver(node int) *link {
	if s == nil || s.node != node {
		return nil
	}
	select {
	case <-s.opened:
	default:
		return nil
	}
	if s.link == nil || s.link.Err() != nil {
		return nil
	}
	s.stop()
	s.link.Unsubscribe(s.subscription)
	return s.link
}

func (s *standby) close() {
	if s == nil {
		return
	}
	s.stop()
	go func() {
		if <-s.opened; s.link != nil {
			s.link.Close()
		}
	}()
}
