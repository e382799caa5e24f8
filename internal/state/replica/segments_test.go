package replica_test

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/kindtest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// A vault is a node in a real folder, with lockers in about twelve segments.
type vault struct {
	*testing.T
	*chaintest.Node
	network *chaintest.Network
	dir     string
	lockers []chain.Purchase
}

func newVault(t *testing.T) *vault {
	network := chaintest.NewNetwork(3, 40, firstSlot)
	v := &vault{T: t, Node: network.NewNode(replica.Options{CheckpointEvery: 2}), network: network, dir: t.TempDir()}
	v.reopen()
	t.Cleanup(func() { _ = v.Store.Close() })
	for i := range uint64(3000) {
		p := network.Purchase(0, 1, 1)
		p.Details = kindtest.Locker(kindtest.Lock, 0, 200, 255)
		binary.BigEndian.PutUint64(p.Salt[:], i)
		v.lockers = append(v.lockers, p)
	}
	v.Finalize(v.lockers...)
	grow(network, v.Node, 4)
	return v
}

func (v *vault) reopen() {
	err := v.Store.Close()
	if err == nil {
		v.Store, err = store.Open(v.dir, v.network.Network.ID)
	}
	if err == nil {
		v.Writer, err = replica.Open(v.network.Genesis, v.Store, v.Options)
	}
	if err != nil {
		v.Fatal(err)
	}
}

func (v *vault) segments() map[string]os.FileInfo {
	paths, _ := filepath.Glob(filepath.Join(v.dir, "checkpoints", "segments", "0x*"))
	files := map[string]os.FileInfo{}
	for _, path := range paths {
		files[path], _ = os.Stat(path)
	}
	return files
}

func (v *vault) expectLockersIn(node *chaintest.Node) {
	v.Helper()
	for _, p := range v.lockers {
		if _, exists, _ := node.Record(kindtest.LockerKey(&p), chain.Final); !exists {
			v.Fatal("a locker is missing")
		}
	}
	if standing, _, _ := node.Standing(v.network.Address(0), chain.Final); int(standing.Held) != len(v.lockers) {
		v.Fatalf("the standing is %+v", standing)
	}
}

func TestCheckpointsShareSealedSegmentsUntilTheirRecordsExpire(t *testing.T) {
	v := newVault(t)
	before, kept := v.segments(), 0
	grow(v.network, v.Node, 6)
	for path, file := range v.segments() {
		if old := before[path]; old != nil && old.ModTime().Equal(file.ModTime()) {
			kept++
		}
	}
	if kept < 10 {
		t.Errorf("three checkpoints left %d of %d segments alone", kept, len(before))
	}
	v.reopen()
	v.expectLockersIn(v.Node)

	v.network.Slot += 400
	grow(v.network, v.Node, 10)
	if left := len(v.segments()); left > 0 {
		t.Errorf("%d segments are left", left)
	}
}

func TestASnapshotCarriesTheRecordsAndOutlivesADamagedSegment(t *testing.T) {
	v := newVault(t)
	for path := range v.segments() {
		if err := os.WriteFile(path, make([]byte, 1000), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	// A peer reads a piece from its start, and that is where it is checked.
	offer, _ := v.Snapshots.OfferSnapshot(0, replica.SnapshotCursor{})
	if data := v.Snapshots.ReadSnapshot(offer.From, int(offer.Left)); data != nil {
		t.Fatal("a damaged snapshot was sent")
	}
	grow(v.network, v.Node, 2)
	other := v.network.NewNode(replica.Options{})
	if err := errors.Join(other.RestoreFrom(v.Node), v.CheckCheckpoints()); err != nil {
		t.Fatal(err)
	}
	other.Settle()
	other.Restart()
	v.expectLockersIn(other)
}
