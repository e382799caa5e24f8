package store

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"kestrel/chain"
)

// segmentsName is the folder, among the checkpoints, of the segments that they share.
const segmentsName = "segments"

// WriteSegment saves a part that several checkpoints may share. Only the Content of a checkpoint may call it, and must return its error.
// The segment is durable once that checkpoint is.
func (s *Store) WriteSegment(name chain.Hash, data []byte) error {
	return s.engine.WriteSegment(name, data)
}

// ReadSegment is like ReadCheckpoint.
func (s *Store) ReadSegment(name chain.Hash, offset, limit int) ([]byte, error) {
	return s.readOfCheckpoint(offset, limit, func() ([]byte, error) { return s.engine.ReadSegment(name, offset, limit) })
}

// KeepSegments deletes all segments but these.
func (s *Store) KeepSegments(names map[chain.Hash]bool) error {
	return s.use("remove segments", func() error { return s.engine.KeepSegments(names) })
}

func (f *checkpointFolder) segmentPath(name string) string {
	return filepath.Join(f.dir, segmentsName, name)
}

func (f *checkpointFolder) WriteSegment(name chain.Hash, data []byte) error {
	f.segmentMu.Lock()
	defer f.segmentMu.Unlock()
	if err := os.MkdirAll(f.segmentPath("."), 0o755); err != nil {
		return err
	}
	draft := f.segmentPath(draftName)
	if err := writeSynced(draft, Bytes(data)); err != nil {
		return err
	}
	return os.Rename(draft, f.segmentPath(name.String()))
}

func (f *checkpointFolder) ReadSegment(name chain.Hash, offset, limit int) ([]byte, error) {
	return readPart(f.segmentPath(name.String()), offset, limit)
}

func (f *checkpointFolder) KeepSegments(names map[chain.Hash]bool) error {
	entries, err := os.ReadDir(f.segmentPath("."))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if name := new(chain.Hash); name.UnmarshalText([]byte(entry.Name())) == nil && !names[*name] {
			err = cmp.Or(err, os.Remove(f.segmentPath(entry.Name())))
		}
	}
	return err
}

func (readOnlyFolder) WriteSegment(chain.Hash, []byte) error { return syscall.EROFS }

func (readOnlyFolder) KeepSegments(map[chain.Hash]bool) error { return nil }
