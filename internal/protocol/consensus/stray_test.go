package consensus

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/state/store"
)

// A sub-block names its chain's id and its lane's key, and the two chains have the same.
func TestKnownIssueASecondChainsPaymentExecutesInTheFirst(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.grow(7)
	c.allowForks, c.wire = true, nil
	for v := range chain.Validator(3) {
		c.start(v, new(store.Memory))
	}
	c.isolate(c.nodes[:3]...)
	c.run(3 * time.Second)
	c.check(c.nodes[0].Resume(recovery.Order{First: true}))
	c.until("the second chain runs", func() bool { return c.nodes[2].View().AcceptUntil > c.now })
	c.run(time.Second)

	// One founder is emptied and finds the first chain, while another still sends it sub-blocks.
	stray, witness, emptied := c.nodes[2], c.nodes[3], new(store.Memory)
	c.check(c.open(store.New(emptied)).Epochs.Learn(witness.Network.ProofsAfter(0)...))
	c.start(0, emptied)
	c.lose = func(p packet) bool { return (p.to == 1 || p.to == 2) && p.from != 1 && p.from != 2 }
	id, acceptance := c.pay(stray)
	c.run(3 * time.Second)
	payment, err := witness.Replica.Payments.Payment(id, acceptance.LastSlot, false)
	c.check(err)
	knownissue.Expect(t, "the first chain executes it", stray.Network.Epoch == 0 && payment.State == api.StateFinal)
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
