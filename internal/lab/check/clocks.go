package check

import (
	"fmt"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// A hostClock converts between chain time and the clock that gave a history's times. The offset is the one
// measured at the run's start, so a chain whose time departs from elapsed time afterwards is not excused.
type hostClock struct{ chainAhead time.Duration }

func clockOf(run *history.Run) hostClock { return hostClock{time.Duration(run.ChainAhead)} }

func (c hostClock) slotAt(t time.Time) chain.Slot     { return chain.SlotAt(t.Add(c.chainAhead)) }
func (c hostClock) startOf(slot chain.Slot) time.Time { return slot.Start().Add(-c.chainAhead) }
func (c hostClock) expiryOf(id chain.ID) time.Time    { return id.Expiry().Time().Add(-c.chainAhead) }

// discardHarmlessFaults takes wrong clocks and stalls out of the faults that can excuse something. On a running chain, chain time
// follows elapsed time whatever the wall clocks do, and a stalled node is only a slow one. So they must do no harm at all.
func (c *checker) discardHarmlessFaults() error {
	for _, f := range c.faults {
		if (f.Do == history.DoClock) != (f.Offset != 0) {
			return fmt.Errorf("the fault %q of %v: a %q needs an offset, and no other may have one", f.Do, f.Nodes, history.DoClock)
		}
	}
	c.faults = slices.DeleteFunc(c.faults, func(f *history.Fault) bool {
		return f.Do == history.DoClock || f.Do == history.DoStall || f.Do == history.DoOmit
	})
	return nil
}
