package relay

import (
	"slices"
	"testing"

	"kestrel/chain"
)

func TestANodeThatIsBehindSkipsTheRunsThatLaterMessagesRepeat(t *testing.T) {
	in := newInbox()
	messages := []any{beginning{}, beginning{}, new(undecoded), beginning{}, new(chain.Certificate), beginning{}, new(chain.Certificate)}
	for _, message := range messages {
		in.put(t.Context(), message, 1)
	}
	var taken []int
	for i := range messages {
		if in.take(<-in.parcels) != nil {
			taken = append(taken, i)
		}
	}
	if want := []int{2, 4, 5, 6}; !slices.Equal(taken, want) {
		t.Errorf("it took messages %v, want %v", taken, want)
	}
}
