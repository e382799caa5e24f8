package chain

import (
	"encoding/json"
	"testing"
)

func TestEveryReasonSurvivesBytesAndJSONAndHasALeafOfItsOwn(t *testing.T) {
	leaves := map[Hash]bool{}
	for n := range 256 {
		sent, read, parsed := Receipt{Outcome: Declined, Reason: Reason(n)}, Receipt{}, Receipt{}
		d := NewDecoder(sent.AppendResult(nil))
		read.ReadResult(d)
		text, _ := json.Marshal(sent)
		if err := json.Unmarshal(text, &parsed); err != nil || d.Finish() != nil || read != sent || parsed != sent || leaves[sent.Leaf()] {
			t.Fatalf("reason %d became %d in bytes (%v), and %d in JSON (%v)", n, read.Reason, d.Finish(), parsed.Reason, err)
		}
		leaves[sent.Leaf()] = true
	}
}

func TestALaterVersionsReasonIsKnownByItsNumber(t *testing.T) {
	for text, want := range map[string]Reason{"card_blocked_200": 200, "card_blocked": 0, "card_blocked_256": 0, "card_blocked_1": 0, "reason_0": 0, "200": 0} {
		var got Reason
		if err := got.UnmarshalText([]byte(text)); got != want || (err == nil) != (want != 0) {
			t.Errorf("%s: got %d (%v), want %d", text, got, err, want)
		}
	}
}

func TestAResultHasOneEncoding(t *testing.T) {
	for _, data := range [][]byte{{0}, {5}, {10}, {10, 15}, {8, 16}, {13, 16}, {26, 16}} {
		d := NewDecoder(data)
		if new(Receipt).ReadResult(d); d.Finish() == nil {
			t.Errorf("% x was read", data)
		}
	}
}
