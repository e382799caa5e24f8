package consensus

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/lane"
)

const (
	// loopShare is how much of its time the loop may be busy. It needs slack, as
	// the next proposer must have executed a partial block before it cuts its own.
	loopShare = 0.9
	// urgentBacklog is a rise in our backlog that peers must hear of before the next status is due.
	urgentBacklog = 50 * time.Millisecond
	// A sub-block has a slot to get in. That leaves harmlessBacklog, after its wait to be cut, its way here, and a margin.
	harmlessBacklog = 200 * time.Millisecond
	// Beyond maxDelay even a payment that gets in would have its verdict too late.
	maxDelay = chain.SlotDuration
)

// A load is what a validator tells its peers of its own work, and of the payments a second at its door.
type load struct {
	lane.Workload
	demand float64
}

// loads is what the last call of ShareLoad found.
type loads struct {
	own load
	// unchecked is the part of our backlog that waits for signature checks.
	unchecked time.Duration
	shared    lane.Workload
}

// ShareLoad takes the state of the two stages that every payment passes, the signature checks and the
// loop that drives this core, and our lane's demand, to pass on to our peers. It returns the workload
// of the validators that the chain depends on, and the other lanes' demands.
func (c *Core) ShareLoad(checks lane.Workload, loop *lane.Meter, demand float64) (shared lane.Workload, others []float64) {
	slot := chain.SlotAt(c.chainTime())
	unexecuted := c.pool.Waiting(c.head().Marks, max(c.head().Slot, slot-rescueSlots), slot)
	own := lane.Workload{
		Capacity: min(checks.Capacity, loop.Rate()*loopShare),
		Backlog:  max(checks.Backlog, loop.Time(unexecuted)-chain.PartialInterval, 0),
	}
	c.gossip.news = c.gossip.news || own.Backlog > c.gossip.toldBacklog+urgentBacklog
	c.loads = loads{load{own, demand}, checks.Backlog, c.sharedWorkload(own)}
	for _, p := range c.roster.living() {
		others = append(others, p.demand)
	}
	return c.loads.shared, others
}

// sharedWorkload sums up the validators that are level with us. What has piled up at one that is
// catching up holds nobody back. If they are no majority, it is not work that holds us up.
func (c *Core) sharedWorkload(own lane.Workload) lane.Workload {
	var columns [2][chain.MaxValidators]float64
	backlogs, capacities := append(columns[0][:0], float64(own.Backlog)), append(columns[1][:0], own.Capacity)
	for _, p := range c.roster.living() {
		if locked := c.locked().Seq; p.trust == diskRejoined && max(p.locked, locked)-min(p.locked, locked) <= maxUnlocked {
			backlogs, capacities = append(backlogs, float64(p.Backlog)), append(capacities, p.Capacity)
		}
	}
	// The slowest quarter may lag without holding up the rest, unless the majority needs them.
	needed := max(c.Network.Quorum(), len(backlogs)*3/4)
	if needed > len(backlogs) {
		return lane.Idle
	}
	return lane.Workload{Capacity: nth(capacities, len(capacities)-needed), Backlog: time.Duration(nth(backlogs, needed-1))}
}

// delay returns how far behind chain time we propose. On time, a proposer with a
// long backlog would close a block before it has checked the sub-blocks that are due in it.
func (c *Core) delay() time.Duration { return min(max(c.loads.unchecked-harmlessBacklog, 0), maxDelay) }

// leeway returns how much longer a proposer may take because the validators are busy.
// Replacing it would only add to their work, and its successor would be as slow.
func (c *Core) leeway() time.Duration { return min(c.loads.shared.Backlog, maxDelay) }
