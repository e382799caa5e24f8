package recovery

import (
	"fmt"
	"time"
)

// A Freeze keeps the validators as they are for one marker's lifetime after a cold start.
//
// A cold start is the only way in which a majority can move to other hosts unknown to all the hosts that they left. Those still have valid
// markers, and together would carry the epoch on. That takes a majority of old disks, but after a change they might be a minority.
//
// It runs on steady clocks alone. Every validator has it before the chain resumes, since all must hold the order. What is left of it
// is saved with the log, and a validator that starts takes it from its witnesses too. Lanes refuse a change meanwhile, and proposers leave out one that was accepted before.
type Freeze struct{ until time.Duration }

// Extend makes the freeze last at least so long from now.
func (f *Freeze) Extend(now, lasts time.Duration) { f.until = max(f.until, now+lasts) }

// Left returns how much longer it lasts.
func (f *Freeze) Left(now time.Duration) time.Duration { return max(f.until-now, 0) }

// Check returns why the validators may not be changed now, or nil.
func (f *Freeze) Check(now time.Duration) error {
	if left := f.Left(now); left > 0 {
		return fmt.Errorf("the chain was resumed after a cold start, so its validators cannot be changed for another %v", left.Truncate(time.Second)+time.Second)
	}
	return nil
}
