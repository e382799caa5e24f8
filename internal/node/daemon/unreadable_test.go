package daemon

import (
	"io/fs"
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// badSpots holds, by its path, the offset at which a file cannot be read.
var badSpots sync.Map

func TestMain(m *testing.M) {
	vfs.Default = spottedDisk{vfs.Default}
	os.Exit(m.Run())
}

type spottedDisk struct{ vfs.FS }

func (d spottedDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if at, bad := badSpots.Load(name); bad && err == nil {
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
