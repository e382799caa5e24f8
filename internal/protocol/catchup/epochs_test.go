package catchup

import (
	"slices"
	"testing"
	"time"

	"kestrel/chain"
)

func TestPeersInALaterEpochAreAskedInTurnAfterAGrace(t *testing.T) {
	var asker EpochAsker
	var asked []chain.Validator
	var times []time.Duration
	for now := time.Duration(0); now < epochGrace+3*epochInterval; now += time.Millisecond {
		if peer, ok := asker.Next(now, []chain.Validator{2, 5}); ok {
			asked, times = append(asked, peer), append(times, now)
		}
	}
	if !slices.Equal(asked, []chain.Validator{2, 5, 2}) || times[0] != epochGrace {
		t.Errorf("it asked %v at %v", asked, times)
	}
}
