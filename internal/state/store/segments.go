package store

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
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
			err = cmp.Or(err, f.pinned.removeOther(f.segmentPath(entry.Name())))
		}
	}
	return err
}

func (readOnlyFolder) WriteSegment(chain.Hash, []byte) error { return syscall.EROFS }

func (readOnlyFolder) KeepSegments(map[chain.Hash]bool) error { return nil }

// pinnedSegments are those that a save has captured, which stay on the disk until it ends. There may be more than the process can hold open.
type pinnedSegments struct {
	mu    sync.Mutex
	names map[string]bool
}

func (p *pinnedSegments) capture(dir, name string) (capturedFile, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	path := filepath.Join(dir, name)
	info, err := os.Stat(path)
	if err != nil {
		return capturedFile{}, err
	}
	if p.names == nil {
		p.names = map[string]bool{}
	}
	p.names[info.Name()] = true
	return capturedFile{fileVersion{name, info.Size(), info.ModTime()}, closedFile(path)}, nil
}

func (p *pinnedSegments) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.names = nil
}

// removeOther removes a segment unless it is pinned.
func (p *pinnedSegments) removeOther(path string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.names[filepath.Base(path)] {
		return nil
	}
	return os.Remove(path)
}

// A closedFile is a path that is opened for each read. A segment that is written again has the same bytes.
type closedFile string

func (f closedFile) ReadAt(p []byte, offset int64) (int, error) {
	file, err := os.Open(string(f))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(p, offset)
}
