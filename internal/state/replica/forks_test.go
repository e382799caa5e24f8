package replica_test

import (
	"errors"
	"testing"

	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
)

func TestASnapshotNeedsProofThatItExtendsTheLastLock(t *testing.T) {
	network, source := newNode(replica.Options{CheckpointEvery: 4, Retain: 4})
	grow(network, source, 2)
	source.LockAt(source.Propose().Header.Seq)
	node := network.NewNode(replica.Options{})
	node.Follow(source)
	locked := node.Locked().Header
	grow(network, source, 2*ancestry.Width) // and it prunes all of that but the hashes
	seq, _, _ := source.Snapshots.Snapshot()
	ofFinal, _ := source.Ancestry().Prove(node.Final().Header.Seq, seq)
	bent, _ := source.Ancestry().Prove(locked.Seq, seq)
	bent.Hash[0]++
	at, snapshot := source.LatestSnapshot()
	for i, got := range []error{node.Load(at, snapshot, nil), node.Load(at, snapshot, ofFinal), node.Load(at, snapshot, bent)} {
		if want := []error{replica.ErrUnprovenSnapshot, replica.ErrUnprovenSnapshot, replica.ErrFalseSnapshot}[i]; !errors.Is(got, want) {
			t.Errorf("case %d: got %v, want %v", i, got, want)
		}
	}
	if node.Locked().Header != locked || node.Forks().Open() != nil {
		t.Fatal("the node has moved, or halted")
	}
	source.Restart()
	if err := node.RestoreFrom(source); err != nil {
		t.Fatal(err)
	}
	node.Follow(source)
}

// The two sides share every final block of the loser, and differ only in a partial block that it has locked since.
func TestASnapshotOfAnotherBranchIsKeptAsEvidence(t *testing.T) {
	network, winner := newNode(replica.Options{CheckpointEvery: 4})
	grow(network, winner, 2)
	loser := network.NewNode(replica.Options{})
	loser.Follow(winner)
	own := loser.Propose(network.Purchase(2, 3, 7)).Header
	loser.LockAt(own.Seq)
	loser.Store.Commit()
	grow(network, winner, 10)
	if err := loser.RestoreFrom(winner); !errors.Is(err, replica.ErrFork) || loser.Locked().Header != own {
		t.Fatalf("got %v, at partial block %d", err, loser.Locked().Header.Seq)
	}
	for range 2 {
		loser.Disk.Crash(0)
		loser.Restart()
		evidence := loser.Forks().Evidence()
		if len(evidence) != 1 || evidence[0].Verify(network.Network) != nil || loser.Forks().Open() == nil {
			t.Fatalf("the evidence is %+v, and the open fork %v", evidence, loser.Forks().Open())
		}
		if err := loser.RestoreFrom(winner); !errors.Is(err, replica.ErrFork) {
			t.Fatalf("the other side's snapshot gave %v", err)
		}
	}
}

func TestAPartialBlockWithFalseAncestorsIsRefused(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 2)
	frame := node.Build(false).Frame
	frame.Header.Ancestors[0]++
	if _, err := node.Verify(node.Head(), &frame); err == nil {
		t.Fatal("it was accepted")
	}
}
