package reader

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/relay"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

func TestOnlyANodeWithTheWholeHistoryCanCallATransferAbsent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network, memory := chaintest.NewNetwork(3, 2, 3_600_000_000), memnet.New()
		whole, pruning, lagging := network.NewNode(replica.Options{}), network.NewNode(replica.Options{Retain: 2}), network.NewNode(replica.Options{})
		whole.Finalize(network.Fund(0, 10))
		old, unsent := network.Transfer(0, 0, 1, 1), network.Transfer(0, 1, 1, 1)
		whole.LockAt(whole.ProposeTransfers(true, old).Header.Seq)
		for range 400 {
			whole.Finalize()
			pruning.Follow(whole)
		}
		var seeds []string
		for _, seed := range []*chaintest.Node{pruning, lagging, whole} {
			seeds = append(seeds, serve(t, memory, func(ctx context.Context, listener net.Listener) error {
				return rpc.Serve(ctx, listener, rpc.Config{Genesis: network.Genesis, Replica: seed.Reader, Node: root{}})
			}))
		}
		own := network.NewNode(replica.Options{})
		follower := relay.NewFollower(relay.FollowerConfig{Genesis: network.Genesis, Store: own.Store, Replica: own.Writer, Net: memory, Log: slog.New(slog.DiscardHandler)})
		absent := func(transfer *chain.Payment, seeds []string) bool {
			return newTransferLookup(newNode(follower, own.Reader), seeds).absent(t.Context(), transfer.Transfer.Hash, whole.Tips().Locked.Seq+1)
		}
		if absent(old, seeds) || absent(old, seeds[:2]) {
			t.Error("a final transfer is called absent")
		}
		if !absent(unsent, seeds) {
			t.Error("the seed that knows was not asked")
		}
		silent := serve(t, memory, func(ctx context.Context, listener net.Listener) error { <-ctx.Done(); return listener.Close() })
		if began := time.Now(); !absent(unsent, []string{silent, seeds[2]}) || time.Since(began) >= transferLookupTimeout {
			t.Error("a silent seed held up the one that knows")
		}
	})
}
