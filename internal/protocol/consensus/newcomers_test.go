package consensus

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/state/store"
)

// startEmptied starts a validator on a disk that has only the epochs which a peer knows.
func (c *cluster) startEmptied(v chain.Validator, peer *node) *node {
	memory := new(store.Memory)
	c.check(c.open(store.New(memory)).Epochs.Learn(peer.Network.ProofsAfter(0)...))
	return c.start(v, memory)
}

// addWaiting adds validator 3, whose process is older than its seat.
func (c *cluster) addWaiting(epoch chain.Epoch, key chain.PrivateKey) *node {
	startedAt := c.now
	c.run(time.Second)
	c.expect(c.propose(c.nodes[0], 1, chain.Edit{Kind: chain.AddValidator, Validator: 3, Key: key.Public(), Address: "h:1"}) == nil, "the act was refused")
	c.lose = func(p packet) bool { return p.to == 3 }
	c.untilEpoch(epoch)
	c.ValidatorKeys, c.nodes, c.lose, c.waited = append(c.ValidatorKeys[:3:3], key), append(c.nodes[:3], nil), nil, c.now-startedAt
	defer func() { c.waited = 0 }()
	return c.startEmptied(3, c.nodes[0])
}

// With the old key it would sign the handover to epoch 1, although it may have sealed another side of epoch 0.
func TestANewcomerThatHoldsAFormerValidatorsKeyIsNotNew(t *testing.T) {
	t.Parallel()
	for _, oldKey := range []string{"is gone", "is added again", "is a spare"} {
		c := newCluster(t, 4)
		c.expect(c.propose(c.nodes[0], 1, removal(3)) == nil, "the act was refused")
		c.until("the epoch begins", func() bool { return c.nodes[0].Network.Epoch == 1 })
		c.nodes[3].dead = true
		c.expectProgress()
		old, key := c.ValidatorKeys[3], c.NewValidatorKey()
		if oldKey == "is added again" {
			key = old
		}
		newcomer := c.addWaiting(2, key)
		if oldKey == "is a spare" {
			newcomer.AddKey(old)
		}
		c.nodes[1].dead = true
		c.expectProgress()
		c.expect(newcomer.View().NewKey == (oldKey == "is gone"), "the old key %s, and it may sign: %t", oldKey, newcomer.View().NewKey)
	}
}

func TestAnOrderThatIsHeardAfterItsFreezeMakesNoKeyNew(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.payFinally(c.nodes[0])
	c.rebootAll()
	late := c.start(3, new(store.Memory))
	c.run(3 * time.Second)
	c.check(c.nodes[0].Resume(recovery.Order{}))
	c.lose = func(packet) bool { return true }
	c.run(markerLifetime + time.Second)
	c.lose = nil
	c.until("it has the order", func() bool { return late.election.Report().Ordered != 0 })
	c.expect(!late.election.NewKey(), "a founder that has lost its disk takes its key for a new one")
}

func TestANewcomerThatWaitedOnABackupIsNew(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	newcomer := c.addWaiting(1, c.NewValidatorKey())
	newcomer.log.Trust, c.nodes[1].dead = chainlog.DiskUnproven, true
	c.expectProgress()
	c.expect(newcomer.View().NewKey, "it may not sign")
}

// Hosts that have gone back to images would hold and hear the same.
func TestKnownIssueSoundDisksWaitForAnOrderAfterMostHostsReboot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.expectProgress()
	for _, n := range c.nodes[:3] {
		c.restart(n)
	}
	c.expectKnownHalt(c.nodes[0])
	c.attended = true
	c.expectProgress()
}
