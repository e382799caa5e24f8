package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/replica"
)

func TestTheLastSealWaitsUntilTheNodeHasItsBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 0)
		source, node, in := network.NewNode(replica.Options{}), network.NewNode(replica.Options{}), make(sealIntake)
		seal := source.Attest(chain.Attestation{Stage: chain.StageSeal, Header: source.Finalize().Header}, 3)
		go in.run(t.Context(), node.Reader)
		in <- seal
		time.Sleep(time.Minute)
		node.Follow(source)
		if time.Sleep(3 * sealPatience); node.Seals().Latest() != seal {
			t.Error("the node has no seal")
		}
	})
}

func TestKnownIssueASnapshotThatSkipsTheLastSealLeavesAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 0)
		source, node, in := network.NewNode(replica.Options{CheckpointEvery: 8}), network.NewNode(replica.Options{}), make(sealIntake)
		go in.run(t.Context(), node.Reader)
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
		in <- last
		time.Sleep(time.Minute)
		knownissue.Expect(t, "the node keeps its earlier seal", node.Seals().Latest().Seq() == earlier.Seq())
	})
}
