package replica_test

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestACertificateWithoutVotesHoldsOnlyForTheBaseOfAKnownRestart(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	earlier := chain.UnlockedBase(node.Propose().Header)
	base := chain.UnlockedBase(node.CloseBlock().Header)
	_, err := base.Verify(node.Network())
	expectError(t, "before the restart", err, chain.ErrEpoch)
	expectError(t, "the restart", node.Learn(overTheWire(t, chain.EpochProofs{network.RestartProof(&base, 8)})...), nil)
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

func TestASettlementCoversOnlyTheForksThatHadHappened(t *testing.T) {
	for _, later := range []bool{false, true} {
		network, node, other := forked(replica.Options{}, 1, 1)
		node.Options.ForksSettledThrough, node.Options.Started = 5000, network.Slot
		node.Restart()
		network.Slot += 100
		node.Store.Commit()
		node.Options.Started = network.Slot
		node.Restart()
		if grow(network, node, 1); later {
			grow(network, other, 1)
		}
		expectError(t, "the evidence", node.Forks().Record(forkOf(t, node, other, other.Tips().Locked.Seq)), nil)
		if node.Restart(); (node.Forks().Open() != nil) != later {
			t.Errorf("the other side ran after the settlement: %v, and the open fork is %v", later, node.Forks().Open())
		}
	}
}

func TestTheLosingSidesEpochDoesNotStopASettledChain(t *testing.T) {
	for _, blocks := range []int{1, 10} { // the chosen side is shorter, or longer
		network, node, loser := forked(replica.Options{ForksSettledThrough: 5000}, 0, 3)
		loser.ChangeValidators(network.Rekey(0))
		network.Slot += 10
		grow(network, node, blocks)
		expectError(t, "the proof", node.Learn(loser.Network().Proof), chain.ErrEpochEnded)
		if node.Network().Epoch != 0 || node.Obstacle() != nil || node.Forks().Open() != nil {
			t.Errorf("after %d blocks the node is in epoch %d, and says %v", blocks, node.Network().Epoch, node.Obstacle())
		}
	}
}

func TestBothSidesKeepEvidenceOfAForkThoughOneHasChangedItsValidators(t *testing.T) {
	network, unchanged, changed := forked(replica.Options{}, 5, 1)
	changed.ChangeValidators(network.Rekey(0))
	expectError(t, "the proof", unchanged.Learn(changed.Network().Proof), nil)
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

func TestAReadNodeLeavesAForkFromBeforeItsTimeToTheValidators(t *testing.T) {
	network, chosen, loser := forked(replica.Options{}, 1, 1)
	seq := loser.Tips().Locked.Seq
	network.Slot += 10
	reader := network.NewNode(replica.Options{DefersOldForks: true, Started: network.Slot})
	grow(network, chosen, 1)
	reader.Follow(chosen)
	expectError(t, "old evidence", reader.Forks().Record(forkOf(t, chosen, loser, seq)), nil)
	if reader.Restart(); reader.Forks().Open() != nil || len(reader.Forks().Noted()) != 1 {
		t.Fatalf("the open fork is %v, and %d are noted", reader.Forks().Open(), len(reader.Forks().Noted()))
	}
	grow(network, loser, 1)
	if _ = reader.Forks().Record(forkOf(t, chosen, loser, seq)); reader.Forks().Open() == nil {
		t.Error("it carries on, though the other side still runs")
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
	expectError(t, "the restart", survivor.Learn(network.RestartProof(survivor.LatestLock(), 8)), nil)
	survivor.EnterEpoch()
	for range 6 {
		survivor.Finalize() // a block of one part
		if step, ok := survivor.Next(cursor); ok && (step.Type != api.EventReset || !step.Conflict) {
			t.Fatalf("the subscriber is told %s at partial block %d", step.Type, step.Position.Seq)
		}
	}
}
