package election

import (
	"cmp"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/health"
	"kestrel/internal/protocol/recovery"
)

// Host is what a validator's machine adds to the evidence of its disk.
type Host struct {
	// OnceLocked is as in recovery.Report.
	OnceLocked uint64
	// MarkerLifetime, if not 0, replaces the protocol's. All validators must have the same.
	MarkerLifetime time.Duration
	// Keys are all that the process has, in use or not.
	Keys []chain.PublicKey
	// Born, NeverVoted and NeverPledged are as in signstate.State.
	Born                     chain.PublicKey
	NeverVoted, NeverPledged bool
}

// Lifetime returns how long a sync marker counts after it was last renewed. It must end, because a validator that
// moves to another host and later back finds a marker and a disk that agree, and are both old.
func (h Host) Lifetime(network *chain.Network) time.Duration {
	return cmp.Or(h.MarkerLifetime, network.Protocol.Rules().MarkerLifetime)
}

// coldStart is a validator's part in an order to resume the chain. Only the freeze outlives the process.
type coldStart struct {
	*env.Env
	log       *chainlog.Log
	detector  *health.Detector
	host      Host
	startedAt time.Duration
	// ordered is the roll of the last order that we took, from the operator or from a peer.
	ordered recovery.Roll
	Freeze  recovery.Freeze
	// newKey says that none of our keys had a seat before this process held it.
	newKey bool
	// boots sums the boot numbers of the peers that we have heard from, and last changed at metAt.
	boots uint64
	metAt time.Duration
}

// MarkerLifetime is Host.Lifetime for the present epoch.
func (c *coldStart) MarkerLifetime() time.Duration { return c.host.Lifetime(c.Network) }

// Report returns what to tell the peers.
func (c *coldStart) Report() recovery.Report {
	ending := c.log.Replica.Head().Ending()
	report := recovery.Report{
		Head: c.log.Head().Seq, Locked: c.log.Locked().Seq, Ordered: c.ordered, Anchored: c.log.Anchored, FrozenFor: c.Freeze.Left(c.Now),
		Changing: ending != nil && ending.Epoch > c.Network.Epoch,
	}
	if report.Changing && c.log.EpochIsOver() {
		report.Begins = ending.Epoch
	}
	if c.log.Trust < chainlog.DiskProven {
		report.OnceLocked, report.MayHaveMoved = c.host.OnceLocked, c.Now-c.startedAt <= c.MarkerLifetime()
	}
	report.OnceLocked = max(report.OnceLocked, c.log.Replica.Forks().LockedElsewhere())
	return report
}

// Roll names the processes that an order would cover now.
func (c *coldStart) Roll() recovery.Roll {
	return recovery.NewRoll(c.Network, func(v chain.Validator) uint64 {
		if v == c.Self {
			return c.Boot
		}
		return c.detector.Peers[v].Boot()
	})
}

// Resume takes an operator's order, or returns why not. It covers the processes that are now in touch, and our reports pass it on.
func (e *Election) Resume(order recovery.Order) error {
	evidence := e.evidence(e.credible()).Where(e.peers.keepsUp)
	evidence.InTouchFor = e.inTouchFor()
	if e.ordered == evidence.Roll && order.Epoch == e.Network.Epoch && evidence.Complete() {
		return nil
	}
	if err := evidence.Check(order); err != nil {
		return err
	}
	if order.First {
		e.takeOrder(evidence.Roll, 0, e.epochHasRun()) // nobody has a marker yet
	} else {
		e.takeOrder(evidence.Roll, e.MarkerLifetime(), e.epochHasRun())
	}
	return nil
}

// inTouchFor returns how long ago we started, or first heard from the latest of the peers' processes.
func (c *coldStart) inTouchFor() time.Duration {
	c.noteBoots()
	return c.Now - max(c.metAt, c.startedAt)
}

func (c *coldStart) noteBoots() {
	var boots uint64
	for v := range c.detector.Peers {
		boots += c.detector.Peers[v].Boot()
	}
	if boots != c.boots {
		c.boots, c.metAt = boots, c.Now
	}
}

func (c *coldStart) takeOrder(roll recovery.Roll, freeze time.Duration, epochHasRun bool) {
	c.ordered, c.News = roll, true
	c.Freeze.Extend(c.Now, freeze)
	newcomer := recovery.IsNewcomer(c.Network, c.Self)
	// The order that begins an epoch has no freeze. Nor has any other, if it is heard late enough.
	if freeze == 0 && !epochHasRun && (newcomer || c.Network.Restarted()) {
		c.log.Trust = max(c.log.Trust, chainlog.DiskUnproven) // it has lost nothing of this epoch
		c.noteNewKey()
		if c.Network.Epoch == 0 && c.log.Anchored && c.host.Born == c.Key.Public() && c.host.NeverVoted {
			c.log.Trust = max(c.log.Trust, chainlog.DiskProven) // so the order outlives the process
		}
	}
	c.Logger.Info("making a cold start on the operators' order")
}

// epochHasRun reports whether we, or any peer that we have heard from, show that the epoch may have had a leader.
func (e *Election) epochHasRun() bool {
	return e.evidence(func(yield func(chain.Validator, *State) bool) {
		for v := range e.peers.states {
			if !yield(chain.Validator(v), &e.peers.states[v]) {
				return
			}
		}
	}).HasRun()
}

// hearReport takes an order that covers the processes we know, and the freeze that we may have missed or forgotten.
func (c *coldStart) hearReport(r recovery.Report, epochHasRun func() bool) {
	freeze := min(r.FrozenFor, c.MarkerLifetime())
	if r.Ordered != 0 && r.Ordered != c.ordered && r.Ordered == c.Roll() {
		c.takeOrder(r.Ordered, freeze, epochHasRun())
	} else if c.log.Trust != chainlog.DiskRejoined {
		c.Freeze.Extend(c.Now, freeze)
	}
}

// reviewColdStart notes who has started, and has the next commit save the freeze.
func (e *Election) reviewColdStart() {
	if !e.Rejoined() { // One that votes begins to count with the order.
		e.noteBoots()
	}
	e.log.FrozenFor = e.Freeze.Left(e.Now)
}
