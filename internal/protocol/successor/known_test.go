package successor_test

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/knownissue"
	"kestrel/internal/protocol/successor"
	"kestrel/internal/state/replica"
)

// The survivor's folder is the same as if the lost majority had locked its vote.
func TestKnownIssueASuccessorKeepsAVoteThatTheLostMajorityOverruled(t *testing.T) {
	network, survivor := newNode()
	survivor.LockAt(survivor.Seal(false, nil).Seq)
	lost := network.NewNode(replica.Options{})
	lost.Follow(survivor)
	lost.Finalize(network.Purchase(0, 2, 5))
	survivor.Seal(false, nil, network.Signed(network.Purchase(0, 1, 5))...)
	base := successor.From(survivor.Writer, survivor.Store, 0).Base()
	knownissue.Expect(t, "the base conflicts with a final block", lost.Forks().Contradicts(base.Seq, base.Hash))
}

func TestKnownIssueAnEmptyNodeBelievesAnEndByRetiredOperators(t *testing.T) {
	network, current := newNode()
	end := api.EndParams{End: network.EndProof().Append(nil)}
	current.FinalizeActs(network.Act(0, &chain.SetOperators{Operators: []chain.PublicKey{network.AccountKeys[0].Public()}}))
	if current.Ending().Take(end) == nil {
		t.Fatal("a node that has seen them replaced believes it")
	}
	knownissue.Expect(t, "it ends", network.NewNode(replica.Options{}).Ending().Take(end) == nil)
}
