package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"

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
		f, err := openDamaged(dir)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", dir, err))
			continue
		}
		other := New(f.readOnlyFolder)
		if s.HasBucket() {
			other.useObjects(&objects{bucket: s.remote.bucket, root: s.remote.root})
		}
		other.engine = f
		goOn := other.Tolerate(func(error) {}) != nil || visit(other)
		_ = other.Close() // It has written nothing, and can only name the damage again.
		if !goOn {
			break
		}
	}
	return failures
}

// CanTakeBack reports whether the logs of a closed folder can be read, and its disk has room for a second copy.
func CanTakeBack(dir string) bool {
	outline, err := outlineOf(dir)
	var size uint64
	for _, name := range outline.paths {
		if path.Ext(name) == ".log" && !isReadable(filepath.Join(dir, name)) {
			return false
		}
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil {
			size += uint64(info.Size())
		}
	}
	disk, failure := vfs.Default.GetDiskUsage(dir)
	return err == nil && failure == nil && disk.AvailBytes > size+size/8
}

func isReadable(name string) bool {
	file, err := vfs.Default.Open(name)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, file)
	return err == nil
}
