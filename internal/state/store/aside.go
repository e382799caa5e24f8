package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"kestrel/chain"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A folder that was set aside is mostly sound, and may be the only copy of its history. So it is read like another node's.

// HasOthers reports whether VisitSetAside or VisitOthers may find a folder.
func (s *Store) HasOthers() bool { return s.HasBucket() || len(s.setAside()) > 0 }

func (s *Store) setAside() (paths []string) {
	if s.volumes == nil {
		return nil
	}
	dir := filepath.Dir(s.volumes.dir)
	names, _ := fs.Glob(os.DirFS(dir), path.Join(asidePattern, rowsName)) // The pattern is sound.
	for _, name := range names {
		paths = append(paths, filepath.Join(dir, path.Dir(name)))
	}
	return paths
}

// VisitSetAside is like VisitOthers, for the folders that SetAside has made. It changes nothing in them, and a row that cannot be read seems absent.
func (s *Store) VisitSetAside(visit func(*Store) (goOn bool)) (failures error) {
	for _, dir := range s.setAside() {
		f, err := openFolder(dir, vfs.Default, usualSizes, true, io.NopCloser(nil))
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", dir, err))
			continue
		}
		other := New(readOnlyFolder{f})
		if s.HasBucket() {
			other.useObjects(&objects{bucket: s.remote.bucket, root: s.remote.root})
		}
		other.engine = &damagedFolder{readOnlyFolder: readOnlyFolder{f}}
		goOn := other.Tolerate(func(error) {}) != nil || visit(other)
		_ = other.Close() // It has written nothing, and can only name the damage again.
		if !goOn {
			break
		}
	}
	return failures
}

// CanTakeBack reports whether VisitSetAside could open a closed folder, and its disk has room for a second copy.
func CanTakeBack(dir string) bool {
	f, err := openFolder(dir, vfs.Default, usualSizes, true, io.NopCloser(nil))
	if err != nil {
		return false
	}
	_ = readOnlyFolder{f}.Close() // It has written nothing.
	outline, err := outlineOf(dir)
	var size uint64
	for _, name := range outline.paths {
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil {
			size += uint64(info.Size())
		}
	}
	disk, failure := vfs.Default.GetDiskUsage(dir)
	return err == nil && failure == nil && disk.AvailBytes > size+size/8
}

// A damagedFolder goes on after any error. It belongs to one goroutine.
type damagedFolder struct {
	readOnlyFolder
	// tables are those that can be opened, the newest first, once the database has failed.
	tables []*sstable.Reader
}

func (f *damagedFolder) Get(key Key) ([]byte, error) {
	value, err := f.readOnlyFolder.Get(key)
	if _, ofValue := errors.AsType[unreadable](err); err != nil && !ofValue && seriesOf[key.Table] != "" {
		value, err = f.searchTables(key)
	}
	if errors.Is(err, ErrUnavailable) {
		return nil, unreadable{err}
	}
	return value, nil
}

// searchTables reads each table by itself. To the database, one bad block hides all older rows in its range, which may be all headers.
// The row may have been replaced since, so the caller must verify it.
func (f *damagedFolder) searchTables(key Key) ([]byte, error) {
	if f.tables == nil {
		f.tables = openTables(f.logs.Dirname)
	}
	for _, table := range f.tables {
		if row := rowIn(table, key.encode()); len(row) > 0 && row[0] == valueFollows {
			return row[1:], nil
		} else if p, err := chain.Decode[pointer](row); err == nil {
			return f.follow(p, key)
		}
	}
	return nil, nil
}

func openTables(dir string) (tables []*sstable.Reader) {
	options := pebble.DefaultOptions()
	names, _ := fs.Glob(os.DirFS(dir), "*.sst") // The pattern is sound.
	for _, name := range slices.Backward(names) {
		file, err := vfs.Default.Open(filepath.Join(dir, name))
		if err != nil {
			continue
		}
		var table *sstable.Reader
		readable, err := sstable.NewSimpleReadable(file)
		if err == nil {
			table, err = sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
		}
		if err == nil {
			tables = append(tables, table)
		} else {
			_ = file.Close() // It was only read.
		}
	}
	return tables
}

func rowIn(table *sstable.Reader, key []byte) []byte {
	rows, err := table.NewIter(sstable.NoTransforms, key, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil
	}
	defer rows.Close()
	found := rows.SeekGE(key, 0)
	if found == nil || !bytes.Equal(found.K.UserKey, key) {
		return nil
	}
	row, _, _ := found.Value(nil) // A row that cannot be read is like none.
	return bytes.Clone(row)
}

func (f *damagedFolder) Close() error {
	for _, table := range f.tables {
		_ = table.Close() // It was only read.
	}
	return f.readOnlyFolder.Close()
}

// Bounds are as wide as they can be, where they cannot be read.
func (f *damagedFolder) Bounds(table Table, atMost uint64) (first, last uint64, ok bool, _ error) {
	if first, last, ok, err := f.readOnlyFolder.Bounds(table, atMost); err == nil {
		return first, last, ok, nil
	}
	return 0, atMost, true, nil
}
