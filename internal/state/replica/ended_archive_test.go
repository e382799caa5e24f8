package replica_test

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestOnAnEndedChainAnArchiveMissesEvenItsLastSignedPayments(t *testing.T) {
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 1000)
	source, archive := network.NewNode(replica.Options{}), network.NewNode(replica.Options{KeepBodies: true, WantBodies: true})
	for range 3 {
		source.Finalize(network.Purchase(0, 1, 1))
	}
	if archive.Follow(source); archive.History.Missing() != 0 {
		t.Errorf("it misses %d blocks whose signed payments are on their way", archive.History.Missing())
	}
	if err := archive.Succeed(source.Successor().Genesis.Network); err != nil || archive.History.Missing() != 3 {
		t.Errorf("after the end it misses %d blocks (%v)", archive.History.Missing(), err)
	}
}
