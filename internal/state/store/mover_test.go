package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrel/chain"
)

var tinySizes = sizes{move: 1 << 10, direct: 800, leastVolume: 4 << 10, largestVolume: 1 << 40, memtable: 64 << 10}

func openTiny(t testing.TB, dir string, files vfs.FS) *Store {
	t.Helper()
	s, err := open(dir, chain.Hash{1}, files, tinySizes)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// A script is a sequence of batches that append, overwrite, delete and prune. Each also sets Progress to its own number.
type script [][]Change

var scriptTables = []Table{Wholes, Receipts, Headers}

func newScript(random *rand.Rand, batches int) (s script) {
	for n := range uint64(batches) {
		batch := []Change{{Key: Key{Table: Progress}, Value: fmt.Append(nil, n)}}
		for _, table := range scriptTables {
			value := bytes.Repeat(fmt.Append(nil, table, n), random.IntN(100))
			batch = append(batch, Change{Key: Key{Table: table, N: n}, Value: append([]byte{}, value...)})
			switch earlier := (Key{Table: table, N: n - min(n, random.Uint64N(5))}); random.IntN(8) {
			case 0:
				batch = append(batch, Change{Key: earlier, Value: fmt.Append(nil, "again ", n)})
			case 1:
				batch = append(batch, Change{Key: earlier})
			case 2:
				batch = append(batch, Change{Key: Key{Table: table, N: n - min(n, random.Uint64N(40))}, Below: true})
			}
		}
		s = append(s, batch)
	}
	return s
}

// expect requires a store to hold just what some first batches of the script leave, and at least so many.
func (s script) expect(t *testing.T, got *Store, atLeast int) {
	t.Helper()
	row, err := got.Get(Progress, 0)
	check(t, err)
	last, want := -1, new(Memory)
	_, _ = fmt.Sscan(string(row), &last) // Without the row, no batch has survived.
	if last+1 < atLeast {
		t.Fatalf("%d batches were synced, and only %d survived", atLeast, last+1)
	}
	for _, batch := range s[:last+1] {
		check(t, want.Apply(batch))
	}
	for _, table := range scriptTables {
		for n := range uint64(len(s)) {
			wanted, _ := want.Get(Key{Table: table, N: n})
			if row, err := got.Get(table, n); err != nil || !bytes.Equal(row, wanted) || (row == nil) != (wanted == nil) {
				t.Fatalf("after batch %d, row %d of table %d is %q, %v; want %q", last, n, table, row, err, wanted)
			}
		}
	}
}

// Power is lost before each operation on a volume, and at random among Pebble's, with none, some or all of what was not synced.
func TestRowsSurviveAPowerLossAtAnyStepOfAMove(t *testing.T) {
	random, dir := rand.New(rand.NewPCG(1, 2)), t.TempDir()
	script, disk := newScript(random, 200), vfs.NewCrashableMem()
	var mu sync.Mutex
	crashes, synced, volumeSteps := map[*vfs.MemFS]int{}, 0, map[errorfs.OpKind]int{}
	s := openTiny(t, dir, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		inVolumes := filepath.Base(filepath.Dir(op.Path)) == volumesName
		if synced > 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && (inVolumes || random.IntN(4) == 0) {
			config := vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 0, 50, 100}[random.IntN(4)], RNG: random}
			if crashes[disk.CrashClone(config)] = synced; inVolumes {
				volumeSteps[op.Kind]++
			}
		}
		return nil
	})))
	for i, batch := range script {
		if check(t, s.Write(batch)); i%7 == 0 {
			check(t, s.Sync())
			mu.Lock()
			synced = i + 1
			mu.Unlock()
			awaitMoves(s)
		}
	}
	script.expect(t, s, len(script))
	check(t, s.Close())
	if volumeSteps[errorfs.OpRemove] == 0 || volumeSteps[errorfs.OpFileWriteAt] == 0 {
		t.Fatalf("the steps on volumes were only %v", volumeSteps)
	}
	for _, crashed := range slices.Collect(maps.Keys(crashes)) {
		// The store must also go on from there: what it appends must not disturb what survived.
		s := openTiny(t, dir, crashed)
		check(t, errors.Join(s.Write([]Change{{Key: Key{Table: Wholes, N: 1 << 40}, Value: make([]byte, 2000)}}), s.Close()))
		s = openTiny(t, dir, crashed)
		script.expect(t, s, crashes[crashed])
		check(t, s.Close())
	}
}

// awaitMoves returns once the mover has taken up all that was synced. It may still be at work.
func awaitMoves(s *Store) {
	m := s.engine.(*writeBehind).Engine.(*folder).mover
	m.wake <- struct{}{}
	m.wake <- struct{}{}
}

func TestReadersNeverTakePruningForDamage(t *testing.T) {
	script, s := newScript(rand.New(rand.NewPCG(3, 4)), 2000), openTiny(t, t.TempDir(), vfs.NewMem())
	var readers sync.WaitGroup
	for i, batch := range script {
		check(t, s.Write(batch))
		readers.Go(func() {
			for n := max(i-40, 0); n < i; n++ {
				_, _ = s.Get(Wholes, uint64(n)) // A failure stays in Err.
			}
		})
	}
	readers.Wait()
	script.expect(t, s, len(script))
	check(t, s.Close())
}

// growChain writes as a chain does, and returns how many files the store has after each so many partial blocks.
func growChain(t testing.TB, partials, every, retain uint64) (counts []int) {
	files, dir := vfs.NewMem(), t.TempDir()
	s := openTiny(t, dir, files)
	defer s.Close()
	for seq := uint64(1); seq <= partials; seq++ {
		for _, table := range []Table{Raft, Progress} {
			s.Put(table, 0, make([]byte, 50))
		}
		for _, table := range []Table{Headers, Certificates, Receipts, Wholes} {
			if s.Put(table, seq, make([]byte, 500)); retain > 0 && seq > retain && seq%(retain/8) == 0 {
				s.DeleteBelow(table, seq-retain)
			}
		}
		if s.Commit(); s.Sync() != nil {
			t.Fatal(s.Err())
		}
		if awaitMoves(s); seq%every == 0 {
			rows, _ := files.List(filepath.Join(dir, rowsName))
			volumes, _ := files.List(filepath.Join(dir, volumesName))
			counts = append(counts, len(rows)+len(volumes))
		}
	}
	return counts
}

// Each run fills about 300 memtables.
func TestTheNumberOfFilesDoesNotGrowWithTheChain(t *testing.T) {
	if counts := growChain(t, 8000, 2000, 1000); slices.Max(counts) > 100 {
		t.Errorf("a store that prunes has %v files", counts)
	}
	if counts := growChain(t, 8000, 2000, 0); counts[3] > counts[1]+60 {
		t.Errorf("a store that keeps everything has %v files", counts)
	}
}

func TestALargeBatchIsWrittenOnce(t *testing.T) {
	files, dir := vfs.NewMem(), t.TempDir()
	s := openTiny(t, dir, files)
	defer s.Close()
	value := bytes.Repeat([]byte("0123456789"), 2000)
	s.Put(Wholes, 1, value)
	s.Commit()
	check(t, s.Sync())
	if logged := s.database.db.Metrics().WAL.BytesIn; logged > 1000 {
		t.Errorf("the database took %d bytes for a row of %d", logged, len(value))
	}
	part := make([]byte, 4)
	s.Browse(Wholes, 1, func(row *io.SectionReader) { _, _ = row.ReadAt(part, 10_003) })
	if row, err := s.Get(Wholes, 1); err != nil || !bytes.Equal(row, value) || string(part) != "3456" {
		t.Errorf("the row has %d bytes and the part %q: %v", len(row), part, err)
	}
}
