package check

import "slices"

// latestChainTime is the furthest that the chain's time can rightly have got, at a moment on the recorder's clock.
// That is the time on a majority's clocks. But a slot never falls, so after they are set back it is also
// a time that they showed before, as far as a locked partial block had followed them.
func (c *checker) latestChainTime(at int64) int64 {
	var shown int64
	for _, f := range c.faults {
		for _, change := range []int64{f.Start, f.End} {
			if change <= at {
				shown = max(shown, c.majorityClock(change-1))
			}
		}
	}
	followed := int64(c.headers[c.locked.by(at)].Slot+1) * slotMS
	return max(c.majorityClock(at), min(shown, followed))
}

// majorityClock is the latest time that a majority of the validators' clocks have reached.
func (c *checker) majorityClock(at int64) int64 {
	offsets := make([]int64, len(c.network.Genesis.Validators))
	for validator := range offsets {
		offsets[validator] = c.clockOffset(validator, at)
	}
	slices.Sort(offsets)
	majority := len(offsets)/2 + 1
	return at + offsets[len(offsets)-majority]
}

// clockOffset is how far a validator's clock was ahead. Of faults that overlap, the one that excuses least holds.
func (c *checker) clockOffset(validator int, at int64) int64 {
	var offsets []int64
	for _, f := range c.faults {
		if f.Start <= at && at < f.End && slices.Contains(f.Clocks, validator) {
			offsets = append(offsets, f.OffsetMS)
		}
	}
	if offsets == nil {
		return 0
	}
	return slices.Min(offsets)
}
