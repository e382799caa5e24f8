package rpc_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// Each epoch's proof repeats all earlier changes of operators, so what a client must read and verify grows as the square of the chain's age.
func TestKnownIssueAChainTwiceAsOldCostsThriceTheBytesToConnect(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartIn(chain.LatestProtocol, memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		node, operators := cluster.NewNode(replica.Options{}), cluster.OperatorKeys
		var received []int64
		for i := range 60 {
			successor := chain.NewKey([32]byte{'o', byte(i)})
			node.FinalizeActs(cluster.Act(uint64(i), &chain.SetOperators{Operators: []chain.PublicKey{successor.Public()}}, operators...))
			operators = []chain.PrivateKey{successor}
			change := node.ValidatorsAct(cluster.Rekey(0))
			node.FinalizeActs(cluster.Act(change.Version, change.Change, successor))
			if node.EnterEpoch(); (i+1)%30 == 0 {
				received = append(received, bytesToConnect(t, cluster, node))
			}
		}
		t.Logf("%d bytes after 30 changes, and %d after 60", received[0], received[1])
		knownissue.Expect(t, "the bytes to connect grow faster than the chain's age", received[1] > 3*received[0])
	})
}

func bytesToConnect(t *testing.T, cluster *rpctest.Cluster, node *chaintest.Node) int64 {
	var received atomic.Int64
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := cluster.DialContext(ctx, network, address)
		return meteredConn{conn, &received}, err
	}
	connected, err := client.Connect(t.Context(), client.Config{URLs: []string{cluster.Serve(node, rpc.Limits{}).URL}, DialContext: dial})
	must(t, err)
	defer connected.Close()
	equal(t, connected.Network().Epoch, node.Network().Epoch)
	return received.Load()
}

type meteredConn struct {
	net.Conn
	received *atomic.Int64
}

func (c meteredConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.received.Add(int64(n))
	return n, err
}
