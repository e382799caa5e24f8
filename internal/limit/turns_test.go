package limit

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTurnsShortenAsMoreAreWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for others, want := range map[int64]time.Duration{0: timeSlice, 3: timeSlice, 7: timeSlice / 2, 3999: timeSlice / 1000} {
			turns := NewTurns(4)
			turns.waiting.Store(others)
			if got := time.Until(turns.Yield()); got != want || turns.waiting.Load() != others {
				t.Errorf("beside %d others, a turn of %v left %d waiting; want one of %v", others, got, turns.waiting.Load(), want)
			}
		}
	})
}
