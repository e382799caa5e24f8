package replica_test

import (
	"testing"

	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

// forkedAndChanged returns two sides of a fork that have both changed their validators.
func forkedAndChanged() (network *chaintest.Network, ours, theirs *chaintest.Node) {
	network, ours, theirs = forked(replica.Options{}, 1, 1)
	ours.ChangeValidators(network.Rekey(0))
	theirs.ChangeValidators(network.Rekey(1))
	ours.Finalize()
	theirs.Finalize()
	return network, ours, theirs
}

// halts shows a node the other side, and reports whether it has halted.
func halts(t *testing.T, node, other *chaintest.Node) bool {
	t.Helper()
	if err := node.Forks().Compare(other.Forks().OwnSide(node.Tips().Locked.Seq)); err != nil {
		t.Fatal(err)
	}
	return node.Forks().Open() != nil
}

func TestASettlementDoesNotCoverChangedSidesThatBothRunOn(t *testing.T) {
	network, ours, theirs := forkedAndChanged()
	settle := func(through uint64) {
		ours.Options.ForksSettledThrough, ours.Options.Started = through, network.Slot
		ours.Restart()
		network.Slot += 10
		ours.Finalize()
	}
	if settle(1000); halts(t, ours, theirs) {
		t.Fatal("a side that has stopped halts it")
	}
	for range 2 {
		theirs.Finalize()
		ours.Finalize()
	}
	if !halts(t, ours, theirs) {
		t.Fatal("both sides run on")
	}
	if ours.Restart(); ours.Forks().Open() == nil {
		t.Error("a restart has ended the halt")
	}
	if settle(1001); halts(t, ours, theirs) || ours.Forks().OtherSide() != nil {
		t.Error("another value does not settle it")
	}
}

func TestTheSideThatHasHaltedANodeOutlastsARestart(t *testing.T) {
	network, ours, theirs := forkedAndChanged()
	reader := network.NewNode(replica.Options{})
	reader.Follow(ours)
	for range 3 {
		ours.Finalize()
		theirs.Finalize()
	}
	halts(t, ours, theirs)
	ours.Restart()
	side := ours.Forks().OtherSide()
	if side == nil {
		t.Fatal("it has forgotten the other side")
	}
	if err := reader.Forks().CompareHalt(side); err != nil || reader.Forks().Open() == nil {
		t.Errorf("a read node that is behind runs on: %v", err)
	}
}
