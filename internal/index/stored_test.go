package index_test

import (
	"archive/zip"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

// writeStoredChain writes the chain that the commits 01de7036 and 43d903e4 had followed when they left the databases in testdata/0.3.0.zip and 0.4.0.zip.
func (f *fixture) writeStoredChain(version chain.Protocol) {
	f.Cluster = rpctest.StartIn(version, f.memory, 1, rpc.Limits{})
	f.node, f.Slot = f.Nodes[0], 3_400_000_000
	f.t.Cleanup(f.Close)
	for range 10 {
		paid, refund := f.Purchase(0, 1, 9), f.Purchase(1, 0, 2)
		split := must(f.Purchase(0, 1, 5).WithSale(chain.Sale{Parts: []chain.Part{{Payee: f.Address(2), Amount: 1}}}))
		refund.Refunds = f.ID(paid)
		f.node.Finalize(paid, split, f.Purchase(2, 1, 1<<60))
		f.node.Finalize(refund)
	}
}

func TestTheDatabasesOfEarlierReleasesOpenWholeAndGoOn(t *testing.T) {
	openStored(t, "0.3.0", 4)
	openStored(t, "0.4.0", 5)
}

func openStored(t *testing.T, release string, version chain.Protocol) {
	memnet.Run(t, release, func(t *testing.T) {
		f, zipped := newFixture(t, "sqlite", memnet.New()), must(zip.OpenReader("testdata/"+release+".zip"))
		must(0, errors.Join(os.CopyFS(filepath.Dir(f.source), zipped), zipped.Close()))
		f.writeStoredChain(version)
		var stored int
		if must(0, f.sql().QueryRow("SELECT count(*) FROM payments").Scan(&stored)); stored != len(f.payments()) {
			t.Fatalf("the database has %d payments", stored)
		}
		f.Slot = chain.SlotAt(time.Now())
		if version < chain.LatestProtocol {
			f.node.FinalizeActs(f.Act(0, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: chain.LatestProtocol}}))
			f.node.EnterEpoch()
		}
		f.node.Finalize(f.Purchase(0, 1, 3))
		got := f.start().catchUp().list("/v1/accounts/%v/payments?outcome=any&order=asc", f.Address(1))
		for i := range got {
			got[i].Parts, got[i].Whole, got[i].Received = nil, 0, nil // The fixture's model has no splits.
		}
		expect(t, "the shop's payments", got, where(f.payments(), func(p api.IndexedPayment) bool { return p.Act == nil }))
	})
}
