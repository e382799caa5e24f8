package epochsync

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestAPastForcedRestartStopsAValidatorOnlyIfItHadBegun(t *testing.T) {
	t.Parallel()
	for _, stranger := range []bool{false, true} {
		network := chaintest.NewNetwork(3, 2, 1000)
		running, holder := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
		running.Finalize()
		holder.Follow(running)
		running.Finalize(network.Purchase(0, 1, 1))
		if err := holder.Epochs.Learn(network.RestartProof(holder.LatestLock(), 8)); err != nil {
			t.Fatal(err)
		}
		keys := map[bool]chain.PublicKey{false: network.Network.Key(1), true: network.NewValidatorKey().Public()}
		if call(t, holder, running, keys[stranger], network.Network.Key(0), new(taker)); !runs(running) {
			t.Fatalf("a restart that never began has stopped it (from a stranger: %t)", stranger)
		}
		holder.EnterEpoch()
		holder.Finalize()
		if call(t, holder, running, keys[stranger], network.Network.Key(0), new(taker)); runs(running) {
			t.Errorf("it runs on beside the restarted chain (from a stranger: %t)", stranger)
		}
	}
}
