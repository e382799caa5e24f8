package retry

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

func TestABacklogsAgeCountsOnlyTheHaltsThatFollowedIt(t *testing.T) {
	// The subscriber had partial block 99 in slot 20. It is back 3.3 s later, and the chain has stood for 1.5 s of those.
	head := api.AsOf{Position: chain.Position{Seq: 117, Part: 2}}
	for name, c := range map[string]struct {
		slot chain.Slot
		old  bool
	}{"before the halt": {20, true}, "after the halt": {23, false}, "at a node that tells no slots": {0, false}} {
		var pace Pace
		pace.Opened(head, 27, time.Minute)
		pace.Dated(chain.Position{Seq: 100, Part: 5}, c.slot)
		if old, _ := pace.Heard(100, false, time.Minute); old != c.old {
			t.Errorf("%s: old is %v", name, old)
		}
	}
}
