package replica_test

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// renamed gives an altered snapshot the id that its liar would, so that it is not refused merely for its id.
func renamed(at replica.SnapshotCursor, snapshot []byte) replica.SnapshotCursor {
	if len(snapshot) >= 4 {
		head := snapshot[4:]
		digest := sha256.Sum256(head[:min(int(binary.BigEndian.Uint32(snapshot)), len(head))])
		at.ID = binary.BigEndian.Uint64(digest[:]) | 1
	}
	return at
}

// A crowd is a chain with laterAccounts in many sections, and a snapshot that has outlasted the purchases that opened them.
type crowd struct {
	*testing.T
	network *chaintest.Network
	source  *chaintest.Node
	opened  []chain.Purchase
}

const laterAccounts = 1000

func newCrowd(t *testing.T) *crowd {
	network := chaintest.NewNetwork(3, 40, firstSlot)
	network.Opening = network.Opening.WithSmallSections()
	c := &crowd{t, network, network.NewNode(replica.Options{CheckpointEvery: 2}), network.Openings(0, laterAccounts)}
	c.source.Finalize(c.opened...)
	network.Slot += 200
	grow(network, c.source, 4)
	return c
}

// fetch sends a node up to limit bytes of the source's snapshot, as a new link would, and returns how many.
func (c *crowd) fetch(node *chaintest.Node, limit int) (sent int, err error) {
	download := node.Download()
	offer, _ := c.source.Snapshots.OfferSnapshot(node.Locked().Header.Seq, download.Resume())
	for at := offer.From; err == nil && sent < min(limit, int(offer.Left)); at = download.Cursor() {
		data := c.source.Snapshots.ReadSnapshot(at, 100)
		if len(data) == 0 {
			c.Fatal("the snapshot is gone")
		}
		sent, err = sent+len(data), download.Add(at, data)
	}
	return sent, err
}

// finish completes a node's download, and returns how many bytes that took.
func (c *crowd) finish(node *chaintest.Node) int {
	c.Helper()
	sent, err := c.fetch(node, 1<<30)
	if err := errors.Join(err, node.Restore(nil)); err != nil {
		c.Fatal(err)
	}
	c.check(node)
	return sent
}

// check restarts a node, brings it level, and looks for every later account.
func (c *crowd) check(node *chaintest.Node) {
	c.Helper()
	node.Settle()
	node.Restart()
	node.Follow(c.source)
	for _, p := range c.opened {
		if balance, _ := node.Balance(p.Payee, chain.Final); balance != 1 {
			c.Fatalf("a later account has %v", balance)
		}
	}
}

func TestASnapshotResumesAfterABreak(t *testing.T) {
	const addresses = laterAccounts * len(chain.Address{})
	for name, test := range map[string]struct {
		interrupt func(c *crowd, node *chaintest.Node)
		saved     int // at least so many bytes
	}{
		"of the link":                  {func(*crowd, *chaintest.Node) {}, addresses * 9 / 10},
		"in which the source moves on": {func(c *crowd, _ *chaintest.Node) { grow(c.network, c.source, 12) }, addresses / 2},
		"in which the node restarts":   {func(_ *crowd, node *chaintest.Node) { node.Restart() }, addresses / 2},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t)
			node := c.network.NewNode(replica.Options{})
			if _, err := c.fetch(node, addresses); err != nil {
				t.Fatal(err)
			}
			test.interrupt(c, node)
			_, whole, _ := c.source.Snapshots.Snapshot()
			if sent := c.finish(node); sent > int(whole)-test.saved {
				t.Errorf("%d of %d bytes were still sent", sent, whole)
			}
		})
	}
}

func TestASnapshotOutlivesLaterOnesWhileItIsReadButNotForEver(t *testing.T) {
	c := newCrowd(t)
	at, _ := c.source.LatestSnapshot()
	outlived := 0
	for ; outlived < 1000 && c.source.Snapshots.ReadSnapshot(at, 1) != nil; outlived++ {
		grow(c.network, c.source, 2)
	}
	if files, _ := c.source.Store.Checkpoints(); outlived < 100 || outlived == 1000 || len(files) > 2 {
		t.Errorf("it outlived %d checkpoints, and %d are left", outlived, len(files))
	}
}

func TestAddressesThatDoNotFitAreFetchedAgainWithoutBlame(t *testing.T) {
	c := newCrowd(t)
	node := c.network.NewNode(replica.Options{})
	if _, err := c.fetch(node, 15_000); err != nil {
		t.Fatal(err)
	}
	row, _ := node.Store.Get(store.Addresses, 3)
	node.Store.Put(store.Addresses, 3, make([]byte, len(row)))
	node.Store.Commit()
	node.Restart()
	if _, err := c.fetch(node, 1<<30); !errors.Is(err, replica.ErrUnprovenSnapshot) {
		t.Fatalf("the first try gave %v", err)
	}
	c.finish(node)
}

func TestALargeSnapshotIsSentOnlyIfItIsShorterThanTheHistory(t *testing.T) {
	c := newCrowd(t)
	offer, _ := c.source.Snapshots.OfferSnapshot(0, replica.SnapshotCursor{})
	small := c.source.Snapshots.BeatsHistory(offer, 0, 1)
	offer.Left = 1 << 32
	if large := c.source.Snapshots.BeatsHistory(offer, 0, 1); !small || large {
		t.Errorf("the small one beats history: %v; the large one: %v", small, large)
	}
}

// At each step of a save, the chain moves on, and a copy of the disk loses power.
func TestASaveMayBeCutShortAtAnyStep(t *testing.T) {
	c := newCrowd(t)
	node := c.network.NewNode(replica.Options{CheckpointEvery: 2, LazyRoots: true})
	c.finish(node)
	more := c.network.Openings(1, 100)
	c.opened = append(c.opened, more...)
	c.source.Finalize(more...)
	var checkpoint *replica.Checkpoint
	for opened := c.source.Final().Header.Block; checkpoint == nil || node.Final().Header.Block < opened+3; {
		grow(c.network, c.source, 1)
		checkpoint = followWithoutSaving(node, c.source)
	}
	before, _, _ := node.Snapshots.Snapshot()
	var crashed []*store.Memory
	err := checkpoint.SaveSlowly(func() bool {
		grow(c.network, c.source, 1)
		followWithoutSaving(node, c.source)
		for _, survivors := range []int{0, node.Disk.Unsynced() / 2, node.Disk.Unsynced()} {
			crashed = append(crashed, node.Disk.Clone())
			crashed[len(crashed)-1].Crash(survivors)
		}
		return true
	})
	if after, _, _ := node.Snapshots.Snapshot(); err != nil || after == before {
		t.Fatalf("nothing was saved: %v", err)
	}
	for _, node.Disk = range slices.Insert(crashed, 0, node.Disk) {
		node.Restart()
		c.check(node)
	}
}

func TestAnAbandonedSaveLeavesTheStoreWorking(t *testing.T) {
	c := newCrowd(t)
	node := c.network.NewNode(replica.Options{CheckpointEvery: 4})
	steps := 0
	err := followWithoutSaving(node, c.source).SaveSlowly(func() bool { steps++; return steps < 40 })
	if _, _, saved := node.Snapshots.Snapshot(); err != nil || saved || steps != 40 || node.Store.Err() != nil {
		t.Fatalf("after %d steps, saved is %v, and the errors are %v and %v", steps, saved, err, node.Store.Err())
	}
	grow(c.network, c.source, 4)
	c.check(node)
}

func TestASnapshotOvertakesASaveThatIsResting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t)
		node := c.network.NewNode(replica.Options{CheckpointEvery: 4})
		checkpoint, rests, saved := followWithoutSaving(node, c.source), 0, make(chan error)
		go func() {
			saved <- checkpoint.SaveSlowly(func() bool { rests++; time.Sleep(time.Second); return true })
		}()
		synctest.Wait()
		grow(c.network, c.source, 8)
		if err := errors.Join(node.RestoreFrom(c.source), <-saved); err != nil || rests != 1 {
			t.Fatalf("after %d rests: %v", rests, err)
		}
		c.check(node)
	})
}

// followWithoutSaving takes the source's final partial blocks, and returns the last checkpoint that became ready.
func followWithoutSaving(node, source *chaintest.Node) (last *replica.Checkpoint) {
	for seq := node.Head().Header.Seq + 1; seq <= source.Final().Header.Seq; seq++ {
		frame, _ := source.Frame(seq)
		executed, err := node.Verify(node.Head(), frame)
		if err != nil {
			panic(err)
		}
		if node.Adopt(executed); source.Certificate(seq) != nil {
			node.Lock(source.Certificate(seq))
		}
		for node.Work() {
		}
		node.Store.Commit()
		if checkpoint := node.Checkpoint(); checkpoint != nil {
			last = checkpoint
		}
	}
	return last
}

// A replaySnapshot is a genuine snapshot whose last piece is a bucket of the replay memory, and a node that has nothing.
type replaySnapshot struct {
	source, victim *chaintest.Node
	at             replica.SnapshotCursor
	head, pieces   []byte
	// lastSize is where the head states the size of the last piece.
	lastSize []byte
}

func newReplaySnapshot(purchases int) *replaySnapshot {
	network := chaintest.NewNetwork(3, 40, firstSlot)
	s := &replaySnapshot{source: network.NewNode(replica.Options{CheckpointEvery: 2}), victim: network.NewNode(replica.Options{})}
	settled := make([]chain.Purchase, purchases)
	for i := range settled {
		settled[i] = network.Purchase(0, 1, 1)
	}
	s.source.Finalize(settled...)
	for range 4 {
		s.source.Finalize()
	}
	at, whole := s.source.LatestSnapshot()
	end := 4 + int(binary.BigEndian.Uint32(whole))
	governance, _ := s.source.Governance(chain.Final)
	s.at, s.head, s.pieces = at, whole[:end], whole[end:]
	s.lastSize = s.head[end-len(governance.Append(nil))-4-32-8:][:8]
	return s
}

func TestAFalseSizeOfTheReplayMemoryIsRefusedWithTheHead(t *testing.T) {
	const entry = 39
	for _, size := range []uint64{1, 2*entry + 1, 3 * entry, 1_000_000 * entry, 121 * 5 * 65536 * entry, (2 + 1<<32) * entry} {
		s := newReplaySnapshot(2)
		if genuine := binary.BigEndian.Uint64(s.lastSize); genuine != 2*entry {
			t.Fatalf("the last piece has %d bytes", genuine)
		}
		binary.BigEndian.PutUint64(s.lastSize, size)
		if err := s.victim.Download().Add(renamed(s.at, s.head), s.head); !errors.Is(err, replica.ErrFalseSnapshot) {
			t.Errorf("a head that claims %d bytes gave %v", size, err)
		}
	}
}

// Equal entries would make the bucket's hash table take quadratic time.
func TestNothingIsBuiltFromAPieceBeforeItsDigestHasBeenCompared(t *testing.T) {
	s := newReplaySnapshot(3000)
	size := int(binary.BigEndian.Uint64(s.lastSize))
	download, zeros := s.victim.Download(), make([]byte, size)
	if err := download.Add(s.at, slices.Concat(s.head, s.pieces[:len(s.pieces)-size])); err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := download.Add(download.Cursor(), zeros)
	runtime.ReadMemStats(&after)
	if taken := int(after.TotalAlloc - before.TotalAlloc); !errors.Is(err, replica.ErrFalseSnapshot) || taken > 2*size {
		t.Errorf("%d false bytes took %d of memory, and gave %v", size, taken, err)
	}
}

func TestASnapshotThatIsNotAheadIsRefusedWithTheHead(t *testing.T) {
	s := newReplaySnapshot(2)
	s.victim.Follow(s.source)
	if err := s.victim.Download().Add(s.at, s.head); !errors.Is(err, replica.ErrOldSnapshot) {
		t.Errorf("the head gave %v", err)
	}
}

func TestADamagedCheckpointGivesWayToTheOneBefore(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		network := chaintest.NewNetwork(3, 2, 1000)
		source := network.NewNode(replica.Options{CheckpointEvery: 2})
		for range 9 {
			source.Finalize(network.Purchase(0, 1, 1))
		}
		source.Store.Commit()
		source.LatestSnapshot() // It was sound when it was first served.
		latest, size, _ := source.Snapshots.Snapshot()
		data, _ := source.Store.ReadCheckpoint(latest, 0, int(size))
		data[1] ^= 1
		if err := source.Store.WriteCheckpoint(latest, store.Bytes(data)); err != nil {
			t.Fatal(err)
		}
		if restarts {
			source.Restart()
		} else if _, served := source.LatestSnapshot(); served != nil {
			t.Error("it serves a damaged snapshot")
		}
		if err := network.NewNode(replica.Options{}).RestoreFrom(source); err != nil {
			t.Errorf("restarted %v: %v", restarts, err)
		}
	}
}
