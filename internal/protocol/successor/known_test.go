package successor_test

import (
	"errors"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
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

func TestKnownIssueAnyNodeCanReportForASeat(t *testing.T) {
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 4, 1000)
	node := network.NewNode(replica.Options{})
	node.Finalize()
	source := successor.From(node.Writer, node.Store, 0)
	if !errors.Is(source.CheckReports(nil), successor.ErrSealed) {
		t.Fatal("the export needs no reports")
	}
	var claims []successor.Report
	for _, key := range network.Network.Validators {
		claims = append(claims, successor.ReportOf(network.Network, &api.Epochs{Log: &api.LogEnd{Keys: []chain.PublicKey{key}}}, new(api.Seal)))
	}
	knownissue.Expect(t, "reports count without a signature", source.CheckReports(claims) == nil)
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
