package replica_test

import (
	"errors"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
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
