package client

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"

	"kestrel/chain"
)

// A brittleStore holds one tap.
type brittleStore struct {
	text  []byte
	fails bool
}

func (s *brittleStore) Save(_ chain.ID, text []byte) error {
	if s.fails {
		return os.ErrPermission
	}
	s.text = text
	return nil
}

func (s *brittleStore) Delete(id chain.ID) error { return s.Save(id, nil) }

func (*brittleStore) Load() (map[chain.ID][]byte, error) { return nil, errors.ErrUnsupported }

// A tapCase plays one case of testdata/taps.txt.
type tapCase struct {
	t       *testing.T
	cards   map[string]CardTap
	store   brittleStore
	machine tapMachine
}

// twoCards returns taps of one purchase, as testdata/two-taps.json has them for every library.
func twoCards(t testing.TB) (cards map[string]CardTap) {
	text, err := os.ReadFile("testdata/two-taps.json")
	if err := errors.Join(err, json.Unmarshal(text, &cards)); err != nil {
		t.Fatal(err)
	}
	return cards
}

func TestATillPlaysTheRecordedCasesOfTaps(t *testing.T) {
	text, err := os.ReadFile("testdata/taps.txt")
	cases, cards := strings.Split(string(text), "\ncase ")[1:], twoCards(t)
	if len(cases) < 20 {
		t.Fatalf("%d cases: %v", len(cases), err)
	}
	for _, recorded := range cases {
		lines := strings.Split(strings.TrimSpace(recorded), "\n")
		c := &tapCase{t: t, cards: cards}
		c.restart()
		for _, line := range lines[1:] {
			columns := strings.Split(line, "|")
			heard := strings.Join(c.play(strings.Fields(columns[0])), " ")
			if heard != strings.TrimSpace(columns[1]) || c.state() != strings.TrimSpace(columns[2]) {
				t.Errorf("%s, at %q: the shop heard %q, and the state is %s", lines[0], line, heard, c.state())
				break
			}
		}
	}
}

func (c *tapCase) restart() {
	c.machine = tapMachine{id: c.cards["a"].Purchase.ID(), store: &c.store}
	if c.store.text != nil {
		var err error
		if c.machine.tapRecord, err = decodeTapRecord(c.machine.id, c.store.text); err != nil {
			c.t.Fatal(err)
		}
	}
}

func (c *tapCase) state() string {
	if c.machine.state() != tapSending {
		return map[tapState]string{tapGone: "gone", tapShown: "shown", tapRefused: "refused", tapDeclined: "declined"}[c.machine.state()]
	} else if c.machine.taps[0].Card == c.cards["a"].Card {
		return "sending a"
	}
	return "sending b"
}

func (c *tapCase) play(words []string) (heard []string) {
	switch words[0] {
	case "card":
		if c.machine.add(c.cards[words[1]]) != nil {
			return []string{"error"}
		}
	case "store":
		c.store.fails = words[1] == "fails"
	case "restart":
		c.restart()
	case "crash":
		event, _ := c.machine.hear(c.news(words[1:]))
		c.restart()
		return []string{nameOfTapEvent(event)}
	default:
		till := CardTill{onEvent: func(event TapEvent) { heard = append(heard, nameOfTapEvent(&event)) }}
		tap := &openTap{tapMachine: c.machine}
		till.report(tap, c.news(words))
		c.machine = tap.tapMachine
	}
	return heard
}

func (c *tapCase) news(words []string) (news tapNews) {
	last := words[len(words)-1]
	receipt := Receipt{Level: chain.Provisional, Proof: new(chain.ReceiptProof)}
	receipt.Proof.Headers = []chain.Header{{Hash: chain.Hash{last[0]}}}
	receipt.Purchase, receipt.Outcome = c.cards["a"].Purchase.Purchase, chain.Paid
	switch words[0] {
	case "revoked":
		news.step.Revoked = &receipt
	case "refused":
		news.sent, news.err = c.cards[last], &DeniedError{Reason: chain.OverBudget}
	case "declined":
		news.err = &DeclinedError{Receipt: receipt}
	case "expired":
		news.err = ErrExpired
	case "unknown":
		news.err = &UndecidedError{Cause: ErrStale}
	case "ended":
		news.err = &UndecidedError{Cause: new(EndedError)}
	default:
		if err := receipt.Level.UnmarshalText([]byte(words[0])); err != nil {
			c.t.Fatal(err)
		}
		news.step.Receipt = receipt
	}
	return news
}

func nameOfTapEvent(event *TapEvent) string {
	switch {
	case event.Revoked != nil:
		return "revoked"
	case event.Err == nil:
		return event.Level.String()
	case errors.Is(event.Err, ErrDeclined):
		return "declined"
	case errors.Is(event.Err, ErrExpired):
		return "expired"
	case errors.Is(event.Err, ErrEnded):
		return "ended"
	case isDenied(event.Err) && event.Tap.Denied:
		return "refused"
	}
	return "unknown"
}

func FuzzSavedTapRecord(f *testing.F) {
	cards := twoCards(f)
	id := cards["a"].Purchase.ID()
	for _, r := range []tapRecord{{taps: []CardTap{cards["a"]}}, {[]CardTap{cards["a"], cards["b"]}, new(Receipt)}} {
		text, _ := r.encode()
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		r, err := decodeTapRecord(id, text)
		if err != nil {
			return
		}
		for _, tap := range r.taps {
			if tap.Purchase.Purchase != cards["a"].Purchase.Purchase || tap.check() != nil {
				t.Errorf("it reads a tap that no card has signed: %+v", tap)
			}
		}
		(&tapMachine{tapRecord: r, store: new(brittleStore)}).hear(tapNews{err: ErrExpired})
	})
}
