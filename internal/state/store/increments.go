package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// incrementsName is the folder, among the checkpoints, of their increments. Those only shorten a start, so copies of a data folder leave them out.
const incrementsName = "increments"

// WriteIncrement is like WriteCheckpoint, and does not wait for one.
func (s *Store) WriteIncrement(seq uint64, content Content) error {
	return s.use("write an increment", func() error { return s.engine.Increments().WriteCheckpoint(seq, content) })
}

// ReadIncrement is like ReadCheckpoint.
func (s *Store) ReadIncrement(seq uint64, offset, limit int) ([]byte, error) {
	return s.readOfCheckpoint(offset, limit, func() ([]byte, error) { return s.engine.Increments().ReadCheckpoint(seq, offset, limit) })
}

// Increments lists them by rising seq.
func (s *Store) Increments() (list []Checkpoint, err error) {
	err = s.use("list the increments", func() error {
		list, err = s.engine.Increments().Checkpoints()
		return err
	})
	return list, err
}

// RemoveIncrement deletes one.
func (s *Store) RemoveIncrement(seq uint64) error {
	return s.use("remove an increment", func() error { return s.engine.Increments().RemoveCheckpoint(seq) })
}

// An incrementFolder is made by its first file.
type incrementFolder struct{ *checkpointFolder }

func newIncrementFolder(dir string) incrementFolder {
	return incrementFolder{&checkpointFolder{dir: filepath.Join(dir, checkpointsName, incrementsName)}}
}

func (f incrementFolder) WriteCheckpoint(seq uint64, content Content) error {
	if err := os.MkdirAll(f.dir, 0o755); err != nil {
		return err
	}
	err := f.checkpointFolder.WriteCheckpoint(seq, content)
	if errors.Is(err, fs.ErrNotExist) { // An operator may delete them at any time.
		return ErrAbandoned
	}
	return err
}

func (f *folder) Increments() Files { return f.increments }

func (f readOnlyFolder) Increments() Files { return readOnlyFiles{f.increments} }

type readOnlyFiles struct{ Files }

func (readOnlyFiles) RemoveCheckpoint(uint64) error { return nil }

func (readOnlyFiles) WriteCheckpoint(uint64, Content) error { return syscall.EROFS }
