package cli

import (
	"cmp"
	"context"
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
	for id := range taps {
		s.screen.begin(id, "Finishing a saved tap.")
	}
	return taps, err
}

func (s screenedStore) Save(id chain.ID, tap []byte) error {
	s.screen.begin(id, "The card has left.")
	return s.TapFolder.Save(id, tap)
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
func (s *tillScreen) follow(ctx context.Context, events <-chan client.TapEvent, tapped chain.ID) error {
	for len(s.open) > 0 {
		select {
		case event := <-events:
			s.show(event)
		case <-ctx.Done():
			for id := range s.open {
				s.end(id, &client.UndecidedError{ID: id, Cause: ctx.Err()})
			}
		}
	}
	if end, known := s.ends[tapped]; known {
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
		view.report.Receipt = &event.Receipt
	}
	if event.Settled || event.Err != nil {
		s.end(id, event.Err)
	}
}

func (s *tillScreen) end(id chain.ID, err error) {
	report := &s.open[id].report
	s.ends[id] = report.conclude(err)
	s.firstFailure = cmp.Or(s.firstFailure, s.ends[id])
	_ = show(s.out, s.json, report, fmt.Sprintf("Purchase %v is %s\n", id, report.Outcome))
	delete(s.open, id)
}
