package replica_test

import (
	"errors"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
)

// moving returns a node whose every block has a move, and counts the jobs that it spreads over processors.
func moving(blocks int) (network *chaintest.Network, node *chaintest.Node, jobs *int) {
	network, jobs = chaintest.NewNetworkIn(chain.LatestProtocol, 4, blocks, 1000), new(int)
	node = network.NewNode(replica.Options{CheckpointEvery: 8, SideBySide: func(n int, call func(int)) {
		for i := range n {
			*jobs++
			call(i)
		}
	}})
	for i := range blocks {
		p := network.Purchase(i, i, 0)
		p.Reference = ""
		p, _ = p.SettingHome()
		node.Finalize(p)
	}
	return network, node, jobs
}

func cutAt(node *chaintest.Node, seq uint64) (*slicing.Cut, error) {
	frame, err := node.Frame(seq)
	if err != nil {
		return nil, err
	}
	return node.Slices.Cut(frame)
}

func TestCatchingUpTakesLaterMovesBackOnlyOnce(t *testing.T) {
	const blocks = 200
	network, node, jobs := moving(blocks)
	*jobs = 0
	for i := range blocks {
		if cut, err := cutAt(node, uint64(i+1)); err != nil || len(cut.Of(slicing.Home(network.Address(i)))) != 1 {
			t.Fatalf("partial block %d: %v", i+1, err)
		}
	}
	if *jobs > 20*blocks {
		t.Errorf("cutting %d partial blocks took %d jobs", blocks, *jobs)
	}
}

func TestASnapshotAndASuccessorKeepTheHomes(t *testing.T) {
	network, source, _ := moving(20)
	restored := network.NewNode(replica.Options{})
	if err := restored.RestoreFrom(source); err != nil {
		t.Fatal(err)
	}
	source.Finalize(network.Purchase(1, 2, 1))
	restored.Follow(source) // It compares each header's extension with its own.
	if _, err := cutAt(restored, 3); !errors.Is(err, replica.ErrPruned) {
		t.Errorf("before its snapshot the node has slices: %v", err)
	}
	next := source.Successor()
	heir := next.NewNode(replica.Options{})
	for name, cut := range map[string]func() (*slicing.Cut, error){
		"snapshot":  func() (*slicing.Cut, error) { return cutAt(restored, 21) },
		"successor": func() (*slicing.Cut, error) { return heir.Slices.Cut(&heir.Finalize(next.Purchase(1, 2, 1)).Frame) },
	} {
		if cut, err := cut(); err != nil || len(cut.Of(slicing.Home(network.Address(2)))) != 1 {
			t.Errorf("after a %s the shop's home lacks its payment: %v", name, err)
		}
	}
}
