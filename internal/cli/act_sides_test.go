package cli

import (
	"errors"
	"testing"

	"kestrel/internal/admin"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func TestARestartMayChooseTheSideThatHasHeardOfTheOthersChange(t *testing.T) {
	network := chaintest.NewNetwork(3, 2, 1000)
	short, long := network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	short.ChangeValidators(network.Rekey(0))
	for range 5 {
		long.Finalize()
	}
	known := short.Network()
	offer := func(node *chaintest.Node) *admin.RestartBase {
		return &admin.RestartBase{Header: node.Locked().Header, Rank: node.Locked().Header.Ballot(), Network: known}
	}
	bases, chosen, err := rankBases(known, []*admin.RestartBase{offer(long), offer(long)})
	if err != nil || chosen.Epoch != 0 || bases[0].Header != long.Locked().Header || warnOfOtherSide(known, chosen) == "" {
		t.Errorf("the long side alone gives %v, without a warning or in another epoch", err)
	}
	if _, _, err := rankBases(known, []*admin.RestartBase{offer(long), offer(short)}); !errors.Is(err, errDifferentSides) {
		t.Errorf("both sides give %v", err)
	}
}
