package consensus

import (
	"cmp"
	"slices"
	"time"
)

const (
	// clockTolerance is how far apart clocks may be and still agree.
	clockTolerance = 200 * time.Millisecond
	// jumpPatience is how long chain time holds its course against the wall clocks. It
	// outlasts our oldest reading of them, since readings from different moments
	// can make a majority of clocks seem wrong that never were at once.
	jumpPatience = 3 * time.Second
	// For the same reason, an agreement that ends within fleeting may never have been.
	fleeting = 2 * silenceLimit
)

// A clock keeps chain time: our steady clock, set by the live validators' wall clocks.
type clock struct {
	// offset leads from our steady clock to chain time, and agreed is the last that a majority bore out.
	offset, agreed time.Duration
	// doubt is how much later than chain time it may really be, until the clocks have once agreed.
	doubt time.Duration
	// The present agreement was borne out from agreedSince to agreedUntil, and the clocks began to deny it at disputedSince.
	agreedSince, agreedUntil, disputedSince time.Duration
}

// set takes the offsets of the live validators' wall clocks, ours first.
//
// Their median would not do: wrong clocks can be few among all and most among the
// live. But if the wrong ones are a minority, the true time lies between the latest
// that a majority has reached and the earliest that a majority has not passed.
// While those two are far apart, we go by the time that was last agreed, or else by the
// earlier one: a partial block dated in the future would hold up the chain until then.
func (c *clock) set(now time.Duration, offsets []time.Duration, quorum int) {
	if len(offsets) < quorum {
		c.offset, c.disputedSince = cmp.Or(c.offset, offsets[0]), 0
		return
	}
	slices.Sort(offsets)
	reached, notPassed := offsets[len(offsets)-quorum], offsets[quorum-1]
	if c.holds(now, reached-clockTolerance > c.agreed || notPassed+clockTolerance < c.agreed) {
		return
	}
	if median := offsets[(len(offsets)-1)/2]; notPassed-reached < clockTolerance {
		if (median - c.agreed).Abs() > 2*clockTolerance {
			c.agreedSince = now
		}
		c.agreed, c.agreedUntil = median, now
	} else if c.agreedUntil-c.agreedSince < fleeting {
		c.agreed = 0
	}
	if c.offset, c.doubt = min(max(c.agreed, reached), notPassed), 0; c.agreed == 0 {
		c.doubt = notPassed - reached
	}
}

// holds reports whether to stay with the agreed time, although the clocks may deny it.
// An agreement is defended for no longer than it had stood.
func (c *clock) holds(now time.Duration, denied bool) bool {
	if !denied || c.agreed == 0 {
		c.disputedSince = 0
		return false
	}
	c.disputedSince = cmp.Or(c.disputedSince, now)
	return now-c.disputedSince < min(jumpPatience, c.disputedSince-c.agreedSince)
}
