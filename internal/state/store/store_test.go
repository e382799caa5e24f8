package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrel/chain"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustOpen(t *testing.T, dir string, files vfs.FS) *Store {
	t.Helper()
	s, err := open(dir, chain.Hash{1}, files, usualSizes)
	check(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// expectRows compares the rows from 0 on. "-" stands for none.
func expectRows(t *testing.T, s *Store, want ...string) {
	t.Helper()
	for n, text := range want {
		row, err := s.Get(Receipts, uint64(n))
		if err != nil || (row == nil) != (text == "-") || row != nil && string(row) != text {
			t.Errorf("row %d is %q, %v; want %q", n, row, err, text)
		}
	}
}

func TestBothEnginesKeepRowsAndCheckpoints(t *testing.T) {
	for name, s := range map[string]*Store{"memory": New(new(Memory)), "pebble": mustOpen(t, t.TempDir(), vfs.Default)} {
		t.Run(name, func(t *testing.T) {
			s.Put(Certificates, 0, []byte("another table"))
			for n, text := range []string{"a", "b", "", "d"} {
				s.Put(Receipts, uint64(n), []byte(text))
			}
			s.Delete(Receipts, 3)
			expectRows(t, s, "a", "b", "", "-")
			s.DeleteBelow(Receipts, 1)
			s.Commit()
			expectRows(t, s, "-", "b", "", "-")
			if first, last, ok := s.Bounds(Receipts); first != 1 || last != 2 || !ok {
				t.Errorf("the rows go from %d to %d, %v", first, last, ok)
			}
			if _, last, ok := s.BoundsUpTo(Receipts, 1); last != 1 || !ok {
				t.Errorf("up to row 1, the last is %d, %v", last, ok)
			}
			if _, _, ok := s.Bounds(Wholes); ok {
				t.Error("an empty table has bounds")
			}
			if row, _ := s.Get(Certificates, 0); row == nil {
				t.Error("a deletion reached another table")
			}

			check(t, errors.Join(s.WriteCheckpoint(10, Bytes([]byte("hello"))), s.WriteCheckpoint(9, Bytes(nil))))
			check(t, errors.Join(s.WriteCheckpoint(8, Bytes(nil)), s.RemoveCheckpoint(8)))
			if list, _ := s.Checkpoints(); !slices.Equal(list, []Checkpoint{{9, 0}, {10, 5}}) {
				t.Errorf("the checkpoints are %v", list)
			}
			for read, want := range map[[3]int]string{{10, 1, 2}: "el", {10, 3, 1 << 40}: "lo", {10, 5, 1}: "", {10, -1, 1}: "", {8, 0, 1}: ""} {
				if got, err := s.ReadCheckpoint(uint64(read[0]), read[1], read[2]); string(got) != want || err != nil {
					t.Errorf("reading %v gave %q, %v", read, got, err)
				}
			}
			check(t, s.Close())
			if _, err := s.Get(Receipts, 1); !errors.Is(err, ErrClosed) {
				t.Errorf("after Close: %v", err)
			}
		})
	}
}

func TestMemoryLosesOnlyTheLatestUnsyncedBatches(t *testing.T) {
	disk := new(Memory)
	s := New(disk)
	for n, text := range []string{"a", "b", "c"} {
		s.Put(Receipts, uint64(n), []byte(text))
		s.DeleteBelow(Receipts, uint64(n))
		if s.Commit(); n == 0 {
			check(t, s.Sync())
		}
	}
	for survivors, want := range [][]string{{"a", "-", "-"}, {"-", "b", "-"}, {"-", "-", "c"}, {"-", "-", "c"}} {
		clone := disk.Clone()
		clone.Crash(survivors)
		expectRows(t, New(clone), want...)
	}
}

func TestSyncedRowsSurviveAPowerLoss(t *testing.T) {
	files, dir := vfs.NewCrashableMem(), t.TempDir()
	s := mustOpen(t, dir, files)
	s.Put(Receipts, 0, []byte("synced"))
	s.Commit()
	check(t, s.Sync())
	s.Put(Receipts, 1, []byte("not synced"))
	s.Commit()
	crashed := files.CrashClone(vfs.CrashCloneCfg{})
	check(t, s.Close())
	expectRows(t, mustOpen(t, dir, crashed), "synced", "-")
}

func TestOpenRefusesFoldersThatAreNotOurs(t *testing.T) {
	dir := t.TempDir()
	s := mustOpen(t, dir, vfs.Default)
	expect := func(chainID chain.Hash, want error) {
		t.Helper()
		if _, err := Open(dir, chainID); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	expect(chain.Hash{1}, ErrInUse)
	check(t, s.Close())
	expect(chain.Hash{2}, ErrWrongChain)
	s = mustOpen(t, dir, vfs.Default)
	s.Put(identity, 0, []byte{formatVersion + 1})
	s.Commit()
	check(t, s.Close())
	expect(chain.Hash{1}, ErrNewerFormat)
	check(t, os.WriteFile(filepath.Join(dir, rowsName, "marker.format-version.999999.999"), nil, 0o644))
	expect(chain.Hash{1}, ErrNewerFormat)
}

func TestDamagedDataIsSetAsideAndKept(t *testing.T) {
	for _, pattern := range []string{"MANIFEST-*", "*.sst"} {
		dir := t.TempDir()
		s := mustOpen(t, dir, vfs.Default)
		s.Put(Receipts, 0, []byte("old"))
		s.Commit()
		check(t, errors.Join(s.Close(), mustOpen(t, dir, vfs.Default).Close())) // opening again writes a table
		victims, _ := filepath.Glob(filepath.Join(dir, rowsName, pattern))
		for _, victim := range victims {
			check(t, os.WriteFile(victim, slices.Repeat([]byte("garbage "), 100), 0o644))
		}
		if _, err := Open(dir, chain.Hash{1}); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("with a damaged %s, got %v", pattern, err)
		}
		_, err := SetAside(dir)
		check(t, err)
		s = mustOpen(t, dir, vfs.Default)
		expectRows(t, s, "-")
		check(t, s.Close())
		if kept, _ := filepath.Glob(filepath.Join(dir, "damaged-*", rowsName, pattern)); len(kept) == 0 {
			t.Errorf("no damaged %s was kept", pattern)
		}
	}
}

func TestAFullDiskIsALastingErrorNotAnExit(t *testing.T) {
	// The disk fills up for every file, or only for those that Pebble writes in the background.
	for _, pattern := range []string{"*", "*.log", "*.sst", "MANIFEST-*", "receipts-*"} {
		fillDisk(t, pattern, 1<<20)               // straight to a volume
		fillDisk(t, pattern, usualSizes.direct/2) // by way of the database
	}
}

func fillDisk(t *testing.T, pattern string, rowSize int) {
	var full atomic.Bool
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if match, _ := filepath.Match(pattern, filepath.Base(op.Path)); match && full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	s := mustOpen(t, t.TempDir(), files)
	full.Store(true)
	for n := uint64(0); n < 200 && s.Sync() == nil; n++ {
		s.Put(Receipts, n, make([]byte, rowSize))
		s.Put(TransferLists, n, make([]byte, 1<<20)) // These stay in the database, and so make it write tables.
		s.Commit()
	}
	full.Store(false)
	if err := s.Sync(); !errors.Is(err, ErrDiskFull) {
		t.Errorf("with %s full, and rows of %d bytes: %v", pattern, rowSize, err)
	}
}

func TestACheckpointThatFailsHalfwayLeavesNothing(t *testing.T) {
	for name, s := range map[string]*Store{"memory": New(new(Memory)), "pebble": mustOpen(t, t.TempDir(), vfs.Default)} {
		check(t, s.WriteCheckpoint(1, Bytes([]byte("whole"))))
		err := s.WriteCheckpoint(2, func(w io.Writer) error { return errors.Join(Bytes([]byte("half"))(w), syscall.ENOSPC) })
		if list, _ := s.engine.Checkpoints(); !errors.Is(err, ErrDiskFull) || !slices.Equal(list, []Checkpoint{{1, 5}}) {
			t.Errorf("%s: got %v, and the checkpoints are %v", name, err, list)
		}
	}
}

// Opening flushes the log, which starts work in the background: a compaction once there
// are enough tables, and a scan of a table that deletes a range. Neither may outlive what it uses.
func TestADiskThatFillsUpWhileTheStoreOpensIsAnErrorNotAPanic(t *testing.T) {
	disk, dir := vfs.NewCrashableMem(), t.TempDir()
	for n := range uint64(20) {
		s := mustOpen(t, dir, disk)
		s.Put(Progress, 0, []byte{byte(n)})
		s.Commit()
		check(t, errors.Join(s.Write([]Change{{Key: Key{Table: Progress + 1, N: n + 1}, Below: true}}), s.Sync(), s.Close()))

		for _, full := range []error{syscall.ENOSPC, syscall.EDQUOT} {
			files := disk.CrashClone(vfs.CrashCloneCfg{})
			_, err := open(dir, chain.Hash{1}, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if filepath.Ext(op.Path) == ".dbtmp" && op.Kind == errorfs.OpFileWrite { // the last file that opening writes
					return full
				}
				return nil
			})), usualSizes)
			if !errors.Is(err, ErrDiskFull) {
				t.Fatalf("start %d gave %v", n, err)
			}
		}
	}
}

func TestNoRowIsReadBackAfterItsFlushHasFailed(t *testing.T) {
	var full atomic.Bool
	s := mustOpen(t, t.TempDir(), errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if filepath.Ext(op.Path) == ".sst" && full.Load() {
			return syscall.ENOSPC
		}
		return nil
	})))
	check(t, s.Write([]Change{{Key: Key{Table: Headers, N: 1}, Value: []byte("header")}}))
	for _, isFull := range []bool{true, false} {
		full.Store(isFull)
		if _, err := s.Reread(Headers, 1); !errors.Is(err, ErrDiskFull) {
			t.Errorf("the disk is still full: %v; got %v", isFull, err)
		}
	}
}
