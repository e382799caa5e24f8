package consensus

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/lane"
)

const testCapacity = 10_000

// report tells a core how long its signature checks wait, and returns the chain's workload.
func (n *node) report(backlog time.Duration) lane.Workload {
	shared, _ := n.ShareLoad(lane.Workload{Capacity: testCapacity, Backlog: backlog}, &lane.Meter{Sample: 1}, 0)
	return shared
}

func report(backlog time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.report(backlog)
	}
}

func TestTheChainHasABacklogOnlyIfItNeedsThoseWhoHaveOne(t *testing.T) {
	for busy, want := range []time.Duration{0, 0, 0, time.Second} {
		c := newCluster(t, 8)
		report(0, c.nodes...)
		c.run(time.Second)
		report(time.Second, c.nodes[:busy]...)
		c.run(statusInterval / 4) // news of a backlog does not wait for the next status
		shared := c.nodes[7].report(0)
		c.expect(shared == lane.Workload{Capacity: testCapacity, Backlog: want}, "with %d of 8 busy, the workload is %+v", busy, shared)
	}
}

func TestValidatorsThatReturnFromAPartitionCauseNoOverload(t *testing.T) {
	c := newCluster(t, 7)
	others := c.others(c.proposerAfter(1))
	away, stayed := others[:3], others[3]
	report(0, c.nodes...)
	c.isolate(away...)
	c.run(500 * time.Millisecond)
	for end := c.now + 3*time.Second; c.now < end || away[0].locked().Seq+2*maxUnlocked < stayed.locked().Seq; c.step() {
		if c.now >= end {
			c.lose = func(p packet) bool { return p.data[0] != kindStatus }
		}
		if c.now >= end+300*time.Millisecond {
			c.lose = nil
		}
		report(time.Second, away...)
		for _, backlog := range []time.Duration{away[0].report(time.Second).Backlog, stayed.report(0).Backlog} {
			c.expect(backlog == 0, "what piled up meanwhile counts as a backlog of %v", backlog)
		}
	}
}

// Without its delay a proposer would drop the payment, and without their leeway the others would replace it.
func TestABacklogOfSignatureChecksDelaysPaymentsAndLosesNone(t *testing.T) {
	const backlog = 700 * time.Millisecond
	c := newCluster(t, 5)
	before := c.total(failovers)
	for end := c.now + 2*time.Second; c.now < end; c.step() {
		report(backlog, c.nodes...)
	}
	c.until("a slot is about to end", func() bool { return c.now%chain.SlotDuration >= chain.SlotDuration-50*time.Millisecond })
	owner := c.nodes[(c.nodes[0].head().Proposer()+4)%5]
	checked := c.now + backlog
	c.lose = func(p packet) bool {
		late := p.data[0] == kindSubBlock && p.due < checked
		if p.due = checked; late {
			c.wire = append(c.wire, p)
		}
		return late
	}
	id, acceptance := c.pay(owner)

	c.expectVerdict(c.nodes, id, acceptance, api.StateFinal)
	c.expect(c.total(failovers) == before, "a busy proposer was replaced")
}
