package client_test

import (
	"context"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
)

func TestAReceiptFromBeforeANodesSnapshotIsSealedThere(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cluster := rpctest.StartIn(chain.LatestProtocol, memnet.New(), 0, rpc.Limits{})
		defer cluster.Close()
		upstream, node := cluster.NewNode(replica.Options{CheckpointEvery: 8}), cluster.NewNode(replica.Options{})
		purchase := cluster.Purchase(0, 1, 1)
		upstream.Finalize(purchase)
		node.Follow(upstream)
		for range 2 * ancestry.Width {
			upstream.Finalize()
			upstream.Settle()
		}
		must(t, node.RestoreFrom(upstream))
		node.Follow(upstream)
		must(t, node.Seals().Keep(node.Attest(chain.Attestation{Stage: chain.StageSeal, Header: node.Final().Header}, node.Network().Supermajority())))
		cluster.Kept = func(_ context.Context, seq uint64, top *chain.Header) (*chain.Ancestor, *api.Error) {
			path, _ := upstream.Ancestry().Prove(seq, top.Seq)
			return path, nil
		}
		c, err := client.Connect(t.Context(), client.Config{DialContext: cluster.DialContext, URLs: []string{cluster.Serve(node, rpc.Limits{}).URL}})
		must(t, err)
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), chain.DefaultLifetime)
		defer cancel()
		_, err = c.Await(ctx, cluster.ID(purchase), chain.Sealed)
		must(t, err)
	})
}
