package replica_test

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestAChangeThatFollowsARestartIsDeclinedOnTheBranchThatItLeft(t *testing.T) {
	network, removed := newNode(replica.Options{})
	grow(network, removed, 1)
	kept := network.NewNode(replica.Options{})
	kept.Follow(removed)
	expectError(t, "the restart", kept.Epochs.Learn(network.OrdinaryRestartProof(kept.LatestLock(), 8)), nil)
	kept.EnterEpoch()
	routine := kept.ValidatorsAct(network.Rekey(0))
	expectOutcomes(t, removed.FinalizeActs(routine), chain.Declined)
	expectOutcomes(t, kept.FinalizeActs(routine), chain.Paid)
}

func TestACertificateWithoutVotesHoldsOnlyForTheBaseOfAKnownRestart(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	earlier := chain.UnlockedBase(node.Propose().Header)
	base := chain.UnlockedBase(node.CloseBlock().Header)
	_, err := base.Verify(node.Network())
	expectError(t, "before the restart", err, chain.ErrEpoch)
	expectError(t, "the restart", node.Epochs.Learn(overTheWire(t, chain.EpochProofs{network.RestartProof(&base, 8)})...), nil)
	if level, err := base.Verify(node.Network()); level != chain.Final {
		t.Errorf("the base is %v: %v", level, err)
	}
	_, err = earlier.Verify(node.Network())
	expectError(t, "another partial block", err, chain.ErrEpoch)
}

// forked returns two nodes that share one block, and have each finalized so many others.
func forked(options replica.Options, ours, theirs int) (network *chaintest.Network, node, other *chaintest.Node) {
	network, node = newNode(options)
	grow(network, node, 1)
	other = network.NewNode(replica.Options{})
	other.Follow(node)
	grow(network, other, theirs)
	grow(network, node, ours)
	return network, node, other
}

func TestFromVersionThreeOnAnEarlierForkHaltsNobody(t *testing.T) {
	network, chosen, loser := forked(replica.Options{}, 1, 1)
	evidence, upgrade := forkOf(t, chosen, loser, loser.Tips().Locked.Seq), chosen.ValidatorsAct().Change.(*chain.SetValidators)
	upgrade.Protocol = 3
	chosen.FinalizeActs(network.Act(0, upgrade))
	chosen.EnterEpoch()
	newcomer := network.NewNode(replica.Options{})
	for _, node := range []*chaintest.Node{chosen, newcomer} {
		expectError(t, "the evidence", node.Forks().Record(evidence), nil)
	}
	if newcomer.Follow(chosen); chosen.Forks().Open() != nil || newcomer.Forks().Open() != nil {
		t.Fatal("a node that knows of version 3 has halted")
	}
	grow(network, chosen, 1)
	newcomer.EnterEpoch()
	grow(network, newcomer, 1)
	if _ = chosen.Forks().Record(forkOf(t, chosen, newcomer, newcomer.Tips().Locked.Seq)); chosen.Forks().Open() == nil {
		t.Error("a fork in version 3 halts nobody")
	}
}

func TestBothSidesKeepEvidenceOfAForkThoughOneHasChangedItsValidators(t *testing.T) {
	network, unchanged, changed := forked(replica.Options{}, 5, 1)
	changed.ChangeValidators(network.Rekey(0))
	expectError(t, "the proof", unchanged.Epochs.Learn(changed.Network().Proof), nil)
	evidence := unchanged.Forks().Stopping()
	if evidence == nil {
		t.Fatal("the side without the change knows of no fork")
	}
	for range 2 {
		expectError(t, "the evidence", changed.Forks().Record(evidence), nil)
	}
	if changed.Restart(); len(changed.Forks().Evidence()) != 1 || changed.Forks().Open() != nil {
		t.Errorf("the other side has the evidence %v, and the open fork %v", changed.Forks().Evidence(), changed.Forks().Open())
	}
}

func TestASubscriberOfAnUndoneBranchIsNotToldThatItIsFinal(t *testing.T) {
	network, lost := newNode(replica.Options{})
	grow(network, lost, 1)
	survivor := network.NewNode(replica.Options{})
	survivor.Follow(lost)
	for range 4 {
		lost.LockAt(lost.Propose(network.Purchase(0, 1, 1)).Header.Seq)
	}
	cursor := lost.End()
	expectError(t, "the restart", survivor.Epochs.Learn(network.RestartProof(survivor.LatestLock(), 8)), nil)
	survivor.EnterEpoch()
	for range 6 {
		survivor.Finalize() // a block of one part
		if step, ok := survivor.Feed.Next(cursor); ok && (step.Type != api.EventReset || !step.Conflict) {
			t.Fatalf("the subscriber is told %s at partial block %d", step.Type, step.Position.Seq)
		}
	}
}
