package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A running database never reads its manifest or its logs again, and has some of its tables in a cache.
// So it can be sound while no start could use its files.

// errSpoiltDatabase calls off a save of such files.
var errSpoiltDatabase = errors.New("no archive could start from the files of this database")

func nameSpoilt(err error) error {
	if errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w: %w", errSpoiltDatabase, err)
	}
	return err
}

// checkDatabase opens the captured database as a start would, and fails unless it has every batch up to this one.
// It reads each table that is not yet in sound, and leaves the present ones there.
func (c capture) checkDatabase(synced uint64, sound map[fileVersion]bool) error {
	files, err := c.database()
	if err != nil {
		return err
	}
	d, err := openDatabase(rowsName, files, usualSizes.memtable, true)
	if err != nil {
		return nameSpoilt(err)
	}
	if err = d.checkBatches(); err == nil && d.batch < synced {
		err = fmt.Errorf("%w: batch %d was synced, and the log ends with %d", ErrCorrupt, synced, d.batch)
	}
	if err == nil {
		err = c.checkTablesOf(d, sound)
	}
	return nameSpoilt(cmp.Or(err, d.Close()))
}

// checkTablesOf goes by the manifest, since a capture may also have a table that is still being written.
func (c capture) checkTablesOf(d *database, sound map[fileVersion]bool) error {
	levels, err := d.db.SSTables()
	if err != nil {
		return err
	}
	listed := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		listed[path.Join(rowsName, table.BackingSSTNum.String()+".sst")] = true
	}
	maps.DeleteFunc(sound, func(file fileVersion, _ bool) bool { return !listed[file.path] })
	for _, file := range c {
		if listed[file.path] && !sound[file.fileVersion] {
			if err := file.checkTable(); err != nil {
				return nameDamage(fmt.Errorf("%s: %w", file.path, err))
			}
			sound[file.fileVersion] = true
		}
	}
	return nil
}

func (f *capturedFile) checkTable() error {
	table, err := openTable(f.open())
	if err != nil {
		return err
	}
	return cmp.Or(table.ValidateBlockChecksums(), table.Close())
}

// A capturedFS shows Pebble the files of a capture. The embedded one has only their names.
type capturedFS struct {
	vfs.FS
	files map[string]capturedFile
}

func (c capture) database() (vfs.FS, error) {
	all := capturedFS{vfs.NewMem(), map[string]capturedFile{}}
	if err := all.MkdirAll(rowsName, 0o755); err != nil {
		return nil, err
	}
	for _, file := range c {
		if !isOfDatabase(file.path) {
			continue
		}
		name, err := all.Create(file.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		all.files[file.path] = file
		_ = name.Close() // It is in memory.
	}
	return all, nil
}

func (c capturedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if file, ok := c.files[filepath.ToSlash(name)]; ok {
		return file.open(), nil
	}
	return c.FS.Open(name, options...)
}

func (c capturedFS) Stat(name string) (vfs.FileInfo, error) {
	if file, ok := c.files[filepath.ToSlash(name)]; ok {
		return file.open().Stat()
	}
	return c.FS.Stat(name)
}

func (f *capturedFile) open() vfs.File { return openCapturedFile{vfs.NewMemFile(nil), f.reader()} }

type openCapturedFile struct {
	vfs.File
	content *io.SectionReader
}

func (f openCapturedFile) Read(p []byte) (int, error) { return f.content.Read(p) }

func (f openCapturedFile) ReadAt(p []byte, at int64) (int, error) { return f.content.ReadAt(p, at) }

func (f openCapturedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return sizedInfo{info, f.content.Size()}, err
}

type sizedInfo struct {
	vfs.FileInfo
	size int64
}

func (i sizedInfo) Size() int64 { return i.size }
