package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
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
