package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"kestrel/chain"
)

// A TapEvent is news of a tap: a receipt at a higher level, a revocation, a restart, or an error.
type TapEvent struct {
	// Tap is zero if Err is about a saved one that cannot be read.
	Tap CardTap
	Progress
	// Err is one of [Client.Pay]'s. Unless the event is Settled, the tap stays saved. After a *[DeniedError] the till never sends it again,
	// and only waits for the expiry. After any other it tries again when it is next opened.
	Err error
	// Resumed says that the till has been opened again, and goes on with the tap. The event has no receipt. A provisional one
	// from before may have been revoked meanwhile, so stop showing it as paid. If it stands, it comes again.
	Resumed bool
	// Settled says that this is the tap's last event: a final receipt, a decline or an expiry.
	Settled bool
}

// A CardTill takes cards, and gets each tap paid after its card has left: past failed lanes and nodes, a revocation, and its own restart.
// It is safe for concurrent use.
type CardTill struct {
	client  *Client
	store   TapStore
	onEvent func(TapEvent)
	open    context.Context
	close   context.CancelFunc

	mu       sync.Mutex // keeps Close from missing a tap that is just beginning
	finishes sync.WaitGroup
	// declined has the ids of the taps that are saved as such.
	declined sync.Map
}

// OpenTill returns a till, which at once goes on with the taps that the store has.
//
// onEvent is called in order for each tap, and side by side for several. The tap waits for it, so do slow work elsewhere. A tap is forgotten only once its last event has returned.
// So an event may come again after a restart or a second tap: hand over goods once for each id.
func (c *Client) OpenTill(store TapStore, onEvent func(TapEvent)) (*CardTill, error) {
	saved, err := store.Load()
	if err != nil {
		return nil, fmt.Errorf("reading the saved taps: %w", err)
	}
	t := &CardTill{client: c, store: store, onEvent: onEvent}
	t.open, t.close = context.WithCancel(c.nodes.open)
	for id, text := range saved {
		var tap CardTap
		if err := json.Unmarshal(text, &tap); err != nil || tap.Purchase.ID() != id {
			t.finishes.Go(func() { onEvent(TapEvent{Err: &UndecidedError{ID: id, Cause: cmp.Or(err, ErrAltered)}}) })
		} else if tap.Declined {
			t.remember(id)
		} else {
			t.finishes.Go(func() { t.resume(tap) })
		}
	}
	return t, nil
}

// Take is [Client.ReadCard], but also saves the tap, and begins to pay it. The context covers only the reading.
// After an error nothing has been sent. If the store failed but kept the tap, that is paid when the till is next opened.
func (t *CardTill) Take(ctx context.Context, card Card, request chain.Request) (CardTap, error) {
	if t.open.Err() != nil {
		return CardTap{}, ErrClosed
	}
	tap, err := t.client.ReadCard(ctx, card, request)
	if err != nil {
		return CardTap{}, err
	}
	if err := t.save(tap); err != nil {
		return CardTap{}, fmt.Errorf("saving the tap: %w", err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open.Err() == nil {
		t.finishes.Go(func() { t.finish(tap) })
		t.finishes.Go(func() { t.forgetDeclinesBefore(tap.Purchase.Expiry.Time().Add(-chain.MaxLifetime - clockTolerance)) })
	}
	return tap, nil
}

// Close returns once the last event has, so onEvent must not call it. Taps that are not settled stay saved.
func (t *CardTill) Close() {
	t.mu.Lock()
	t.close()
	t.mu.Unlock()
	t.finishes.Wait()
}

func (t *CardTill) save(tap CardTap) error {
	text, err := json.Marshal(tap)
	if err != nil {
		return err
	}
	return t.store.Save(tap.Purchase.ID(), text)
}

// resume cannot know what the shop was last shown: saving that would put a write before every 'paid'.
func (t *CardTill) resume(tap CardTap) {
	t.onEvent(TapEvent{Tap: tap, Resumed: true})
	t.finish(tap)
}

func (t *CardTill) finish(tap CardTap) {
	if !tap.Denied {
		for step, err := range t.client.Track(t.open, tap, tap.Purchase) {
			// A shop that hears of a denial takes another payment. So it hears only once no restart can send this one.
			if tap.Denied = isDenied(err); !tap.Denied || t.save(tap) == nil {
				t.report(tap, step, err)
			}
		}
	}
	if tap.Denied { // A denial has no proof, and the expiry will.
		receipt, err := t.client.Await(t.open, tap.Purchase.ID(), chain.Final)
		t.report(tap, Progress{Receipt: receipt}, err)
	}
}

func (t *CardTill) report(tap CardTap, step Progress, err error) {
	settled := step.Level >= chain.Final || neverExecutes(err)
	if err != nil && !settled && t.open.Err() != nil {
		return
	}
	t.onEvent(TapEvent{Tap: tap, Progress: step, Err: err, Settled: settled})
	// If the store fails, the tap's last event comes again.
	if decline, declined := errors.AsType[*DeclinedError](err); settled && declined && isWorthAnotherTry(&decline.Receipt) {
		tap.Declined = true
		_ = t.save(tap)
		t.remember(tap.Purchase.ID())
	} else if settled {
		_ = t.store.Delete(tap.Purchase.ID())
	}
}

// remember makes the account's next tap at the request a new attempt.
func (t *CardTill) remember(declined chain.ID) {
	t.client.nodes.declines.add(declined)
	t.declined.Store(declined, nil)
}

// forgetDeclinesBefore takes a time that has passed. No tap can repeat an attempt that has expired.
func (t *CardTill) forgetDeclinesBefore(past time.Time) {
	for key := range t.declined.Range {
		if id := key.(chain.ID); id.Expiry().Time().Before(past) {
			t.declined.Delete(id)
			_ = t.store.Delete(id) // The next start finds it.
		}
	}
}
