package store

import (
	"io"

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

func (h haltingFS) wrap(file vfs.File, err error) (vfs.File, error) {
	return haltingFile{file, h}, h.check(err)
}

func (h haltingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return h.wrap(h.FS.Create(name, category))
}

func (h haltingFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return h.wrap(h.FS.ReuseForWrite(old, name, category))
}

// OpenDir returns its own error, which only says that a folder is missing. Syncing the folder is a write.
func (h haltingFS) OpenDir(name string) (vfs.File, error) {
	dir, err := h.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return haltingFile{dir, h}, nil
}

// Lock does nothing, since the data folder has a lock of its own. Pebble's would need to write even to read.
func (haltingFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (h haltingFS) Rename(old, name string) error { return h.check(h.FS.Rename(old, name)) }

type haltingFile struct {
	vfs.File
	files haltingFS
}

func (f haltingFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	return n, f.files.check(err)
}

func (f haltingFile) Sync() error     { return f.files.check(f.File.Sync()) }
func (f haltingFile) SyncData() error { return f.files.check(f.File.SyncData()) }
