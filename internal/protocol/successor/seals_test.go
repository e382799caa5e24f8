package successor_test

import (
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/successor"
	"kestrel/internal/state/replica"
)

func TestOnlyASignedReportWithItsPledgesCountsForASeat(t *testing.T) {
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 4, 1000)
	node := network.NewNode(replica.Options{})
	seals, own := node.Seals(), network.ValidatorKeys[:1]
	if err := seals.Keep(node.Attest(chain.Attestation{Stage: chain.StagePledge, Header: node.Finalize().Header}, 3)); err != nil || seals.SignReports(own) != nil {
		t.Fatalf("it reports before the end: %v", err)
	}
	if err := node.EndChain(); err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(*api.Seal){
		"true":                func(*api.Seal) {},
		"forgetful":           func(s *api.Seal) { s.Reports = nil },
		"for another key":     func(s *api.Seal) { s.Reports[0].Key = network.Network.Key(1) },
		"without its pledges": func(s *api.Seal) { s.Testimony = nil },
		"of no pledges":       func(s *api.Seal) { s.Testimony, s.Reports[0].Pledged = nil, 0 },
	} {
		answer := &api.Seal{Testimony: seals.Testimony(), Reports: seals.SignReports(own)}
		spoil(answer)
		if keys := successor.ReportOf(network.Network, answer).Keys; (len(keys) == 1) != (name == "true") {
			t.Errorf("a report that is %s counts for %d seats", name, len(keys))
		}
	}
}
