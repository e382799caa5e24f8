package rpc_test

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

func TestANodeNeverOffersAVacantLane(t *testing.T) {
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 1000)
	node := network.NewNode(replica.Options{})
	node.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: 0})
	for nearest, want := range []chain.Validator{1, 1, 2} {
		equal(t, rpc.OfferedLane(node.Reader.Network(), chain.Validator(nearest)), want)
	}
}

func TestAStaleNodeOffersOnlyALockThatItsDiskHas(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartIn(chain.LatestProtocol, memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		node := cluster.NewNode(replica.Options{})
		node.Finalize()
		node.Store.Commit()
		served := cluster.Serve(node, rpc.Limits{})
		served.SetHealth(true, true)
		conn, err := client.DialWith(t.Context(), served.URL, client.Config{DialContext: cluster.DialContext})
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		var offered api.Epochs
		if err := conn.Call(t.Context(), api.MethodEpochs, api.EpochsParams{}, &offered); err != nil || offered.Lock == nil {
			t.Fatalf("no lock is offered: %v", err)
		}
		if unsynced := node.Disk.Unsynced(); unsynced > 0 {
			t.Errorf("a loss of power could still take %d writes", unsynced)
		}
	})
}

func TestAnAbandonedNodeShowsTheBlocksThatWereUndone(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartIn(chain.LatestProtocol, memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		node := cluster.NewNode(replica.Options{})
		node.Finalize()
		otherSide, undone := cluster.NewNode(replica.Options{}), cluster.Purchase(0, 1, 5)
		node.Finalize(undone)
		otherSide.ChangeValidators(cluster.Rekey(0))
		must(t, node.Epochs.Learn(otherSide.Network().Proof))
		conn, err := client.DialWith(t.Context(), cluster.Serve(node, rpc.Limits{}).URL, client.Config{DialContext: cluster.DialContext})
		must(t, err)
		defer conn.Close()

		var block api.Block
		must(t, conn.Call(t.Context(), api.MethodBlock, api.BlockParams{Number: 2, Receipts: true}, &block))
		equal(t, block.AsOf.Stale && len(block.Partials[0].Receipts) == 1, true)
		equal(t, conn.Call(t.Context(), api.MethodPayment, api.PaymentParams{ID: cluster.ID(undone)}, new(api.Payment)) != nil, true)
	})
}

// A client that does not implement a version would take a restart in it for one that has not begun, and go on believing the removed validators.
func TestOnlyAClientThatImplementsAVersionIsLedIntoIt(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartIn(chain.FirstProtocol, memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		node := cluster.NewNode(replica.Options{})
		served, config := cluster.Serve(node, rpc.Limits{}), client.Config{DialContext: cluster.DialContext}
		conn, err := client.DialWith(t.Context(), served.URL, config)
		must(t, err)
		defer conn.Close()
		answers := func(p api.EpochsParams) bool {
			return conn.Call(t.Context(), api.MethodEpochs, p, new(api.Epochs)) == nil
		}
		equal(t, answers(api.EpochsParams{}), true)

		node.FinalizeActs(cluster.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: 2}}))
		equal(t, node.Reader.Network().Protocol, 2)
		equal(t, answers(api.EpochsParams{}), false)
		equal(t, answers(api.EpochsParams{Protocol: 1}), false)
		equal(t, answers(api.EpochsParams{Protocol: 2}), true)
		equal(t, answers(api.EpochsParams{After: chain.MaxEpoch}), true)

		config.URLs = []string{served.URL}
		updated, err := client.Connect(t.Context(), config)
		must(t, err)
		defer updated.Close()
		equal(t, updated.Network().Protocol, 2)
	})
}
