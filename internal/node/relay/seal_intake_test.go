package relay

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
)

func TestTheLastSealWaitsUntilTheNodeHasItsBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 0)
		source, node, in := network.NewNode(replica.Options{}), network.NewNode(replica.Options{}), make(sealIntake)
		seal := source.Attest(chain.Attestation{Stage: chain.StageSeal, Header: source.Finalize().Header}, 3)
		go in.run(t.Context(), node.Chain, askerOf(source))
		in <- seal
		time.Sleep(time.Minute)
		node.Follow(source)
		if time.Sleep(3 * sealPatience); node.Seals().Latest() != seal {
			t.Error("the node has no seal")
		}
	})
}

func askerOf(source *chaintest.Node) ancestorAsker {
	return func(want wantAncestor, reply func(*chain.Ancestor)) bool {
		path, _ := source.Ancestry().Prove(want.seq, want.descendant)
		reply(path)
		return true
	}
}

func TestASnapshotThatSkipsTheLastSealBringsItWithItsPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 0)
		source, node, in := network.NewNode(replica.Options{CheckpointEvery: 8}), network.NewNode(replica.Options{}), make(sealIntake)
		ctx, stop := context.WithCancel(t.Context())
		go in.run(ctx, node.Chain, askerOf(source))
		earlier := source.Attest(chain.Attestation{Stage: chain.StageSeal, Header: source.Finalize().Header}, 3)
		node.Follow(source)
		in <- earlier
		synctest.Wait()
		var last *chain.Attestation
		for block := range 2 * ancestry.Width { // A snapshot brings the latest hashes along.
			if header := source.Finalize().Header; block == 20 {
				last = source.Attest(chain.Attestation{Stage: chain.StageSeal, Header: header}, 3)
			}
			source.Settle()
		}
		if err := node.RestoreFrom(source); err != nil {
			t.Fatal(err)
		}
		node.Follow(source)
		other := network.NewNode(replica.Options{})
		for range last.Seq() - 1 {
			other.Finalize()
		}
		in <- other.Attest(chain.Attestation{Stage: chain.StageSeal, Header: other.Finalize(network.Purchase(0, 1, 1)).Header}, 3)
		if time.Sleep(time.Minute); node.Seals().Latest() != earlier {
			t.Fatal("it has taken the seal of another side")
		}
		in <- last
		time.Sleep(time.Minute)
		stop()
		synctest.Wait()
		for range ancestry.Width {
			source.Finalize()
		}
		node.Follow(source)
		node.Restart()
		lock := node.Locked().Header
		if path, _ := node.Ancestry().Prove(last.Seq(), lock.Seq); node.Seals().Latest().Seq() != last.Seq() || path == nil || path.Hash != last.Header.Hash || !path.Of(&lock) {
			t.Errorf("its seal is at %d, with the path %v", node.Seals().Latest().Seq(), path)
		}
	})
}
