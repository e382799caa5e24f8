package validator

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/protocol/health"
)

func TestAStallIsToldOnceWhoeverWakesFirst(t *testing.T) {
	const stopped, woke = time.Second, 2 * time.Second
	for _, watchFirst := range []bool{false, true} {
		var w stallWatch
		w.look(stopped - lookInterval)
		if w.look(stopped); watchFirst {
			w.look(woke)
		}
		got := w.take(woke)
		w.look(woke)
		if !slices.Equal(got, []health.Stall{{From: stopped + lookInterval/2, To: woke}}) || len(w.take(woke+lookInterval)) > 0 {
			t.Errorf("got %v", got)
		}
	}
}
