package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"kestrel/api"
)

// Follow yields a subscription's events, each once and in order, for as long as the
// loop runs. When a node fails, falls silent, goes stale or skips a partial block,
// it carries on from the same place at another. To carry on after a restart, save an
// event's Cursor together with what the event caused, and pass it in params.
//
// Events have no proofs: confirm a payment with Await before handing over goods.
// While no current node is in reach it yields heartbeats with Stale set. A revocation lists
// every receipt that this loop yielded and that it takes back; it is only Incomplete
// if it reaches back to before the loop began.
//
// If no node in reach has what follows the cursor, it yields an api.EventReset
// together with [ErrReset]. A loop that has dealt with the gap may go on.
//
// It ends with an error when the context does, or if the parameters are wrong.
func (c *Client) Follow(ctx context.Context, params api.SubscribeParams) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		f := &follower{tour: c.tour(), params: params, yield: yield}
		for {
			err := f.visit(ctx)
			if errors.Is(err, errLoopEnded) || ctx.Err() == nil && f.laps() > 0 && !f.warn() {
				return
			}
			if err := f.recover(ctx, err); err != nil {
				yield(api.Event{}, err)
				return
			}
		}
	}
}

// ErrReset means that a subscription has a gap. Payments up to the event's position may have been
// missed, and a receipt that was not locked may or may not have survived: no later event speaks for it.
// The event lists those that this loop yielded, and is Incomplete if an earlier loop may have yielded others.
var ErrReset = errors.New("the nodes' history does not go back to the cursor")

var (
	errLoopEnded = errors.New("the loop ended")
	errSilent    = errors.New("the node fell silent")
	errPruned    = errors.New("the node's history does not go back to the cursor")
)

type follower struct {
	tour
	// params.Cursor is always that of the last event yielded.
	params api.SubscribeParams
	yield  func(api.Event, error) bool
	trail  trail
	stale  bool // as last yielded
}

// visit follows one node for as long as it serves. The connection is its own,
// so a slow loop holds up nothing but this subscription.
func (f *follower) visit(ctx context.Context) error {
	l, err := f.client.dial(ctx, f.node)
	if err != nil {
		return err
	}
	defer l.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	events := make(chan api.Event, 16)
	if err := f.subscribe(ctx, l, events); err != nil {
		return err
	}
	patience := f.client.config.Patience
	if f.params.Quiet {
		patience += time.Second // the time between its heartbeats
	}
	for err == nil {
		select {
		case event := <-events:
			err = f.take(event)
		case <-time.After(patience):
			err = errSilent
		case <-l.Done():
			err = l.Err()
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (f *follower) subscribe(ctx context.Context, l *link, events chan<- api.Event) error {
	opening, cancel := context.WithTimeout(ctx, f.client.config.Patience)
	defer cancel()
	opened, err := l.Subscribe(opening, f.params, func(event api.Event) {
		select {
		case events <- event:
		case <-ctx.Done():
		}
	})
	if err == nil && f.params.Cursor == "" {
		f.params.Cursor, f.params.FromSeq = opened.Cursor, 0
	}
	return err
}

func (f *follower) take(event api.Event) error {
	switch alone := len(f.client.links) == 1; {
	case event.Type == api.EventEnded && event.Error != nil:
		return event.Error
	case event.Type == api.EventReset && f.failures < len(f.client.links)-1:
		return errPruned
	case event.Stale && !alone && (event.Type == api.EventHeartbeat || f.laps() == 0):
		// Once all nodes have been tried, a stale one's events are better than none.
		return ErrStale
	}
	if err := f.trail.extend(&event); err != nil {
		return err
	}
	if !event.Stale {
		f.failures = 0
	}
	f.params.Cursor, f.stale = event.Cursor, event.Stale
	var gap error
	if event.Type == api.EventReset {
		gap = fmt.Errorf("%w: it starts after block %d", ErrReset, event.Position.Block)
	}
	if !f.yield(event, gap) {
		return errLoopEnded
	}
	return nil
}

// warn tells the loop, once, that it is no longer hearing from the chain.
func (f *follower) warn() (goOn bool) {
	if f.stale {
		return true
	}
	f.stale = true
	return f.yield(api.Event{Type: api.EventHeartbeat, Position: f.trail.head, Cursor: f.params.Cursor, Stale: true}, nil)
}
