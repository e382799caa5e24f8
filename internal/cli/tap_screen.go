package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/client"
)

// A shownCard prints all that passes between a till and a card.
type shownCard struct {
	client.Card
	out io.Writer
}

func (c shownCard) Transmit(command []byte) ([]byte, error) {
	_, _ = fmt.Fprintf(c.out, "till > %X\n", command)
	response, err := c.Card.Transmit(command)
	_, _ = fmt.Fprintf(c.out, "card < %X\n", response)
	return response, err
}

// A screenedStore tells the screen which taps to wait for.
type screenedStore struct {
	client.TapFolder
	screen *tillScreen
}

func (s screenedStore) Load() (map[chain.ID][]byte, error) {
	taps, err := s.TapFolder.Load()
	for id, text := range taps {
		var tap client.CardTap
		switch err := json.Unmarshal(text, &tap); {
		case err == nil && tap.Declined && tap.Purchase.ID() == id: // It has no more events.
		case err != nil || !tap.Denied || time.Now().After(id.Expiry().Time()):
			s.screen.begin(id, tap.Purchase, "Finishing a saved tap.")
		default: // Only its expiry can settle a denied tap, so a later run does that.
			delete(taps, id)
		}
	}
	return taps, err
}

// A tillScreen shows each tap as 'kestrel pay' shows a payment.
type tillScreen struct {
	out, progress io.Writer
	json          bool
	currency      string
	// ended has a value whenever a tap has ended.
	ended chan struct{}

	mu   sync.Mutex
	open map[chain.ID]*payView
	ends []tapEnd
}

type tapEnd struct {
	id       chain.ID
	purchase chain.Purchase
	err      error
}

func newTillScreen(out io.Writer, asJSON bool, currency string) *tillScreen {
	s := &tillScreen{out: out, progress: out, json: asJSON, currency: currency, ended: make(chan struct{}, 1), open: map[chain.ID]*payView{}}
	if asJSON {
		s.progress = io.Discard
	}
	return s
}

func (s *tillScreen) begin(id chain.ID, purchase client.Purchase, news string) {
	s.open[id] = &payView{out: s.progress, began: time.Now(), purchase: purchase, report: payReport{ID: id, Milliseconds: map[chain.Level]int64{}}}
	_, _ = fmt.Fprintf(s.progress, "%s Purchase %v\n", news, id)
}

// await returns once every tap has ended, or the context has.
func (s *tillScreen) await(ctx context.Context) {
	for s.isBusy() && ctx.Err() == nil {
		select {
		case <-s.ended:
		case <-ctx.Done():
		}
	}
}

func (s *tillScreen) isBusy() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.open) > 0
}

// giveUp is for when the till has closed.
func (s *tillScreen) giveUp(cause error) {
	for id := range s.open {
		s.end(id, &client.UndecidedError{ID: id, Cause: cause})
	}
}

func (s *tillScreen) show(id chain.ID, event client.TapEvent) {
	if s.open[id] == nil && !event.Settled {
		return
	} else if s.open[id] == nil { // It was left undecided, and the till will now forget it.
		s.begin(id, event.Tap.Purchase, "An open tap is settled.")
	}
	view := s.open[id]
	if event.Err == nil {
		view.step(event.Progress)
	}
	if event.Level >= chain.Final {
		view.report.ID, view.report.Receipt = event.ID, &event.Receipt
	}
	if event.Level >= chain.Final || event.Err != nil {
		s.end(id, event.Err)
	}
}

func (s *tillScreen) end(id chain.ID, err error) {
	view := s.open[id]
	report, purchase := &view.report, view.purchase.Purchase
	s.ends = append(s.ends, tapEnd{id, purchase, report.conclude(err)})
	outcome := report.Outcome
	if err == nil {
		outcome = successWord(&purchase)
	}
	_ = show(s.out, s.json, report, fmt.Sprintf("Purchase %v is %s\n", report.ID, outcome))
	delete(s.open, id)
	select {
	case s.ended <- struct{}{}:
	default:
	}
}
