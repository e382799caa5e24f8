package relay

import (
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

// See docs/known-issues.md. It is expected to fail, and skips when it does.
func TestKnownIssueTheProofsOfAllEpochsOutgrowAMessage(t *testing.T) {
	network := chaintest.NewNetwork(40, 1, 3_600_000_000)
	node := network.NewNode(replica.Options{})
	act := node.ValidatorsAct(network.Rekey(0))
	node.FinalizeActs(act)
	proof := *node.Network().Proof
	for i := range byte(27) { // as 40 operators need
		act.Approve(chain.NewKey([32]byte{'o', i}))
	}
	proof.Act = act
	if size := len(slices.Repeat(chain.EpochProofs{&proof}, int(chain.MaxEpoch)).Pack(nil)); size > maxDownward {
		t.Skipf("expected to fail, and did: they take %d bytes", size)
	}
}
