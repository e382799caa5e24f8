package replica_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// A busyNode follows a leader whose blocks each have one payment, and saves an increment for every two.
type busyNode struct {
	*testing.T
	*chaintest.Node
	network *chaintest.Network
	leader  *chaintest.Node
}

func newBusyNode(t *testing.T) *busyNode {
	network, leader := newNode(replica.Options{CheckpointEvery: 4})
	return &busyNode{t, network.NewNode(replica.Options{CheckpointEvery: 20, CheckpointPhase: 2, IncrementEvery: 2}), network, leader}
}

func (n *busyNode) grow(blocks int) {
	for range blocks {
		grow(n.network, n.leader, 1)
		n.Follow(n.leader)
	}
}

// countingDisk counts the rows of receipts that are read. Each payment here has one.
type countingDisk struct {
	store.Engine
	replayed int
}

func (d *countingDisk) Get(key store.Key) ([]byte, error) {
	if key.Table == store.Receipts {
		d.replayed++
	}
	return d.Engine.Get(key)
}

// restart returns how many payments were replayed. It checks the ledger, and that the node can go on.
func (n *busyNode) restart() (replayed int) {
	n.Helper()
	disk := &countingDisk{Engine: n.Disk}
	var err error
	n.Store = store.New(disk)
	if n.Writer, err = replica.Open(n.network.Genesis, n.Store, n.Options); err != nil {
		n.Fatal(err)
	}
	replayed = disk.replayed
	n.Follow(n.leader)
	final := n.leader.Final().Header.Block
	got, _ := n.StateRoot(final)
	if want, _ := n.leader.StateRoot(final); got != want {
		n.Fatalf("the ledger differs at block %d", final)
	}
	return replayed
}

func (n *busyNode) increments() []store.Checkpoint {
	files, _ := n.Disk.Increments().Checkpoints()
	return files
}

func TestARestartReplaysOnlyThePaymentsSinceTheLastIncrement(t *testing.T) {
	t.Run("a validator", func(t *testing.T) { testReplayIsBounded(t, false) })
	t.Run("a read node", func(t *testing.T) { testReplayIsBounded(t, true) })
}

func testReplayIsBounded(t *testing.T, lazyRoots bool) {
	n := newBusyNode(t)
	n.Options.LazyRoots = lazyRoots
	n.Restart()
	n.grow(3)
	for range 50 {
		n.grow(1)
		copied := *n
		copied.Node = n.network.NewNode(n.Options)
		copied.Disk = n.Disk.Clone()
		if replayed := copied.restart(); replayed > 2 || copied.Snapshots.UnusableIncrements() != nil {
			t.Fatalf("at block %d it has replayed %d payments: %v", n.Final().Header.Block, replayed, copied.Snapshots.UnusableIncrements())
		}
	}
	if left := len(n.increments()); left > 10 {
		t.Errorf("%d increments are left", left)
	}
}

func TestIncrementsGoOnAfterARestartAndAfterASnapshot(t *testing.T) {
	n := newBusyNode(t)
	n.grow(7)
	n.restart()
	n.grow(6)
	if replayed := n.restart(); replayed > 2 {
		t.Errorf("the second restart has replayed %d payments", replayed)
	}
	grow(n.network, n.leader, 12)
	if err := n.RestoreFrom(n.leader); err != nil {
		t.Fatal(err)
	}
	n.grow(8)
	if replayed := n.restart(); replayed > 2 {
		t.Errorf("after the snapshot it has replayed %d payments", replayed)
	}
}

func TestIncrementsOutlastACheckpointThatIsNeverSaved(t *testing.T) {
	n := newBusyNode(t)
	n.grow(22)
	withoutIt := n.Disk.Clone()
	n.grow(7)
	// The rows and the increments went on, while the checkpoint of block 22 was still on its way.
	checkpoints, _ := n.Disk.Checkpoints()
	earlier, _ := withoutIt.Increments().Checkpoints()
	_ = n.Disk.RemoveCheckpoint(checkpoints[len(checkpoints)-1].Seq)
	for _, file := range earlier {
		data, _ := withoutIt.Increments().ReadCheckpoint(file.Seq, 0, file.Size)
		_ = n.Disk.Increments().WriteCheckpoint(file.Seq, store.Bytes(data))
	}
	if replayed := n.restart(); replayed > 2 {
		t.Errorf("it has replayed %d payments", replayed)
	}
}

func TestAPowerCutAtAnyMomentLeavesTheCertifiedLedger(t *testing.T) {
	n, random := newBusyNode(t), rand.New(rand.NewPCG(1, 2))
	for range 60 {
		n.grow(random.IntN(5))
		n.Disk.Crash(random.IntN(n.Disk.Unsynced() + 1)) // Increments may now be ahead of the rows.
		if n.restart(); n.Snapshots.UnusableIncrements() != nil {
			t.Fatal(n.Snapshots.UnusableIncrements())
		}
	}
}

func TestADamagedIncrementCostsOnlyAReplay(t *testing.T) {
	n := newBusyNode(t)
	n.grow(9)
	sound, noticed := n.Disk, 0
	for _, file := range n.increments() {
		data, _ := sound.Increments().ReadCheckpoint(file.Seq, 0, file.Size)
		for at := 0; at < len(data); at += 1 + at/8 {
			flipped := slices.Clone(data)
			flipped[len(data)-1-at] ^= 1 << (at % 8)
			early := slices.Clone(data)
			early[at] ^= 1 << (at % 8)
			for _, damaged := range [][]byte{flipped, early, data[:at]} {
				n.Disk = sound.Clone()
				_ = n.Disk.Increments().WriteCheckpoint(file.Seq, store.Bytes(damaged))
				if n.restart(); n.Snapshots.UnusableIncrements() != nil {
					noticed++
				}
			}
		}
	}
	if noticed == 0 {
		t.Error("no damage was reported")
	}
}

func TestAStartFromIncrementsServesNoCheckpointWhoseHeadIsDamaged(t *testing.T) {
	n := newBusyNode(t)
	n.grow(29)
	n.restart()
	sound := n.Disk
	latest, _, _ := n.Snapshots.Snapshot()
	files, _ := n.Store.Checkpoints()
	data, _ := n.Store.ReadCheckpoint(latest, 0, files[len(files)-1].Size)
	for at := 0; at < len(data); at += 1 + at/8 {
		flipped := slices.Clone(data)
		flipped[len(data)-1-at] ^= 1 << (at % 8)
		n.Disk = sound.Clone()
		if err := store.New(n.Disk).WriteCheckpoint(latest, store.Bytes(flipped)); err != nil {
			t.Fatal(err)
		}
		n.Store = store.New(n.Disk)
		var err error
		if n.Writer, err = replica.Open(n.network.Genesis, n.Store, n.Options); err != nil {
			t.Fatal(err)
		} else if _, served := n.LatestSnapshot(); served == nil {
			continue
		} else if err := n.network.NewNode(replica.Options{}).RestoreFrom(n.Node); err != nil {
			t.Fatalf("with a bit flipped %d bytes from its end, it serves a checkpoint that gives: %v", at, err)
		}
	}
}

func TestIncrementsOfAnotherBranchAreNotUsed(t *testing.T) {
	n := newBusyNode(t)
	n.grow(3)
	other := &busyNode{t, n.network.NewNode(n.Options), n.network, n.network.NewNode(replica.Options{})}
	other.leader.Follow(n.leader)
	other.Follow(n.leader)
	n.grow(6)
	other.grow(6)
	for _, file := range other.increments() {
		data, _ := other.Disk.Increments().ReadCheckpoint(file.Seq, 0, file.Size)
		_ = n.Disk.Increments().WriteCheckpoint(file.Seq, store.Bytes(data))
	}
	if n.restart(); n.Snapshots.UnusableIncrements() == nil {
		t.Error("nothing was reported")
	}
}

// fullDisk runs out of room in the middle of each increment.
type fullDisk struct{ store.Engine }

type fullFiles struct{ store.Files }

type fullFile struct{}

func (d fullDisk) Increments() store.Files { return fullFiles{d.Engine.Increments()} }

func (f fullFiles) WriteCheckpoint(seq uint64, content store.Content) error {
	return f.Files.WriteCheckpoint(seq, func(io.Writer) error { return content(fullFile{}) })
}

func (fullFile) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestAFullDiskStopsTheNodeAndLosesNothing(t *testing.T) {
	n := newBusyNode(t)
	n.grow(9)
	n.Store = store.New(fullDisk{n.Disk})
	n.Writer, _ = replica.Open(n.network.Genesis, n.Store, n.Options)
	func() {
		defer func() { _ = recover() }() // The test's node panics where a real one stops.
		n.grow(4)
	}()
	if err := n.Store.Err(); !errors.Is(err, store.ErrDiskFull) {
		t.Fatalf("the store says %v", err)
	}
	n.restart()
}

func TestAFolderWithIncrementsOpensWithoutThemToo(t *testing.T) {
	v := newVault(t)
	v.Options = replica.Options{CheckpointEvery: 100, CheckpointPhase: 99, IncrementEvery: 1}
	v.reopen()
	grow(v.network, v.Node, 5)
	folder := filepath.Join(v.dir, "checkpoints", "increments")
	if files, _ := os.ReadDir(folder); len(files) == 0 {
		t.Fatal("there are none")
	}
	want, _ := v.Balance(v.network.Address(4), chain.Final)
	for _, change := range []func() error{
		func() error { return os.WriteFile(filepath.Join(folder, "draft"), []byte("torn"), 0o600) },
		func() error { return os.RemoveAll(folder) },
	} {
		if err := change(); err != nil {
			t.Fatal(err)
		}
		v.reopen()
		v.expectLockersIn(v.Node)
		if got, _ := v.Balance(v.network.Address(4), chain.Final); got != want || v.Snapshots.UnusableIncrements() != nil {
			t.Fatalf("the balance is %v, want %v: %v", got, want, v.Snapshots.UnusableIncrements())
		}
	}
}

func TestAStartFromIncrementsKnowsTheHomesSinceItsCheckpoint(t *testing.T) {
	const blocks = 30
	_, leader, _ := moving(blocks)
	node := chaintest.NewNetworkIn(chain.LatestProtocol, 4, blocks, 1000).NewNode(replica.Options{CheckpointEvery: 100, CheckpointPhase: 2, IncrementEvery: 3})
	node.Follow(leader)
	node.Restart()
	if oldest := node.Slices.Oldest(); oldest != 2 {
		t.Fatalf("it knows the homes only after partial block %d", oldest)
	}
	for seq := uint64(blocks); seq > 2; seq-- {
		if _, err := cutAt(node, seq); err != nil { // That compares the homes with the header.
			t.Fatal(err)
		}
	}
}

func TestIncrementsMayBeDeletedWhileOneIsBeingWritten(t *testing.T) {
	v := newVault(t)
	err := v.Store.WriteIncrement(1, func(io.Writer) error { return os.RemoveAll(filepath.Join(v.dir, "checkpoints", "increments")) })
	if !errors.Is(err, store.ErrAbandoned) || v.Store.Err() != nil {
		t.Errorf("the write gave %v, and the store has %v", err, v.Store.Err())
	}
}

func TestANewNodeDoesNotWaitForItsPhaseToBoundItsReplay(t *testing.T) {
	for _, lazyRoots := range []bool{false, true} {
		n := newBusyNode(t)
		n.Options.LazyRoots, n.Options.CheckpointPhase = lazyRoots, 19
		n.Restart()
		n.grow(15)
		if replayed := n.restart(); replayed > 2 {
			t.Errorf("with lazy roots %v it has replayed %d payments", lazyRoots, replayed)
		}
	}
}

func TestANodeThatIsCatchingUpBoundsItsReplay(t *testing.T) {
	n := newBusyNode(t)
	n.Options.LazyRoots, n.Options.CheckpointEvery = true, 1000
	n.Restart()
	n.grow(4)
	grow(n.network, n.leader, 150)
	for seq := n.Head().Header.Seq + 1; seq <= n.leader.Head().Header.Seq; seq++ {
		frame, err := n.leader.Frame(seq)
		if err != nil {
			t.Fatal(err)
		}
		executed, err := n.Verify(n.Head(), frame)
		if err != nil {
			t.Fatal(err)
		}
		n.Adopt(executed)
		if n.Show(seq); n.leader.Certificate(seq) != nil {
			n.Lock(n.leader.Certificate(seq))
		}
		n.MergeOld() // A block always waits to be merged.
		n.Store.Commit()
		if increment := n.Increment(); increment != nil {
			if err := increment.SaveSlowly(func() bool { return true }); err != nil {
				t.Fatal(err)
			}
		}
	}
	if replayed := n.restart(); replayed > 45 || n.Snapshots.UnusableIncrements() != nil {
		t.Errorf("it has replayed %d payments: %v", replayed, n.Snapshots.UnusableIncrements())
	}
}
