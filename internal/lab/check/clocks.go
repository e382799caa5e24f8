package check

import (
	"fmt"
	"slices"

	"kestrel/internal/lab/history"
)

// discardClockFaults takes wrong clocks out of the faults that can excuse something. On a running
// chain, chain time follows elapsed time whatever the wall clocks do, so they must do no harm at all.
func (c *checker) discardClockFaults() error {
	for _, f := range c.faults {
		if (f.Do == history.DoClock) != (f.Offset != 0) {
			return fmt.Errorf("the fault %q of %v: a %q needs an offset, and no other may have one", f.Do, f.Nodes, history.DoClock)
		}
	}
	c.faults = slices.DeleteFunc(c.faults, func(f *history.Fault) bool { return f.Do == history.DoClock })
	return nil
}
