package daemon

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// The manifest's last record lists the table that holds all of the first run.
func TestAYoungFolderThatLosesItsFirstRunIsSetAside(t *testing.T) {
	network, dir := chaintest.NewNetworkIn(chain.LatestProtocol, 1, 2, 1000), t.TempDir()
	run := func() {
		d, err := Open(Settings{Genesis: network.Genesis, Data: dir, Log: slog.New(slog.DiscardHandler)}, replica.Options{}, nil)
		check(t, err)
		check(t, d.Close())
	}
	run()
	if run(); store.HasSetAside(dir) {
		t.Fatal("a sound folder was set aside")
	}
	manifests, err := filepath.Glob(filepath.Join(dir, "rows", "MANIFEST-*"))
	check(t, err)
	latest := manifests[len(manifests)-1]
	data, err := os.ReadFile(latest)
	check(t, err)
	data[len(data)-20] ^= 1
	check(t, os.WriteFile(latest, data, 0o644))
	if s, err := store.OpenReadOnly(dir, network.Genesis.Network.ID); err == nil {
		t.Error("the folder passes for sound", s.Close())
	} else if !errors.Is(err, store.ErrCorrupt) {
		t.Errorf("it is not called damaged: %v", err)
	}
	if run(); !store.HasSetAside(dir) {
		t.Error("the node runs on without its first batches")
	}
}

// The previous release could start on such a folder, whose database is sound from then on.
func TestAFolderThatHasRunOnWithoutItsFirstBlocksCallsNoPaymentExpired(t *testing.T) {
	s := newSpecimen(t, replica.Options{KeepBodies: true})
	rows, err := store.Open(s.dir, s.Genesis.Network.ID)
	check(t, err)
	rows.DeleteBelow(store.Headers, 5)
	rows.DeleteBelow(store.Purchases, uint64(s.ids[0].Expiry())+1)
	rows.Commit()
	check(t, rows.Close())
	d, err := Open(Settings{Genesis: s.Genesis, Data: s.dir, Log: slog.New(slog.DiscardHandler)}, s.options, nil)
	check(t, err)
	_ = s.compare(t, d.Replica.Reader) // It may refuse.
	check(t, d.Close())
}

// An earlier release cannot read that genesis, and must refuse the folder instead of calling it damaged.
func TestAnEndedFolderGetsTheFormatOfItsSuccessorsVersion(t *testing.T) {
	network, dir := chaintest.NewNetworkIn(3, 1, 2, 1000), t.TempDir()
	node := network.NewNodeIn(dir, replica.Options{})
	terms := chaintest.NewNetworkIn(chain.LatestProtocol, 1, 2, 1000).Genesis.Network.Genesis
	terms.Parent = network.SuccessorAt(node.Finalize(network.Purchase(0, 1, 1)).Header).Parent
	successor, err := chain.NewNetwork(terms)
	check(t, err)
	network.ApproveSuccessor(successor)
	check(t, errors.Join(node.Succeed(successor), node.Store.Close()))
	s, err := store.OpenReadOnly(dir, network.Genesis.Network.ID)
	check(t, err)
	if check(t, s.Close()); s.WasBefore(store.Format()) {
		t.Error("it has kept its format")
	}
}
