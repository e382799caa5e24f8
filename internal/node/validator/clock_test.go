package validator

import (
	"testing"
	"time"

	"kestrel/internal/protocol/consensus"
)

// Nanoseconds since 1970 fit in 64 bits only from 1678 to 2262.
func TestAWallClockThatIsCenturiesOffKeepsItsDirection(t *testing.T) {
	const century = 100 * 365 * 24 * time.Hour
	view := consensus.View{ClockRunning: true, ChainOffset: century / 2}
	for year, direction := range map[int]time.Duration{1: -1, 1500: -1, 1700: -1, 2163: 1, 2300: 1, 2600: 1, 9999: 1} {
		n := &node{steady: func() time.Duration { return time.Second }}
		n.WallClock = func() time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }
		if wall, off := n.now().Wall, n.clockError(view); wall/century*direction < 1 || off/century*direction < 1 {
			t.Errorf("in the year %d the core is told %v since 1970, and the clock's error is %v", year, wall, off)
		}
	}
}
