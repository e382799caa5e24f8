package check

import (
	"fmt"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/internal/lab/history"
)

// clockHold is how long chain time holds its course after the validators' clocks jump.
const clockHold = 3 * time.Second

// clocks lists, in order, the moments at which the time of a majority of the validators jumped.
// It is empty if only a minority was ever wrong, and then it excuses nothing.
type clocks []jump

// A jump is between two offsets from the clients' time.
type jump struct {
	at            time.Time
	before, after time.Duration
}

// readClocks takes the wrong clocks out of the faults, where they would excuse far more than they explain.
func (c *checker) readClocks() error {
	var wrong []*history.Fault
	var edges []time.Time
	for _, f := range c.faults {
		if (f.Do == history.DoClock) != (f.Offset != 0) {
			return fmt.Errorf("the fault %q of %v: a %q needs an offset, and no other may have one", f.Do, f.Nodes, history.DoClock)
		}
		if f.Do == history.DoClock {
			wrong, edges = append(wrong, f), append(edges, f.From, f.Until)
		}
	}
	c.faults = slices.DeleteFunc(c.faults, func(f *history.Fault) bool { return f.Do == history.DoClock })
	slices.SortFunc(edges, time.Time.Compare)
	var offset time.Duration
	for _, at := range edges {
		if next := c.majorityOffset(wrong, at); next != offset {
			c.clocks, offset = append(c.clocks, jump{at, offset, next}), next
		}
	}
	return nil
}

// majorityOffset returns how far a majority of the validators' clocks are all ahead, or all behind.
func (c *checker) majorityOffset(wrong []*history.Fault, at time.Time) time.Duration {
	offsets := make([]time.Duration, c.network.Size())
	for _, f := range wrong {
		if at.Before(f.From) || !f.Until.IsZero() && !at.Before(f.Until) {
			continue
		}
		for i := range offsets {
			if slices.Contains(f.Nodes, fmt.Sprint("v", i)) {
				offsets[i] = time.Duration(f.Offset)
			}
		}
	}
	slices.Sort(offsets)
	reached, notPassed := offsets[len(offsets)-c.network.Quorum()], offsets[c.network.Quorum()-1]
	return max(reached, 0) + min(notPassed, 0)
}

// extremes returns the least and the greatest offset that chain time may have had during an exchange, counting none as one.
func (c clocks) extremes(e history.Exchange) (least, greatest time.Duration) {
	for i, j := range c {
		if !j.at.After(e.Answered) && (i == len(c)-1 || e.Asked.Before(c[i+1].at.Add(clockHold))) {
			least, greatest = min(least, j.after), max(greatest, j.after)
		}
	}
	return least, greatest
}

// earliest returns the earliest chain time that an answer can have gone by.
func (c clocks) earliest(e history.Exchange) time.Time {
	least, _ := c.extremes(e)
	return e.Asked.Add(least)
}

// reached returns how far chain time must have come by a moment. A jump back excuses no halt before it.
func (c clocks) reached(at time.Time) time.Time {
	reached := c.earliest(history.Exchange{Asked: at, Answered: at})
	for _, j := range c {
		if left := j.at.Add(min(j.before, 0)); j.at.Before(at) && left.After(reached) {
			reached = left
		}
	}
	return reached
}

// latest returns the latest chain time that a refusal can have gone by.
// A no for a whole purchase goes by the final blocks, whose time is not set back with the clocks.
func (c clocks) latest(e history.Exchange, scope api.Scope) time.Time {
	_, greatest := c.extremes(e)
	latest := e.Answered.Add(greatest)
	for _, j := range c {
		left := j.at.Add(clockHold)
		if scope == api.ScopePurchase && left.Before(e.Answered) && left.Add(j.before).After(latest) {
			latest = left.Add(j.before)
		}
	}
	return latest
}

// unsettled reports whether a jump may be the cause of an upset. After a jump back, the chain waits for the clocks.
func (c clocks) unsettled(at time.Time, recovery time.Duration) bool {
	return slices.ContainsFunc(c, func(j jump) bool {
		return at.After(j.at.Add(-foresight)) && at.Before(j.at.Add(clockHold+max(j.before-j.after, 0)+recovery))
	})
}

// skipped returns how much of a span of chain time was jumped over.
func (c clocks) skipped(from, until time.Time) (total time.Duration) {
	for _, j := range c {
		if j.after > j.before && until.After(j.at.Add(j.before)) && from.Before(j.at.Add(clockHold+j.after)) {
			total += j.after - j.before
		}
	}
	return total
}
