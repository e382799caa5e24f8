// Package disktest damages the files of a data folder, for tests.
package disktest

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Harms are the ways to damage a file's contents at a place. They may change the slice.
var Harms = map[string]func(data []byte, at int) []byte{
	"a flipped bit": func(data []byte, at int) []byte { data[at] ^= 1 << (at % 8); return data },
	"a cut":         func(data []byte, at int) []byte { return data[:at] },
	"a zeroed page": func(data []byte, at int) []byte { clear(data[at&^511 : min(at|511+1, len(data))]); return data },
}

// Files returns the contents of a folder's files, apart from its lock, by their relative paths.
func Files(dir string) (map[string][]byte, error) {
	contents := map[string][]byte{}
	return contents, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && entry.Name() != "lock" {
			contents[path], err = os.ReadFile(filepath.Join(dir, path))
		}
		return err
	})
}

// badSpots holds, by its path, the offset at which a file cannot be read.
var badSpots sync.Map

// Install must be called before any store is opened, for FailReads to have an effect.
func Install() { vfs.Default = spottedDisk{vfs.Default} }

// FailReads makes a store's reads of one byte of a file fail, until mend is called.
func FailReads(path string, at int) (mend func()) {
	badSpots.Store(path, int64(at))
	return func() { badSpots.Delete(path) }
}

// badSectors is like badSpots, but goes by a file's fs.FileInfo.
var badSectors sync.Map

// BadSector is like FailReads, but stays with the file when that is moved.
func BadSector(path string, at int) (mend func(), _ error) {
	info, err := os.Stat(path)
	if err == nil {
		badSectors.Store(info, int64(at))
	}
	return func() { badSectors.Delete(info) }, err
}

func spotIn(name string) (at any, bad bool) {
	at, bad = badSpots.Load(name)
	for spoilt, offset := range badSectors.Range {
		if info, err := os.Stat(name); err == nil && os.SameFile(info, spoilt.(fs.FileInfo)) {
			return offset, true
		}
	}
	return at, bad
}

type spottedDisk struct{ vfs.FS }

func (d spottedDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if at, bad := spotIn(name); bad && err == nil {
		return &spottedFile{File: file, failure: &fs.PathError{Op: "read", Path: name, Err: syscall.EIO}, spot: at.(int64)}, nil
	}
	return file, err
}

type spottedFile struct {
	vfs.File
	failure      error
	spot, offset int64
}

func (f *spottedFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	if f.offset += int64(n); n > 0 {
		return n, nil
	}
	return 0, err
}

func (f *spottedFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset <= f.spot && f.spot < offset+int64(len(p)) {
		n, _ := f.File.ReadAt(p[:f.spot-offset], offset)
		return n, f.failure
	}
	return f.File.ReadAt(p, offset)
}
