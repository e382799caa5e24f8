package consensus

import (
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/mempool"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/protocol/wire"
)

// report tells a core how long its signature checks wait, and returns the chain's delay.
func (n *node) report(backlog time.Duration) time.Duration {
	return n.MeasureLoad(backlog, &health.Meter{Sample: 1}, new(admission.Limiter)).Backlog
}

// measure is like report, for what a core would hear from a limiter that has been under load.
func (n *node) measure(w health.Work) {
	w.Loop, w.Locked, w.CaughtUp, w.Fresh = &health.Meter{Sample: 1}, n.locked().Seq, n.election.CaughtUp(), !n.log.LockIsStale()
	n.health.Measure(w)
}

func report(backlog time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.report(backlog)
	}
}

// settleLoad runs, reporting no backlog, until no validator counts as recovering from its start.
func (c *cluster) settleLoad() {
	for end := c.now + 2*recoverySlack; c.now < end; c.step() {
		report(0, c.nodes...)
	}
}

func TestTheChainHasABacklogOnlyIfItNeedsThoseWhoHaveOne(t *testing.T) {
	t.Parallel()
	for busy, want := range []time.Duration{0, 0, 0, 0, time.Second} {
		c := newCluster(t, 8)
		c.settleLoad()
		report(time.Second, c.nodes[:busy]...)
		c.run(health.HeartbeatInterval / 4) // news of a backlog does not wait for the next status
		shared := c.nodes[7].report(0)
		c.expect(shared == want, "with %d of 8 busy, the delay is %v", busy, shared)
	}
}

func TestAValidatorThatReturnsFromAPartitionSeesNoOverload(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	away := c.others(c.proposerAfter(1))[0]
	report(0, c.nodes...)
	c.isolate(away)
	for end := c.now + 4500*time.Millisecond; c.now < end; c.step() {
		if end-c.now < 1500*time.Millisecond {
			c.lose = nil
		}
		backlog := away.report(time.Second)
		c.expect(backlog == 0, "what piled up meanwhile counts as a backlog of %v", backlog)
	}
}

func TestValidatorsThatReturnFromAPartitionCauseNoOverload(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	others := c.others(c.proposerAfter(1))
	away, stayed := others[:3], others[3]
	report(0, c.nodes...)
	c.isolate(away...)
	c.run(500 * time.Millisecond)
	for end := c.now + 3*time.Second; c.now < end || away[0].locked().Seq+2*env.MaxUnlocked < stayed.locked().Seq; c.step() {
		if c.now >= end {
			c.lose = func(p packet) bool { return p.data[0] != kindStatus }
		}
		if c.now >= end+300*time.Millisecond {
			c.lose = nil
		}
		report(time.Second, away...)
		for _, backlog := range []time.Duration{away[0].report(time.Second), stayed.report(0)} {
			c.expect(backlog == 0, "what piled up meanwhile counts as a backlog of %v", backlog)
		}
	}
}

func TestNothingIsAcceptedWhileTheMajorityNeedsValidatorsThatAreFarBehind(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	away, dying, stayed := c.nodes[:2], c.nodes[2:4], c.nodes[4]
	c.isolate(away...)
	c.run(5 * time.Second)
	c.lose = func(p packet) bool { return p.data[0] == wire.KindHistory || p.data[0] == wire.KindSnapshotChunk }
	c.until("they are in touch again", func() bool { return stayed.health.Alive == 5 })
	c.pay(stayed)
	for _, n := range dying {
		n.dead = true
	}
	c.run(2 * tick) // in which their last messages arrive
	for _, n := range dying {
		stayed.Disconnected(n.Self)
	}
	c.step()
	payment := c.payment(stayed.Self)
	_, refusal := stayed.Admit(&payment)
	c.expect(refusal != nil && refusal.Code == api.CodeCutOff, "it answers %v", refusal)

	c.lose = nil
	c.expectProgress()
	c.pay(stayed)
}

// Without its delay a proposer would drop the payment, and if it took all of that at once the others would replace it.
func TestABacklogOfSignatureChecksDelaysPaymentsAndLosesNone(t *testing.T) {
	t.Parallel()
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

func TestPaymentsThatWaitForASlowLoopAreABacklog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	slow := &health.Meter{Memory: time.Second, Sample: 1}
	slow.Add(0, 900*time.Millisecond, 1)
	owner := c.others(c.proposerAfter(1))[0]
	c.lose = func(p packet) bool { return p.isRaft(raftlog.KindAppend) }
	c.pay(owner)
	backlog := func() (longest time.Duration) {
		for _, n := range c.nodes {
			longest = max(longest, n.MeasureLoad(0, slow, new(admission.Limiter)).Backlog)
		}
		return longest
	}
	c.until("the payment counts", func() bool { return backlog() > chain.SlotDuration })
	c.lose = nil
	c.until("it has been executed", func() bool { return backlog() == 0 })
}

func TestTheViewSaysWhichSubBlocksTheCoreWaitsFor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	others := c.others(c.proposerAfter(1))
	owner, waiting := others[0], others[1]
	c.lose = func(p packet) bool { return p.to == waiting.Self && p.data[0] == kindSubBlock }
	_, acceptance := c.pay(owner)
	c.until("the sub-block is awaited", func() bool {
		partial := waiting.View().Awaited
		return partial != nil && slices.Contains(partial.Refs, chain.Ref{Lane: owner.Self, Mark: acceptance.Mark})
	})
	c.lose = nil
	c.until("nothing is awaited", func() bool { return waiting.View().Awaited == nil })
}

func TestASubBlockWhoseCheckIsOvertakenIsNotSkipped(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	owner := c.nodes[(c.proposerAfter(1).Self+4)%5]
	slow, acceptance := c.pay(owner)
	for _, n := range c.others(owner) {
		n.verifying = []chain.Ref{{Lane: owner.Self, Mark: acceptance.Mark}}
	}
	var held []packet
	c.lose = func(p packet) bool {
		if p.data[0] == kindSubBlock && owner.mempool.LaneEnd().Mark == acceptance.Mark {
			held = append(held, p)
			return true
		}
		return false
	}
	c.until("it is cut", func() bool { return len(held) > 0 })
	next, nextAcceptance := c.pay(owner)
	c.run(550 * time.Millisecond)
	c.wire = append(c.wire, held...)

	c.expectVerdict(c.nodes, slow, acceptance, api.StateFinal)
	c.expectVerdict(c.nodes, next, nextAcceptance, api.StateFinal)
}

// The proposer's checks take so long that the sub-block is still among them when its last slot ends.
func TestABlockStaysOpenBrieflyForADueSubBlockThatIsBeingChecked(t *testing.T) {
	t.Parallel()
	for checkedAfter, want := range map[time.Duration]api.State{40 * time.Millisecond: api.StateFinal, 400 * time.Millisecond: api.StateDropped} {
		c := newCluster(t, 5)
		owner := c.nodes[(int(c.proposerAfter(1).Self)+4)%5]
		c.lose = func(p packet) bool { return p.data[0] == kindSubBlock }
		id, acceptance := c.pay(owner)
		ref, failovers := chain.Ref{Lane: owner.Self, Mark: acceptance.Mark}, uint64(0)
		for _, n := range c.others(owner) {
			n.verifying, failovers = []chain.Ref{ref}, failovers+n.Counts.Failovers
		}
		checked := (acceptance.LastSlot + 1).Start().Add(checkedAfter)
		c.until("the check is done", func() bool { return owner.ChainTime().After(checked) })
		if c.lose = nil; want == api.StateFinal {
			for _, n := range c.others(owner) {
				n.receive(owner.Self, mempool.EncodeSubBlock(owner.log.Pool.Get(ref)))
			}
		}
		c.until("the block is final", func() bool { return owner.Replica.Tips().Final.Slot >= acceptance.LastSlot })
		c.expectVerdict(c.nodes, id, acceptance, want)
		for _, n := range c.others(owner) {
			failovers -= n.Counts.Failovers
		}
		c.expect(failovers == 0, "the proposer waited until it was deposed")
	}
}

func TestInAnOverloadABlockStaysOpenForWhatIsBeingCheckedButNotForEver(t *testing.T) {
	t.Parallel()
	for checkedAfter, want := range map[time.Duration]api.State{400 * time.Millisecond: api.StateFinal, time.Hour: api.StateDropped} {
		c := newCluster(t, 5)
		var full admission.Limiter
		full.Observe(time.Second, health.Load{}, true)
		refusal, _ := full.Decide(time.Second, admission.Request{LaneOpen: true, CheckWait: time.Second})
		c.expect(refusal != nil && full.State().Full, "the lane has room")
		owner := c.nodes[(int(c.proposerAfter(1).Self)+4)%5]
		c.lose = func(p packet) bool { return p.data[0] == kindSubBlock || mempool.Relayed(p.data) != nil }
		id, acceptance := c.pay(owner)
		owner.Leave() // or it would take over, and propose the sub-block itself
		ref := chain.Ref{Lane: owner.Self, Mark: acceptance.Mark}
		for _, n := range c.others(owner) {
			n.verifying = []chain.Ref{ref}
		}
		c.until("the check is done, or the block is final", func() bool {
			for _, n := range c.nodes {
				n.MeasureLoad(0, &health.Meter{Sample: 1}, &full)
			}
			return owner.ChainTime().After((acceptance.LastSlot + 1).Start().Add(checkedAfter)) || owner.Replica.Tips().Final.Slot >= acceptance.LastSlot
		})
		if c.lose = nil; want == api.StateFinal {
			for _, n := range c.others(owner) {
				n.receive(owner.Self, mempool.EncodeSubBlock(owner.log.Pool.Get(ref)))
			}
		}
		c.expectVerdict(c.nodes, id, acceptance, want)
	}
}

// A validator's queues empty whenever it has executed a partial block, though the chain is still far behind.
func TestAnOldLockIsABacklogOnlyWhileTheMachinesAreOverloaded(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		full    bool
		backlog time.Duration
		counts  bool
	}{
		"overloaded machines": {true, 300 * time.Millisecond, true},
		"full links":          {true, 0, false},
		"a hiccup":            {false, 300 * time.Millisecond, false},
	} {
		c := newCluster(t, 5)
		c.settleLoad()
		run := func(w health.Work) {
			w.Lane.Full = test.full
			for end := c.now + 2*health.HeartbeatInterval; c.now < end; c.step() {
				for _, n := range c.nodes {
					n.measure(w)
				}
			}
		}
		run(health.Work{Unchecked: test.backlog})
		run(health.Work{LockAge: 700 * time.Millisecond})
		load, _ := c.nodes[0].health.Figures()
		c.expect(load.Backlog > health.TargetDelay == test.counts, "%s: the backlog is %v", name, load.Backlog)
	}
}

// The owner's host all but stops in the middle of a partial block, which began before the lane's next cut was due.
func TestALaneSendsWhatItHasAcceptedBeforeALongExecution(t *testing.T) {
	t.Parallel()
	for _, slow := range []bool{true, false} {
		c := newCluster(t, 5)
		c.settleLoad()
		proposer := c.proposerAfter(1)
		owner, seq := c.nodes[(int(proposer.Self)+4)%5], proposer.head().Seq
		c.pay(proposer)
		c.until("a partial block is on its way", func() bool { return proposer.head().Seq > seq })
		loop := &health.Meter{Memory: time.Second, Sample: 1}
		if slow {
			loop.Add(0, chain.PartialInterval, 1)
		}
		owner.MeasureLoad(0, loop, new(admission.Limiter))
		id, acceptance := c.pay(owner)
		c.until("the owner executes it", func() bool { return owner.Counts.Work > 0 })
		if !slow {
			c.expect(owner.Waiting() == 1, "a quick lane has left its beat")
			continue
		}
		owner.paused = true
		c.expectVerdict(c.others(owner), id, acceptance, api.StateFinal)
	}
}

// Every validator holds the sub-block, but none gets round to its block until its last slot has long passed.
func TestAChainThatFallsTwoSecondsBehindSkipsNoAcceptedPayment(t *testing.T) {
	t.Parallel()
	for behind, want := range map[chain.Slot]api.State{4: api.StateFinal, 6: api.StateDropped} {
		c := newCluster(t, 5)
		owner := c.nodes[(int(c.proposerAfter(4).Self)+4)%5]
		c.until("the block is final", func() bool { return owner.locked().Closes })
		id, acceptance := c.pay(owner)
		c.until("all have the sub-block", func() bool { return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.has(acceptance) }) })
		c.now += time.Duration(behind)*chain.SlotDuration + chain.PartialInterval
		c.expectVerdict(c.nodes, id, acceptance, want)
	}
}
