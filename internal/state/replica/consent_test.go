package replica_test

import (
	"errors"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestAConsentInAFolderBindsUntilItsRestartBeginsOrNeverCan(t *testing.T) {
	for name, free := range map[string]func(*chaintest.Network, *chaintest.Node, *chain.EpochProof){
		"it begins": func(_ *chaintest.Network, node *chaintest.Node, restart *chain.EpochProof) {
			expectError(t, "the restart", node.Epochs.Learn(restart), nil)
		},
		"the chain locks more": func(network *chaintest.Network, node *chaintest.Node, _ *chain.EpochProof) { grow(network, node, 1) },
		"it was cancelled": func(_ *chaintest.Network, node *chaintest.Node, restart *chain.EpochProof) {
			expectError(t, "the row", errors.Join(node.Store.Write(chaintest.ConsentRow(restart, true)), node.Store.Sync()), nil)
			node.Restart()
		},
	} {
		network, node := newNode(replica.Options{})
		grow(network, node, 1)
		restart := network.OrdinaryRestartProof(node.LatestLock(), 8)
		expectError(t, "the row", errors.Join(node.Store.Write(chaintest.ConsentRow(restart, false)), node.Store.Sync()), nil)
		for range 2 {
			node.Restart()
			expectError(t, "after a start", node.Epochs.Obstacle(), replica.ErrConsented)
		}
		free(network, node, restart)
		expectError(t, name, node.Epochs.Obstacle(), nil)
	}
}

func TestNoRestartFollowsAPartialBlockOfVersionFive(t *testing.T) {
	for version, want := range map[chain.Protocol]error{4: nil, 5: chain.ErrNoRestarts} {
		network := chaintest.NewNetworkIn(version, 3, 2, 1000)
		node := network.NewNode(replica.Options{})
		grow(network, node, 1)
		expectError(t, "the restart", node.Epochs.Learn(network.InVersion(version, network.OrdinaryRestartProof(node.LatestLock(), 8))), want)
	}
}
