package client_test

import (
	"testing"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// restartAt has the keys restart a node's chain after its latest lock, as the commands do.
func restartAt(t *testing.T, cluster *rpctest.Cluster, node *chaintest.Node, limits rpc.Limits, keys ...chain.PrivateKey) {
	t.Helper()
	c, err := client.Connect(t.Context(), client.Config{URLs: []string{cluster.Serve(node, limits).URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	base, err := c.RestartBase(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	next := chain.NewEpoch{Epoch: node.Network().Epoch + 1, Protocol: chain.FirstProtocol, Succession: base.Succession}
	if _, err := c.Restart(t.Context(), cluster.Act(0, &chain.Restart{NewEpoch: next, After: base.Position()}, keys...)); err != nil {
		t.Fatal(err)
	}
	if node.Network().Epoch != next.Epoch {
		t.Errorf("the node is in epoch %d, and not %d", node.Network().Epoch, next.Epoch)
	}
}

func TestARestartFitsARequestHoweverManyEpochsCameBefore(t *testing.T) {
	cluster := rpctest.Start(0, rpc.Limits{})
	defer cluster.Close()
	node := cluster.NewNode(replica.Options{})
	for range 20 {
		node.ChangeValidators(cluster.Rekey(0))
	}
	node.Finalize()
	restartAt(t, cluster, node, rpc.Limits{RequestBytes: 8 << 10})
}

func TestASecondRestartCanFollowOneThatUndidAChangeOfOperators(t *testing.T) {
	cluster := rpctest.Start(0, rpc.Limits{})
	defer cluster.Close()
	node, successor := cluster.NewNode(replica.Options{}), chain.NewKey([32]byte{'o'})
	node.Finalize()
	undone := cluster.Act(0, &chain.SetOperators{Operators: []chain.PublicKey{successor.Public()}})
	first := cluster.RestartProof(node.LatestLock(), 1)
	cluster.Reapprove(first, []*chain.Act{undone}, successor)
	if err := node.Learn(first); err != nil {
		t.Fatal(err)
	}
	// The chain does not get going, so the state still has the former operators.
	restartAt(t, cluster, node, rpc.Limits{}, successor)
}
