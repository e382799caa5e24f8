package replica_test

import (
	"errors"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// A restart comes too late, and the chain then reaches an epoch with its number and most of its keys.
func TestOnlyARestartsOwnVotesShowThatItHasBegun(t *testing.T) {
	network, running := newNode(replica.Options{})
	running.Finalize()
	late := network.InVersion(2, network.RestartProof(running.LatestLock(), 1))
	running.Finalize()
	another := network.InVersion(2, network.RestartProof(running.LatestLock(), 1))
	running.ChangeValidators(network.Rekey(2))
	running.Finalize()

	restarted, err := network.Network.Follow(late)
	expectError(t, "the restart", err, nil)
	for name, votes := range map[string]*chain.Certificate{"a change": running.LatestLock().Certificate, "another restart": network.BeginningOf(another)} {
		if restarted.HasBegun(votes) {
			t.Errorf("the votes after %s pass for its beginning", name)
		}
	}
	if !restarted.HasBegun(network.BeginningOf(late)) {
		t.Error("its own votes show nothing")
	}
}

// A node replaces damaged data by itself, but this folder may be the only record of the payments that were undone.
func TestAFolderThatAPastRestartUndidIsNeverCalledDamaged(t *testing.T) {
	for _, checkpointEvery := range []uint64{2, 1000} {
		network, node := newNode(replica.Options{CheckpointEvery: checkpointEvery})
		grow(network, node, 1)
		restart := network.RestartProof(node.LatestLock(), 9)
		node.ChangeValidators(network.Rekey(0))
		node.ChangeValidators(network.Rekey(1))
		grow(network, node, 8)
		onlyTheRestart := []store.Change{{Key: store.Key{Table: store.Epochs}, Value: restart.Append(nil)}, {Key: store.Key{Table: store.Epochs, N: 1}}}
		expectError(t, "replacing its epochs", node.Store.Write(onlyTheRestart), nil)
		node.Store.Commit()

		reopened, err := replica.Open(network.Genesis, node.Store, replica.Options{})
		if err == nil {
			err = reopened.Epochs.Obstacle()
		}
		if !errors.Is(err, replica.ErrAbandoned) || errors.Is(err, store.ErrCorrupt) {
			t.Errorf("with a checkpoint every %d blocks: %v", checkpointEvery, err)
		}
	}
}

// Each side of a fork has begun an epoch 1, and a forced restart chose the other.
func TestAnAbandonedFolderOpensWithTheEpochsOfItsOwnSide(t *testing.T) {
	for _, checkpointEvery := range []uint64{2, 1000} {
		network, loser := newNode(replica.Options{CheckpointEvery: checkpointEvery})
		winner := network.NewNode(replica.Options{})
		loser.ChangeValidators(network.Rekey(0))
		grow(network, loser, 8)
		grow(network, winner, 1)
		winner.ChangeValidators(network.Rekey(1))
		grow(network, winner, 12)
		expectError(t, "the restart", winner.Epochs.Learn(network.RestartProof(winner.LatestLock(), 8)), nil)

		own, last := loser.Network().ProofsAfter(0), loser.Tips().Locked
		rows := []store.Change{{Key: store.Key{Table: store.Branch}, Value: own.Append(nil)}}
		for i, proof := range winner.Network().ProofsAfter(0) {
			rows = append(rows, store.Change{Key: store.Key{Table: store.Epochs, N: uint64(i)}, Value: proof.Append(nil)})
		}
		expectError(t, "writing what the previous release did", loser.Store.Write(rows), nil)
		loser.Store.Commit()

		reopened, err := replica.Open(network.Genesis, loser.Store, replica.Options{})
		if err != nil {
			t.Fatal(err)
		}
		expectError(t, "running it", reopened.Epochs.Obstacle(), replica.ErrAbandoned)
		if got := reopened.Tips().Locked; got.Hash != last.Hash {
			t.Errorf("it ends at partial block %d, and not at %d", got.Seq, last.Seq)
		}
	}
}
