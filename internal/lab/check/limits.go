package check

import (
	"cmp"
	"math"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/history"
)

// Limits govern the rules that speak of time. The zero value holds the promises as they are written.
// A time that is set replaces both the promised one and that of a shared machine.
type Limits struct {
	// Halt is how many slots in a row, as a time, may lack a block while a majority is up.
	Halt time.Duration
	// Stale is how long after a block was final a node may still pass off an earlier state as current.
	Stale time.Duration
	// Recovery is how long after its end a fault still excuses drops, refusals and revocations.
	Recovery time.Duration
	// Verdict is how long an acceptance may wait for its verdict. If it is set, no fault excuses a longer wait.
	Verdict time.Duration
	// Strict says that the load was within capacity, so that nothing may be refused as overloaded. A known issue is then a violation too.
	Strict bool
	// SharedMachine says that other work may have starved the nodes. What a starved machine could
	// explain is then reported as tolerated, and is no violation.
	SharedMachine bool
	// Faults are those that the histories could not record, because others caused them.
	Faults []history.Fault
}

// bounds are the times that a run is held to.
type bounds struct{ halt, stale, recovery, verdict time.Duration }

var (
	// After a third slot without a block, some verdict is late. A node must say that it is stale once
	// its final block is 950 ms old, and all must be well 2 s after a fault.
	promisedBounds = bounds{halt: 2 * chain.SlotDuration, stale: time.Second, recovery: 2 * time.Second, verdict: 3 * chain.SlotDuration}
	// Not even a shared machine may exceed these.
	outerBounds = bounds{halt: 30 * time.Second, stale: 5 * time.Second, recovery: 30 * time.Second, verdict: math.MaxInt64}
)

func (l Limits) over(b bounds) bounds {
	return bounds{cmp.Or(l.Halt, b.halt), cmp.Or(l.Stale, b.stale), cmp.Or(l.Recovery, b.recovery), cmp.Or(l.Verdict, b.verdict)}
}

// blame returns where to note a broken promise of time. A tolerable one is within the outer bounds.
func (c *checker) blame(tolerable bool) *findings {
	if tolerable && c.limits.SharedMachine {
		return &c.tolerated
	}
	return &c.findings
}
