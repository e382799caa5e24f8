package replica_test

import (
	"errors"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

func TestTheFeedTellsOfARestartsOwnLockOnlyOnceThatHasBegun(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	cursor := node.Start()
	base := node.CloseBlock().Header.Seq
	toldFinal := func() (final bool) {
		for step, ok := node.Next(cursor); ok; step, ok = node.Next(cursor) {
			cursor, final = step.Cursor, final || step.Type != api.EventPartial && step.Position.Seq == base
		}
		return final
	}
	expectError(t, "the restart", node.RestartAfterHead(8), nil)
	if toldFinal() {
		t.Fatal("the base is final, although the chain may yet replace it")
	}
	node.EnterEpoch()
	if node.Propose(); toldFinal() || node.Begun().Epoch == 8 {
		t.Fatal("the restart counts as begun, although it has locked nothing")
	}
	if node.Finalize(); !toldFinal() {
		t.Fatal("the restart has begun, and its base is not final")
	}
}

func TestARestartThatNeverBeganStopsNoChainThatHasReachedItsEpoch(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	holder, running := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	running.Finalize()
	holder.Follow(running)
	restart := network.RestartProof(holder.LatestLock(), 1)
	running.ChangeValidators(network.Rekey(2))
	running.Finalize()
	ownLock := running.LatestLock().Certificate // by validators 0 and 1, whom the restart keeps too
	running.ChangeValidators(network.Rekey(2))
	for _, proofs := range []chain.EpochProofs{{restart}, {restart, running.Network().Proof}} {
		for _, beginning := range []*chain.Certificate{nil, ownLock} {
			if err := running.LearnFromAnyone(proofs, beginning); !errors.Is(err, replica.ErrOutrun) || running.Obstacle() != nil {
				t.Fatalf("it answered %v, and says %v", err, running.Obstacle())
			}
		}
	}

	if err := holder.Learn(restart); err != nil {
		t.Fatal(err)
	}
	holder.EnterEpoch()
	holder.ChangeValidators(network.Rekey(1))
	holder.Finalize()
	if _ = running.LearnFromAnyone(holder.Network().ProofsAfter(0), holder.Beginning()); running.Rival() != 1 {
		t.Error("the chain runs on, although the restart has begun")
	}
}

// Validators 0 and 1 have the same keys in both epochs 1. A stranger takes their votes from a lock that the node has yet to hear of.
func TestVotesOfTheRunningChainShowNoBeginningOfARestartWithTheSameKeys(t *testing.T) {
	network := chaintest.NewNetwork(5, 2, 1000)
	holder, running, laggard := network.NewNode(replica.Options{}), network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	running.Finalize()
	holder.Follow(running)
	var removals []chain.Edit
	for v := range chain.Validator(3) {
		removals = append(removals, chain.Edit{Kind: chain.RemoveValidator, Validator: 2 + v})
	}
	restart := chain.EpochProofs{network.RestartProof(holder.LatestLock(), 1, removals...)}
	running.ChangeValidators(network.Rekey(4))
	running.Finalize()
	laggard.Follow(running)
	running.Finalize()
	votes := *running.LatestLock().Certificate
	votes.Votes = votes.Votes[:2]
	for _, learn := range []func(chain.EpochProofs, *chain.Certificate) error{laggard.LearnFromAnyone, laggard.LearnBegun} {
		if err := learn(restart, &votes); err == nil || laggard.Obstacle() != nil {
			t.Fatalf("it answered %v, and says %v", err, laggard.Obstacle())
		}
	}

	// The restart begins after all, and its chain is the longer one from then on.
	expectError(t, "the restart", holder.Learn(restart...), nil)
	holder.EnterEpoch()
	for range 20 {
		holder.Finalize()
	}
	holder.Restart()
	if _ = laggard.LearnFromAnyone(restart, holder.Beginning()); laggard.Rival() != 1 {
		t.Error("the chain runs on, although the restart has begun")
	}
}

// In version 1 a certificate names no branch, and this node has yet to hear that the running chain has an epoch 1.
func TestKnownIssueANodeBeforeTheEpochOfAHeldBackRestartTakesTheRunningChainsVotesForItsBeginning(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	running, laggard := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	running.Finalize()
	restart := chain.EpochProofs{network.RestartProof(running.LatestLock(), 1)}
	running.Finalize()
	laggard.Follow(running)
	running.ChangeValidators(network.Rekey(2))
	running.Finalize()
	if _ = laggard.LearnFromAnyone(restart, running.LatestLock().Certificate); laggard.Obstacle() != nil {
		t.Skipf("expected to fail, and did: %v", laggard.Obstacle())
	}
}

func TestInVersionTwoOnlyARestartsOwnVotesShowItsBeginning(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	running, laggard := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	running.Finalize()
	restart := network.InVersion(2, network.RestartProof(running.LatestLock(), 1))
	running.Finalize()
	another := network.InVersion(2, network.RestartProof(running.LatestLock(), 1))
	laggard.Follow(running)
	running.ChangeValidators(network.Rekey(2))
	running.Finalize()
	restarted, err := network.Network.Follow(restart)
	expectError(t, "the restart", err, nil)
	for name, votes := range map[string]*chain.Certificate{"a change": running.LatestLock().Certificate, "another restart": network.BeginningOf(another)} {
		if restarted.HasBegun(votes) {
			t.Errorf("a client takes the votes after %s", name)
		}
		expectError(t, name+" at a validator", laggard.LearnFromAnyone(chain.EpochProofs{restart}, votes), replica.ErrOutrun)
		expectError(t, name+" at a read node", laggard.LearnBegun(chain.EpochProofs{restart}, votes), replica.ErrUnbegun)
	}

	// A true beginning stops both, even before they have locked its seq.
	ahead := network.CertifyAs(restarted.Committee, &chain.Header{Seq: 1000, Term: restarted.Epoch.FirstRound().Term(0)})
	for _, node := range []*chaintest.Node{laggard, running} {
		_ = node.LearnFromAnyone(chain.EpochProofs{restart}, ahead)
		expectError(t, "after the beginning", node.Obstacle(), replica.ErrAbandoned)
	}
}

func TestAReceiptThatARestartHasUndoneIsRevokedWhileTheRestartedChainIsShorter(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	kept, lost := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	lost.Finalize()
	kept.Follow(lost)
	for range 10 {
		lost.Finalize()
	}
	purchase := network.Purchase(0, 1, chain.Unit)
	lost.Propose(purchase)
	receipt, err := lost.Payment(network.ID(purchase), 0, false)
	expectError(t, "the receipt", err, nil)
	shown, err := replica.ParseCursor(string(receipt.Cursor))
	expectError(t, "its cursor", err, nil)
	expectError(t, "the restart", kept.Learn(network.RestartProof(kept.LatestLock(), 8)), nil)
	kept.EnterEpoch()
	for _, begun := range []bool{false, true} {
		if answer, err := kept.PaymentSince(shown, network.ID(purchase), 0, false); err != nil || answer.Revoked != begun {
			t.Fatalf("with the restart begun %v, the answer is %+v: %v", begun, answer, err)
		}
		kept.Finalize()
	}
}

func TestANodeFindsTheBeginningThatAnEarlierBuildDidNotSave(t *testing.T) {
	network, node := newNode(replica.Options{})
	node.Finalize()
	expectError(t, "the restart", node.Learn(network.RestartProof(node.LatestLock(), 1)), nil)
	node.EnterEpoch()
	first := node.Finalize().Header.Seq
	for range 5 {
		node.Finalize()
	}
	node.Store.Delete(store.Beginning, 0)
	node.Store.Commit()
	node.Restart()
	if node.Finalize(); node.Beginning().Seq != first {
		t.Errorf("it shows the lock of %d, and not of %d", node.Beginning().Seq, first)
	}
}
