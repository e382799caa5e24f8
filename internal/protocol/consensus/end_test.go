package consensus

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/state/store"
)

func (c *cluster) changeEpoch() {
	next := c.nodes[0].Network.Epoch + 1
	c.expect(c.offerMove(c.nodes[0]) == nil, "the change is refused")
	c.untilEpoch(next)
	c.expectProgress()
}

func (c *cluster) retireOperators() {
	c.Slot = c.slot()
	act := c.Wrap(c.Act(0, &chain.SetOperators{Operators: []chain.PublicKey{c.AccountKeys[0].Public()}}))
	act.Lane = 0
	_, refusal := c.nodes[0].Admit(act)
	c.expect(refusal == nil, "the new operators are refused: %v", refusal)
	c.expectProgress()
	c.expectProgress()
}

// startEmptyWithEnd shows a validator an end by the first operators, before it has heard from any peer.
func (c *cluster) startEmptyWithEnd(v chain.Validator) *node {
	n := c.start(v, new(store.Memory))
	c.check(n.Replica.Ending().Take(api.EndParams{End: c.EndProof().Append(nil)}))
	return n
}

func TestAnEndByRetiredOperatorsDoesNotStrandAValidatorInAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	for _, toldOfEpochs := range []bool{false, true} {
		c := newCluster(t, 5)
		c.changeEpoch()
		c.retireOperators()
		n := c.startEmptyWithEnd(3)
		if c.run(10 * tick); toldOfEpochs {
			c.check(n.Replica.Epochs.Learn(c.nodes[0].Network.ProofsAfter(0)...))
		}
		c.until("it votes", func() bool { return n.View().Voting })
	}
}

func TestAValidatorThatKnowsOfATrueEndCatchesUpAcrossEpochsButNeverVotes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.changeEpoch()
	n := c.startEmptyWithEnd(3)
	c.run(3 * time.Second)
	c.expect(n.locked().Seq > c.nodes[0].Network.Base.Seq, "it has locked only %d", n.locked().Seq)
	c.expect(!n.View().Voting && len(n.log.VotesToTell()) == 0, "it votes")
}

func TestKnownIssueAMajorityOutOfReachRunsOnAfterTheEnd(t *testing.T) {
	t.Parallel()
	c := latestCluster(t, 3)
	c.isolate(c.nodes[2])
	c.check(c.nodes[2].Replica.Ending().Take(api.EndParams{End: c.EndProof().Append(nil)}))
	c.run(3 * time.Second)
	before := c.nodes[0].locked().Seq
	c.run(3 * time.Second)
	knownissue.Expect(t, "it locks blocks that no successor will have", c.nodes[0].locked().Seq > before)
}
