package consensus

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/state/store"
)

// A payment that a second chain accepted could execute in the first, since both have the same id and keys.
func TestEmptiedFoundersThatAreCutOffAcceptNoPayment(t *testing.T) {
	t.Parallel()
	c := anchoredCluster(t, 3)
	c.grow(7)
	c.wire = nil
	for v := range chain.Validator(3) {
		c.start(v, new(store.Memory))
	}
	c.isolate(c.nodes[:3]...)
	c.run(3 * time.Second)
	c.expect(c.nodes[0].Resume(recovery.Order{First: true}) != nil, "a second first start is obeyed")
	c.run(3 * time.Second)
	_, refusal := c.nodes[2].Admit(new(c.payment(2)))
	c.expect(refusal != nil, "a founder accepts a payment")
}

func TestKnownIssueARestartIsStrandedIfTheOnlyDiskWithItsBaseIsLost(t *testing.T) {
	t.Parallel()
	for _, loses := range []bool{false, true} {
		c := newCluster(t, 4)
		holder := c.proposerAfter(2)
		others := c.others(holder)
		c.lose = func(packet) bool { return true }
		c.run(holder.election.MarkerLifetime() + 2*time.Second) // Only then do they consent without the base.
		kept := c.others(others[2])
		restart := c.draftRestart(holder, 8, chain.Edit{Kind: chain.RemoveValidator, Validator: others[2].Self})
		c.expect(c.gatherConsents(restart, kept...) == len(kept), "too few consent")
		if loses {
			c.start(holder.Self, new(store.Memory))
			kept = c.others(others[2])
		}
		others[2].dead, c.lose, c.attended = true, nil, true
		for _, n := range kept {
			c.check(n.Replica.Epochs.Learn(restart))
		}
		if loses {
			knownissue.Expect(t, "the chain stands still", c.standsStill())
		} else {
			c.expectProgress(kept...)
		}
	}
}
