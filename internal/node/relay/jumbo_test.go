package relay

import (
	"testing"
	"time"
)

func TestJumboFramesAreBlamedOnlyForAStallOnAnUnprovenPath(t *testing.T) {
	for _, test := range []struct {
		name    string
		size    int
		silence time.Duration
		blamed  bool
	}{
		{"left for a nearer neighbour", 300, 50 * time.Millisecond, false},
		{"stalled at the first large message", 300, time.Second, true},
		{"the neighbour froze after large messages", 100_000, time.Second, false},
	} {
		var witness jumboWitness
		witness.hear(time.Minute, test.size)
		if blamed := witness.accuses(time.Minute + test.silence); blamed != test.blamed {
			t.Errorf("%s: blamed is %v", test.name, blamed)
		}
	}
}
