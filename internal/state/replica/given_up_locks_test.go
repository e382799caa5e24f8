package replica_test

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

func TestANodeThatARivalRestartHadStoppedStaysSoUnlessThatWasOverruled(t *testing.T) {
	for overrules, want := range map[chain.Epoch]error{0: replica.ErrAbandoned, 8: nil} {
		network, node := newNode(replica.Options{})
		node.FinalizeActs(network.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 9, Protocol: 1}, Overrules: overrules}))
		node.Store.Put(store.Rival, 0, []byte{0, 0, 0, 8})
		node.Store.Commit()
		node.Restart()
		expectError(t, "the obstacle", node.Epochs.Obstacle(), want)
	}
}

func TestARestartThatWasHeldBackAsLateStaysSo(t *testing.T) {
	network, node := newNode(replica.Options{})
	grow(network, node, 1)
	expectError(t, "the restart", node.Epochs.Learn(network.RestartProof(node.LatestLock(), 8)), nil)
	expectError(t, "while it is not known to be late", node.Epochs.Obstacle(), nil)
	act := node.Network().BegunBy()
	node.Store.Put(store.Outruns, 0, append(act[:], "the proof of a later lock"...))
	node.Store.Commit()
	node.Restart()
	expectError(t, "the obstacle", node.Epochs.Obstacle(), replica.ErrAbandoned)
}
