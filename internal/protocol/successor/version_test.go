package successor_test

import (
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestASuccessorKeepsTheVersionThatItsParentHadReached(t *testing.T) {
	for _, c := range []struct{ began, reached, want chain.Protocol }{{1, 2, 3}, {3, 3, 3}, {3, 4, 4}, {4, 4, 4}} {
		network := chaintest.NewNetworkIn(c.began, 3, 4, 1000)
		node := network.NewNode(replica.Options{})
		act := node.ValidatorsAct()
		change := *act.Change.(*chain.SetValidators)
		change.Protocol = c.reached
		node.FinalizeActs(network.Act(act.Version, &change))

		heir := node.Successor().NewNode(replica.Options{})
		heir.Finalize()
		if got, marks := heir.Network().Protocol, heir.Head().Governance().MarksStandings(); got != c.want || marks != got.Rules().MarksStandings {
			t.Errorf("%+v: the successor runs version %d, and marks standings: %t", c, got, marks)
		}
	}
}
