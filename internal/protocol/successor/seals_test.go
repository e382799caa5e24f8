package successor_test

import (
	"errors"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/successor"
	"kestrel/internal/state/ancestry"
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

// The next epoch may have sealed, on the handover of a validator that has no pledges of it.
func TestAReportCountsOnlyWithTheEpochsThatItsSignerKnows(t *testing.T) {
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 4, 1000)
	node := network.NewNode(replica.Options{})
	node.ChangeValidators(network.Rekey(1))
	if err := node.EndChain(); err != nil {
		t.Fatal(err)
	}
	answer := &api.Seal{Reports: node.Seals().SignReports(network.ValidatorKeys[:1])}
	if len(successor.ReportOf(node.Network(), answer).Keys) != 1 {
		t.Error("the whole report does not count")
	}
	for _, claimed := range []chain.Epoch{1, 0} {
		if answer.Reports[0].Epoch = claimed; len(successor.ReportOf(node.Network().Until(0), answer).Keys) != 0 {
			t.Errorf("without its last epoch, it counts as one of epoch %d", claimed)
		}
	}
}

func TestAFolderDoesNotVouchForBlocksWhoseHashesASnapshotSkipped(t *testing.T) {
	network := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 4, 1000)
	side, other, folder := network.NewNode(replica.Options{}), network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	empty, rival := other.Locked().Header, other.Finalize(network.Purchase(0, 1, 1)).Header
	for range 3 * ancestry.Width {
		side.Finalize()
	}
	if err := folder.RestoreFrom(side); err != nil {
		t.Fatal(err)
	}
	source := successor.From(folder.Writer, folder.Store, 0)
	if err := source.Keeps(successor.Report{Pledged: []successor.Pledge{{Header: rival}}}); !errors.Is(err, successor.ErrSealed) {
		t.Errorf("a pledged rival gives %v", err)
	}
	if err := source.Covers(successor.Standing{Lock: rival, Rank: rival.Ballot()}); !errors.Is(err, successor.ErrLoss) {
		t.Errorf("a locked rival gives %v", err)
	}
	if err := source.Covers(successor.Standing{Lock: empty, Rank: empty.Ballot()}); err != nil {
		t.Errorf("an empty node gives %v", err)
	}
}

func TestALaterPledgeStandsInForAMissingHashButNotAcrossAWaiver(t *testing.T) {
	at := func(seq uint64, epoch chain.Epoch) chain.Header {
		return chain.Header{Seq: seq, Hash: chain.Hash{byte(seq)}, Term: chain.Term(epoch.FirstRound()) << 8}
	}
	holder := func(pledge successor.Pledge) *successor.Holder {
		return &successor.Holder{
			Standing: successor.Standing{Lock: pledge.Header}, Report: successor.Report{Pledged: []successor.Pledge{pledge}},
			HashAt: func(uint64) (chain.Hash, bool) { return chain.Hash{}, false },
		}
	}
	for waived, want := range map[chain.Epoch]error{0: nil, 1: nil, 2: successor.ErrUnknown} {
		sides := successor.Choose([]*successor.Holder{holder(successor.Pledge{Header: at(10, 1)}), holder(successor.Pledge{Header: at(20, 2), Waived: waived})})
		if len(sides) != 2 || !errors.Is(sides[0].Refusal, want) || !errors.Is(sides[1].Refusal, successor.ErrSealed) {
			t.Errorf("with a waiver of epoch %d, the longer side gets %v", waived, sides[0].Refusal)
		}
	}
}
