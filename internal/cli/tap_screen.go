package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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
			s.screen.begin(id, "Finishing a saved tap.")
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
	open          map[chain.ID]*payView
	ends          map[chain.ID]error
	firstFailure  error
}

func (s *tillScreen) begin(id chain.ID, news string) {
	s.open[id] = &payView{out: s.progress, began: time.Now(), report: payReport{ID: id, Milliseconds: map[chain.Level]int64{}}}
	_, _ = fmt.Fprintf(s.progress, "%s Purchase %v\n", news, id)
}

// follow returns once every tap has ended, with the end of the one that was just tapped if there is one.
func (s *tillScreen) follow(ctx context.Context, events <-chan client.TapEvent, sale *cardSale) error {
	for len(s.open) > 0 {
		select {
		case event := <-events:
			s.show(sale.review(ctx, event))
		case <-ctx.Done():
			for id := range s.open {
				s.end(id, &client.UndecidedError{ID: id, Cause: ctx.Err()})
			}
		}
	}
	if end, known := s.ends[sale.tapped]; known {
		return end
	}
	return s.firstFailure
}

func (s *tillScreen) show(event client.TapEvent) {
	id := event.Tap.Purchase.ID()
	if undecided, ok := errors.AsType[*client.UndecidedError](event.Err); ok {
		id = undecided.ID
	}
	view := s.open[id]
	if view == nil {
		return
	}
	if event.Err == nil {
		view.step(event.Progress)
	}
	if event.Level >= chain.Final {
		view.report.ID, view.report.Receipt = event.ID, &event.Receipt
	}
	if event.Settled || event.Err != nil {
		s.end(id, event.Err)
	}
}

func (s *tillScreen) end(id chain.ID, err error) {
	report := &s.open[id].report
	s.ends[id] = report.conclude(err)
	s.firstFailure = cmp.Or(s.firstFailure, s.ends[id])
	_ = show(s.out, s.json, report, fmt.Sprintf("Purchase %v is %s\n", report.ID, report.Outcome))
	delete(s.open, id)
}
