package store

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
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

// fingerprints returns a hash of each file in a folder.
func fingerprints(t *testing.T, dir string) map[string][32]byte {
	t.Helper()
	files := map[string][32]byte{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		files[path] = sha256.Sum256(data)
		return err
	}))
	return files
}

// usedFolder returns a folder with tables, a volume, checkpoints, and three logs that have not been flushed.
func usedFolder(t *testing.T) string {
	t.Helper()
	dir := t.TempDir()
	for run := range uint64(3) { // Opening again writes a table.
		s := mustOpen(t, dir, vfs.Default)
		for n := range 1 + 11*(run/2) {
			s.Put(Receipts, 20*run+n, make([]byte, 100))
			s.Put(Blocks, 20*run+n, make([]byte, 100<<10)) // The first memtables are small, and each has a log.
			s.Commit()
		}
		check(t, errors.Join(s.WriteCheckpoint(run, Bytes([]byte("ledger"))), s.Sync(), s.Close()))
	}
	return dir
}

func flipNearTheEnd(path string) error {
	data, err := os.ReadFile(path)
	data[len(data)-20] ^= 1
	return errors.Join(err, os.WriteFile(path, data, 0o644))
}

func TestLostWritesAreFoundBeforeAnythingIsChanged(t *testing.T) {
	empty := func(path string) error { return os.Truncate(path, 0) }
	for _, c := range []struct {
		name, pattern string
		fromLast      int
		damage        func(path string) error
	}{
		{"a bit in the manifest", "rows/MANIFEST-*", 0, flipNearTheEnd},
		{"an emptied log", "rows/*.log", 1, empty},
		{"a missing log", "rows/*.log", 1, os.Remove},
		{"a missing marker", "rows/marker.manifest.*", 0, os.Remove},
		{"a missing database", "rows", 0, os.RemoveAll},
		{"a short volume", "volumes/*", 0, func(path string) error { return os.Truncate(path, 150) }},
		{"a missing volume", "volumes/*", 0, os.Remove},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir := usedFolder(t)
			paths, _ := filepath.Glob(filepath.Join(dir, c.pattern))
			slices.Reverse(paths)
			check(t, c.damage(paths[c.fromLast]))
			before := fingerprints(t, dir)
			s, err := Open(dir, chain.Hash{1})
			if err == nil {
				defer s.Close()
			}
			if !errors.Is(err, ErrCorrupt) {
				t.Errorf("got %v", err)
			}
			if !maps.Equal(before, fingerprints(t, dir)) {
				t.Error("the folder has changed")
			}
		})
	}
}

func TestAFolderThatIsRefusedIsLeftAsItWas(t *testing.T) {
	dir := usedFolder(t)
	before := fingerprints(t, dir)
	if _, err := Open(dir, chain.Hash{2}); !errors.Is(err, ErrWrongChain) || !maps.Equal(before, fingerprints(t, dir)) {
		t.Errorf("got %v, or the folder has changed", err)
	}
}

func TestNoFailedReadAtAStartPassesForDamage(t *testing.T) {
	sound := usedFolder(t)
	for nth, failed := int32(1), true; failed; nth++ {
		dir := t.TempDir()
		check(t, os.CopyFS(dir, os.DirFS(sound)))
		var reads atomic.Int32
		var which errorfs.Op
		files := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsRead && reads.Add(1) == nth {
				which = op
				return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		}))
		s, err := open(dir, chain.Hash{1}, files, usualSizes)
		if err == nil {
			_ = s.Close() // The read may have failed in the background.
		}
		if failed = reads.Load() >= nth; errors.Is(err, ErrCorrupt) {
			t.Errorf("when read %d failed, %+v: %v", nth, which, err)
		}
		s = mustOpen(t, dir, vfs.Default)
		for _, n := range []uint64{0, 20, 40, 51} {
			if row, err := s.Get(Receipts, n); row == nil {
				t.Fatalf("after read %d had failed, row %d is gone: %v", nth, n, err)
			}
		}
		check(t, errors.Join(s.Close(), os.RemoveAll(dir)))
	}
}

func flipMiddle(t *testing.T, pattern string) {
	t.Helper()
	paths, _ := filepath.Glob(pattern)
	data, err := os.ReadFile(paths[len(paths)-1])
	data[len(data)/2] ^= 1
	check(t, errors.Join(err, os.WriteFile(paths[len(paths)-1], data, 0o644)))
}

func TestDamageThatStoppedANodeIsFoundByItsNextStart(t *testing.T) {
	dir := usedFolder(t)
	check(t, mustOpen(t, dir, vfs.Default).Close())
	check(t, Suspect(dir))
	check(t, mustOpen(t, dir, vfs.Default).Close()) // A false alarm costs nothing.
	flipMiddle(t, filepath.Join(dir, "rows", "*.sst"))
	s := mustOpen(t, dir, vfs.Default)
	for n := range uint64(60) {
		_, _ = s.Get(Blocks, n)
	}
	if err := errors.Join(s.Err(), s.Close()); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("reading the table gave %v", err)
	}
	check(t, Suspect(dir))
	if _, err := Open(dir, chain.Hash{1}); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("the next start gave %v", err)
	}
	_, err := SetAside(dir)
	check(t, err)
	expectRows(t, mustOpen(t, dir, vfs.Default), "-")
}

func TestAFolderIsExaminedWithoutWritingToIt(t *testing.T) {
	dir := usedFolder(t)
	check(t, errors.Join(os.RemoveAll(filepath.Join(dir, rowsName, "LOCK")), os.Remove(filepath.Join(dir, lockFile))))
	before := fingerprints(t, dir)
	s, err := OpenReadOnly(dir, chain.Hash{1})
	check(t, err)
	check(t, errors.Join(s.Scan(true), s.Close()))
	if !maps.Equal(before, fingerprints(t, dir)) {
		t.Error("the folder has changed")
	}
}

func TestACopyIsDurableOnceItHasBeenOpened(t *testing.T) {
	dir, disk := usedFolder(t), vfs.NewCrashableMem()
	for path := range fingerprints(t, dir) {
		data, err := os.ReadFile(path)
		check(t, errors.Join(err, disk.MkdirAll(filepath.Dir(path), 0o755)))
		file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
		check(t, err)
		check(t, errors.Join(Bytes(data)(file), file.Close()))
	}
	for above := filepath.Dir(dir); above != "/"; { // Those folders were there before.
		above = filepath.Dir(above)
		folder, err := disk.OpenDir(above)
		check(t, err)
		check(t, errors.Join(folder.Sync(), folder.Close()))
	}
	s := mustOpen(t, dir, disk)
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	check(t, s.Close())
	expectRows(t, mustOpen(t, dir, crashed), string(make([]byte, 100)))
}

func TestANewFoldersOwnNameSurvivesAPowerLoss(t *testing.T) {
	dir, disk := t.TempDir(), vfs.NewCrashableMem()
	check(t, disk.MkdirAll(filepath.Dir(dir), 0o755))
	for above := dir; above != "/"; {
		above = filepath.Dir(above)
		folder, err := disk.OpenDir(above)
		check(t, err)
		check(t, errors.Join(folder.Sync(), folder.Close()))
	}
	check(t, disk.MkdirAll(dir, 0o755))
	s := mustOpen(t, dir, disk)
	s.Put(Receipts, 0, []byte("synced"))
	s.Commit()
	check(t, s.Sync())
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	check(t, s.Close())
	expectRows(t, mustOpen(t, dir, crashed), "synced")
}

func TestAStartOnAFullDiskLeavesNoTableBehind(t *testing.T) {
	dir := usedFolder(t)
	before, _ := filepath.Glob(filepath.Join(dir, rowsName, "*.sst"))
	_, err := open(dir, chain.Hash{1}, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if filepath.Ext(op.Path) == ".sst" && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})), usualSizes)
	if after, _ := filepath.Glob(filepath.Join(dir, rowsName, "*.sst")); !errors.Is(err, ErrDiskFull) || !slices.Equal(before, after) {
		t.Errorf("got %v, and the tables went from %v to %v", err, before, after)
	}
}

func TestACrashWhileAVolumeIsRemovedIsNoDamageLater(t *testing.T) {
	dir, disk := t.TempDir(), vfs.NewCrashableMem()
	var crashed atomic.Pointer[vfs.MemFS]
	s := openTiny(t, dir, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && filepath.Base(filepath.Dir(op.Path)) == volumesName && crashed.Load() == nil {
			clone := disk.CrashClone(vfs.CrashCloneCfg{})
			crashed.Store(clone)
			return clone.Remove(op.Path)
		}
		return nil
	})))
	for n := range uint64(6) {
		check(t, errors.Join(s.Write([]Change{{Key: Key{Table: Wholes, N: n}, Value: make([]byte, 5000)}}), s.Sync()))
		awaitMoves(s)
	}
	check(t, errors.Join(s.Write([]Change{{Key: Key{Table: Wholes, N: 5}, Below: true}}), s.Close()))
	s = openTiny(t, dir, crashed.Load())
	check(t, errors.Join(s.Write([]Change{{Key: Key{Table: Wholes}, Value: []byte("fetched again")}}), s.Close()))
	check(t, openTiny(t, dir, crashed.Load()).Close())
}

func TestAVolumeThatWasCutOrRemovedIsNoDamageOnceItsRowsAreWrittenAgain(t *testing.T) {
	for name, harm := range map[string]func(string) error{"cut": func(path string) error { return os.Truncate(path, 10) }, "removed": os.Remove} {
		dir := t.TempDir()
		s := openTiny(t, dir, vfs.Default)
		write := func(n uint64) {
			check(t, errors.Join(s.Write([]Change{{Key: Key{Table: Wholes, N: n}, Value: make([]byte, 5000)}}), s.Sync()))
			awaitMoves(s)
		}
		for n := range uint64(6) {
			write(n)
		}
		check(t, s.Tolerate(func(error) {}))
		check(t, harm(filepath.Join(dir, volumesName, volumeName("bodies", 1))))
		for n := range uint64(6) {
			if _, err := s.Get(Wholes, n); err != nil {
				write(n)
			}
		}
		check(t, s.Close())
		for range 2 {
			s = openTiny(t, dir, vfs.Default)
			if value, err := s.Get(Wholes, 0); len(value) != 5000 {
				t.Errorf("after its volume was %s, a row gives %v", name, err)
			}
			check(t, s.Close())
		}
	}
}

// The previous release wrote the identity again at every start, and this one does for each new format.
func TestTheLossOfTheFirstBatchesShowsAlthoughTheIdentityWasWrittenAgain(t *testing.T) {
	for lost, runs := range map[string]int{"MANIFEST-*": 2, "*.log": 1} {
		for format := byte(startingFormat + 1); format <= formatVersion; format++ {
			dir, id := t.TempDir(), chain.Hash{1}
			for run := range runs {
				s := mustOpen(t, dir, vfs.Default)
				for n := range uint64(4) { // This begins a second log.
					s.Put(Blocks, n, make([]byte, 100<<10))
					s.Commit()
					check(t, s.Sync())
				}
				if run == runs-1 {
					check(t, s.Write([]Change{{Key: Key{Table: identity}, Value: append([]byte{format}, id[:]...)}}))
				}
				check(t, s.Close())
			}
			s, err := OpenReadOnly(dir, id)
			check(t, err)
			check(t, s.Close())
			paths, _ := filepath.Glob(filepath.Join(dir, rowsName, lost))
			if runs == 1 {
				check(t, os.Remove(paths[0]))
			} else {
				check(t, flipNearTheEnd(paths[len(paths)-1]))
			}
			if s, err = OpenReadOnly(dir, id); err == nil {
				check(t, s.Close())
			}
			if !errors.Is(err, ErrCorrupt) {
				t.Errorf("in format %d, damage to %s gave %v", format, lost, err)
			}
		}
	}
}
