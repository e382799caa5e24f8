package disktest

import (
	"errors"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// HoldUnsynced makes the stores that this process opens keep their logs' writes in its memory until they are synced.
// A kill then loses them, as a power cut would. A store's other files are synced before it relies on them.
func HoldUnsynced() { vfs.Default = holdingDisk{vfs.Default} }

type holdingDisk struct{ vfs.FS }

func (d holdingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return hold(name, file, err)
}

func (d holdingDisk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.ReuseForWrite(old, name, category)
	return hold(name, file, err)
}

func hold(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	return &holdingFile{File: file}, nil
}

type holdingFile struct {
	vfs.File
	mu   sync.Mutex
	held []byte
}

func (f *holdingFile) Write(p []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.held = append(f.held, p...)
	return len(p), nil
}

func (f *holdingFile) release() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, err := f.File.Write(f.held)
	f.held = f.held[:0]
	return err
}

func (f *holdingFile) Sync() error     { return errors.Join(f.release(), f.File.Sync()) }
func (f *holdingFile) SyncData() error { return errors.Join(f.release(), f.File.SyncData()) }
func (f *holdingFile) Close() error    { return errors.Join(f.release(), f.File.Close()) }

// SyncTo promises nothing, so it does nothing.
func (f *holdingFile) SyncTo(int64) (fullSync bool, _ error) { return false, nil }
