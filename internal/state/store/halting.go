package store

import (
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A haltingFS never returns a failed write to Pebble. It calls halt instead, which does not return.
//
// Pebble 2.1.7 cannot take that error late in Open. It has by then flushed its log, which starts
// compactions and scans in the background, and it frees their caches without waiting for them.
// They panic, or Open does, which would pass for damaged data.
type haltingFS struct {
	vfs.FS
	halt func(error)
}

func (h haltingFS) check(err error) error {
	if err != nil {
		h.halt(err)
	}
	return nil
}

func (h haltingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := h.FS.Create(name, category)
	return haltingFile{file, h, name}, h.check(err)
}

func (h haltingFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := h.FS.ReuseForWrite(old, name, category)
	return haltingFile{file, h, name}, h.check(err)
}

// OpenDir returns its own error, which only says that a folder is missing. Syncing the folder is a write.
func (h haltingFS) OpenDir(name string) (vfs.File, error) {
	dir, err := h.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return haltingFile{dir, h, name}, nil
}

// Lock does nothing, since the data folder has a lock of its own. Pebble's would need to write even to read.
func (haltingFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (h haltingFS) Rename(old, name string) error { return h.check(h.FS.Rename(old, name)) }

type haltingFile struct {
	vfs.File
	files haltingFS
	name  string
}

// check removes a table that could not be finished, which no manifest lists yet. Otherwise each start on a full disk would leave another.
func (f haltingFile) check(err error) error {
	if err != nil && filepath.Ext(f.name) == ".sst" {
		_ = f.files.Remove(f.name)
	}
	return f.files.check(err)
}

func (f haltingFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	return n, f.check(err)
}

func (f haltingFile) Sync() error     { return f.check(f.File.Sync()) }
func (f haltingFile) SyncData() error { return f.check(f.File.SyncData()) }
