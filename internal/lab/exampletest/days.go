package exampletest

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// A Network is for a story that takes days. Its one node soon prunes its history, and each account has 100.00.
type Network struct {
	*rpctest.Cluster
	t *testing.T
}

// Start starts one, within [memnet.Test].
func Start(t *testing.T) *Network {
	n := &Network{rpctest.StartIn(chain.LatestProtocol, memnet.New(), 0, rpc.Limits{}), t}
	t.Cleanup(n.Close)
	n.Serve(n.NewNode(replica.Options{Retain: 8, CheckpointEvery: 4}), rpc.Limits{})
	n.Run()
	return n
}

// After lets so much of the chain's time pass, and returns a new client.
func (n *Network) After(pause time.Duration) *client.Client {
	n.BetweenSteps(func() { n.Ahead += pause })
	time.Sleep(min(pause, 15*time.Second))
	kestrel, err := client.Connect(n.t.Context(), client.Config{URLs: n.URLs(), DialContext: n.DialContext})
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(kestrel.Close)
	return kestrel
}
