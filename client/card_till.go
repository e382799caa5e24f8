package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/internal/wait"
)

// A TapEvent is news of a tap: a receipt at a higher level, a revocation, or an error.
type TapEvent struct {
	// Tap is zero if Err is about a saved one that cannot be read.
	Tap CardTap
	Progress
	// Err is one of [Client.Pay]'s. Unless the event is Settled, the tap stays saved, and the till goes on with it.
	// If the tap is Denied, as after a *[DeniedError], the till never sends it again, and only waits for the expiry.
	Err error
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
	// taps has an *openTap for each id that is not settled.
	taps sync.Map
	// declined has the ids of the taps that are saved as such.
	declined sync.Map
}

// An openTap is a tapMachine that one goroutine drives. Its lock is never held during an event.
type openTap struct {
	mu sync.Mutex
	tapMachine
	// interrupt ends the present round with the nodes, and the pause after it.
	interrupt context.CancelFunc
	// retired says that the till has forgotten it.
	retired bool
}

// After a round that has settled nothing, a till pauses for twice as long each time.
const leastTapPause, longestTapPause = 250 * time.Millisecond, 30 * time.Second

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
		switch record, err := decodeTapRecord(id, text); {
		case err != nil:
			t.begin(func() { onEvent(TapEvent{Err: &UndecidedError{ID: id, Cause: err}}) })
		case record.state() == tapDeclined:
			t.remember(id)
		default:
			tap := t.newOpenTap(id, record)
			t.taps.Store(id, tap)
			t.begin(func() { t.finish(tap) })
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
	if err := t.add(tap); err != nil {
		return CardTap{}, fmt.Errorf("saving the tap: %w", err)
	}
	t.begin(func() { t.forgetDeclinesBefore(tap.Purchase.Expiry.Time().Add(-chain.MaxLifetime - clockTolerance)) })
	return tap, nil
}

// Close returns once the last event has, so onEvent must not call it. Taps that are not settled stay saved.
func (t *CardTill) Close() {
	t.mu.Lock()
	t.close()
	t.mu.Unlock()
	t.finishes.Wait()
}

func (t *CardTill) begin(work func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open.Err() == nil {
		t.finishes.Go(work)
	}
}

func (t *CardTill) newOpenTap(id chain.ID, record tapRecord) *openTap {
	return &openTap{tapMachine: tapMachine{tapRecord: record, id: id, store: t.store}, interrupt: func() {}}
}

// lock returns the purchase's openTap, which is gone if it is new.
func (t *CardTill) lock(id chain.ID) (tap *openTap, isNew bool) {
	for {
		tap = t.newOpenTap(id, tapRecord{})
		tap.mu.Lock()
		known, exists := t.taps.LoadOrStore(id, tap)
		if !exists {
			return tap, true
		}
		tap = known.(*openTap)
		if tap.mu.Lock(); !tap.retired {
			return tap, false
		}
		tap.mu.Unlock()
	}
}

func (t *CardTill) add(signed CardTap) error {
	tap, isNew := t.lock(signed.Purchase.ID())
	defer tap.mu.Unlock()
	err := tap.add(signed)
	if isNew {
		t.begin(func() { t.finish(tap) })
	} else if err == nil && tap.level == 0 { // A round that has a receipt must go on watching that.
		tap.interrupt()
	}
	return err
}

// finish goes to the nodes again and again, until the tap is settled.
func (t *CardTill) finish(tap *openTap) {
	for pause := leastTapPause; t.open.Err() == nil; {
		round, end := context.WithCancel(t.open)
		sent, goOn := t.beginRound(tap, end)
		if !goOn {
			end()
			return
		}
		t.follow(round, tap, sent)
		if tap.isStill(sent) && wait.For(round, pause) {
			pause = min(2*pause, longestTapPause)
		}
		end()
	}
}

func (t *CardTill) beginRound(tap *openTap, end context.CancelFunc) (toSend CardTap, goOn bool) {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	if tap.isOpen() {
		tap.interrupt = end
		return tap.taps[0], true
	}
	if tap.state() == tapDeclined {
		t.remember(tap.id)
	}
	tap.retired = true
	t.taps.Delete(tap.id)
	return CardTap{}, false
}

func (o *openTap) isOpen() bool { return o.state() != tapGone && o.state() != tapDeclined }

// isStill reports whether the next round would only repeat the last.
func (o *openTap) isStill(sent CardTap) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.isOpen() && o.taps[0].signature == sent.signature && o.taps[0].Denied == sent.Denied
}

func (t *CardTill) follow(round context.Context, tap *openTap, sent CardTap) {
	report := func(step Progress, err error) bool {
		if err == nil || round.Err() == nil || neverExecutes(err) {
			t.report(tap, tapNews{sent, step, err})
		}
		return true
	}
	if sent.Denied { // A refusal has no proof, and the expiry will.
		receipt, err := t.client.Await(round, tap.id, chain.Final)
		report(Progress{Receipt: receipt}, ofAttempt(sent.Purchase.Purchase, err))
		return
	}
	t.client.Track(round, sent, sent.Purchase)(report)
}

func (t *CardTill) report(tap *openTap, news tapNews) {
	for again := true; again; {
		var event *TapEvent
		tap.mu.Lock()
		event, again = tap.hear(news)
		tap.mu.Unlock()
		if event != nil {
			t.onEvent(*event)
			tap.mu.Lock()
			tap.told(event)
			tap.mu.Unlock()
		}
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
