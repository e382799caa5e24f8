package replica_test

import (
	"encoding/json"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/replica"
)

func TestAnEndAndItsOneSuccessorOutlastARestart(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	expectError(t, "the end", node.EndChain(), nil)
	node.Restart()
	expectError(t, "the obstacle", node.Epochs.Obstacle(), replica.ErrEnded)
	first := network.SuccessorAt(node.Head().Header)
	expectError(t, "the successor", node.Succeed(first), nil)
	node.Restart()
	expectError(t, "the end again", node.EndChain(), nil)
	expectError(t, "another successor", node.Succeed(network.SuccessorAt(network.Network.Origin().Header)), replica.ErrSecondSuccessor)
	if known := node.Network().Successor; known == nil || known.ID != first.ID {
		t.Error("it has forgotten the successor")
	}
}

func TestAnEndByRetiredOperatorsStopsANodeOnlyUntilItHasCaughtUp(t *testing.T) {
	network, node := newNode(replica.Options{})
	node.FinalizeActs(network.Act(0, &chain.SetOperators{Operators: []chain.PublicKey{network.AccountKeys[0].Public()}}))
	expectError(t, "a current node", node.EndChain(), chain.ErrUnauthorized)

	newcomer := network.NewNode(replica.Options{})
	expectError(t, "a new node", newcomer.EndChain(), nil)
	newcomer.Follow(node)
	expectError(t, "once it has caught up", newcomer.Epochs.Obstacle(), nil)
	newcomer.Restart()
	expectError(t, "after a restart", newcomer.Epochs.Obstacle(), nil)

	inOffice := api.EndParams{End: network.EndProof(network.AccountKeys[0]).Append(nil)}
	expectError(t, "the operators in office", newcomer.Ending().Take(inOffice), nil)
	expectError(t, "the obstacle", newcomer.Epochs.Obstacle(), replica.ErrEnded)
}

func TestEpochsThatContradictTheSuccessorsBaseAreSetAside(t *testing.T) {
	network, kept, losing := forked(replica.Options{}, 5, 1)
	node := network.NewNode(replica.Options{})
	node.Follow(kept)
	for range 2 {
		losing.ChangeValidators(network.Rekey(0))
	}
	expectError(t, "the losing side's epochs", node.Epochs.Learn(losing.Network().ProofsAfter(0)...), nil)
	expectError(t, "the successor", node.Succeed(network.SuccessorAt(kept.Head().Header)), nil)
	if node.Restart(); node.Network().Epoch != 0 {
		t.Fatalf("it is in epoch %d", node.Network().Epoch)
	}
	kept.ChangeValidators(network.Rekey(1)) // It has run on out of reach.
	expectError(t, "the kept side's epoch", node.Epochs.Learn(kept.Network().ProofsAfter(0)...), nil)
	if node.Restart(); node.Network().Base.Hash != kept.Network().Base.Hash {
		t.Errorf("it is in another epoch %d", node.Network().Epoch)
	}
}

func TestARestartStaysBegunWhenASuccessorLocksItsBase(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	expectError(t, "the restart", node.Epochs.Learn(network.RestartProof(node.LatestLock(), 8)), nil)
	node.EnterEpoch()
	grow(network, node, 1)
	node.Propose()
	expectError(t, "the successor", node.Succeed(network.SuccessorAt(node.CloseBlock().Header)), nil)
	node.LockBase()
	for range 2 {
		if told, beginning := node.Epochs.ForReaders(); told.Epoch != 8 || beginning == nil || beginning.ByRestart() {
			t.Fatalf("read nodes are told of epoch %d, with %v", told.Epoch, beginning)
		}
		node.Restart()
	}
}

func TestBlocksFromBeforeTheSwitchWaitForNoSeal(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 9)
	change := *node.ValidatorsAct().Change.(*chain.SetValidators)
	change.Protocol = chain.LatestProtocol
	node.FinalizeActs(network.Act(0, &change))
	node.EnterEpoch()
	if grow(network, node, 1); node.Seals().Unsealed() != 1 || node.Seals().Paused() != "" {
		t.Errorf("%d blocks wait: %s", node.Seals().Unsealed(), node.Seals().Paused())
	}
}

func FuzzEndNotice(f *testing.F) {
	network, _ := newNode(replica.Options{})
	successor, _ := json.Marshal(network.SuccessorAt(network.Network.Origin().Header).Genesis)
	f.Add((&api.EndParams{End: network.EndProof().Append(nil)}).Append(nil))
	f.Add((&api.EndParams{Genesis: successor}).Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		notice, err := chain.Decode[api.EndParams](encoded)
		if node := network.NewNode(replica.Options{}); err == nil && node.Ending().Take(*notice) == nil {
			if node.Restart(); node.Ending().End().Proof.Act.Digest() != network.EndProof().Act.Digest() {
				t.Fatal("it has taken an end that the operators never signed")
			}
		}
	})
}
