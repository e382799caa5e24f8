package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"kestrel/chain"
	"kestrel/internal/state/fsync"
)

// formatVersion rises with every change that an older version could misread.
const formatVersion = 1

// What a data folder holds.
const (
	lockFile        = "lock"
	rowsName        = "rows"
	checkpointsName = "checkpoints"
)

// Open opens a data folder, or makes a new one, for this process alone.
func Open(dir string, chainID chain.Hash) (*Store, error) {
	s, err := open(dir, chainID, vfs.Default)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	return s, nil
}

// OpenExisting is like Open, but refuses to make a new data folder.
func OpenExisting(dir string, chainID chain.Hash) (*Store, error) {
	if _, err := os.Stat(filepath.Join(dir, rowsName)); err != nil {
		return nil, fmt.Errorf("%s is not a data folder: %w", dir, err)
	}
	return Open(dir, chainID)
}

// SetAside moves the data of a closed store into a subfolder, where it stays
// until an operator removes it, and returns that subfolder.
func SetAside(dir string) (string, error) {
	lock, err := lockFolder(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	aside, err := os.MkdirTemp(dir, "damaged-")
	if err != nil {
		return "", err
	}
	for _, name := range []string{checkpointsName, rowsName} {
		err := os.Rename(filepath.Join(dir, name), filepath.Join(aside, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	return aside, fsync.Folder(dir)
}

func lockFolder(dir string) (*flock.Flock, error) {
	lock := flock.New(filepath.Join(dir, lockFile))
	if locked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, ErrInUse
	}
	return lock, nil
}

func open(dir string, chainID chain.Hash, files vfs.FS) (*Store, error) {
	if err := os.MkdirAll(filepath.Join(dir, checkpointsName), 0o755); err != nil {
		return nil, nameFullDisk(err)
	}
	lock, err := lockFolder(dir)
	if err != nil {
		return nil, nameFullDisk(err)
	}
	rows, err := openDatabase(filepath.Join(dir, rowsName), files)
	if err != nil {
		return nil, errors.Join(nameFullDisk(err), lock.Close())
	}
	s := New(newWriteBehind(&folder{rows, &checkpointFolder{dir: filepath.Join(dir, checkpointsName)}, lock}))
	if err := errors.Join(s.claim(chainID), fsync.Folder(dir)); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// claim marks a new store with the format and the chain, and checks the marks of an old one.
func (s *Store) claim(chainID chain.Hash) error {
	row, err := s.Get(identity, 0)
	switch {
	case err != nil:
		return err
	case row == nil:
		s.Put(identity, 0, append([]byte{formatVersion}, chainID[:]...))
		s.Commit()
		return s.Sync()
	case len(row) > 0 && row[0] > formatVersion:
		return fmt.Errorf("%w: its format is %d, and this version knows %d", ErrNewerFormat, row[0], formatVersion)
	case len(row) != 1+len(chainID):
		return fmt.Errorf("%w: it names no chain", ErrCorrupt)
	case chain.Hash(row[1:]) != chainID:
		return fmt.Errorf("%w: %s, not %s", ErrWrongChain, chain.Hash(row[1:]), chainID)
	}
	return nil
}

// A folder is the Engine of a real node.
type folder struct {
	*database
	*checkpointFolder
	lock *flock.Flock
}

func (f *folder) Close() error { return errors.Join(f.database.Close(), f.lock.Close()) }
