package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"kestrel/chain"
	"kestrel/internal/state/fsync"
)

// formatVersion rises with every change that an older version could misread.
const formatVersion = 5

// What a data folder holds.
const (
	lockFile        = "lock"
	rowsName        = "rows"
	volumesName     = "volumes"
	checkpointsName = "checkpoints"
	asidePattern    = "damaged-*"
)

// Open opens a data folder, or makes a new one, for this process alone.
func Open(dir string, chainID chain.Hash) (*Store, error) {
	s, err := open(dir, chainID, vfs.Default, usualSizes)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	return s, nil
}

// OpenReadOnly opens an existing data folder to examine it. It never changes the rows or the checkpoints, where
// Open would delete the files that a damaged database no longer lists. Commits fail.
func OpenReadOnly(dir string, chainID chain.Hash) (*Store, error) {
	if err := checkDataFolder(dir); err != nil {
		return nil, err
	}
	f, err := openFolder(dir, vfs.Default, usualSizes, true)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	s := New(readOnlyFolder{f})
	row, err := s.Get(identity, 0)
	if err == nil {
		err = checkIdentity(row, chainID)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, errors.Join(err, s.Close()))
	}
	return s, nil
}

func checkDataFolder(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, rowsName)); err != nil {
		return fmt.Errorf("%s is not a data folder: %w", dir, err)
	}
	return nil
}

// WhileClosed makes a change to a data folder that no node is using, and syncs the folder.
func WhileClosed(dir string, change func() error) error {
	if err := checkDataFolder(dir); err != nil {
		return err
	}
	lock, err := lockFolder(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	return errors.Join(change(), fsync.Folder(dir))
}

// SetAside moves the data of a closed store into a subfolder, where it stays
// until an operator removes it, and returns that subfolder.
func SetAside(dir string) (string, error) {
	lock, err := lockFolder(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	aside, err := os.MkdirTemp(dir, asidePattern)
	if err != nil {
		return "", err
	}
	for _, name := range []string{checkpointsName, volumesName, rowsName} {
		err := os.Rename(filepath.Join(dir, name), filepath.Join(aside, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	return aside, fsync.Folder(dir)
}

// HasSetAside reports whether a data folder holds anything that SetAside has moved.
func HasSetAside(dir string) bool {
	found, _ := fs.Glob(os.DirFS(dir), asidePattern)
	return len(found) > 0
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

func open(dir string, chainID chain.Hash, files vfs.FS, sizes sizes) (*Store, error) {
	if err := os.MkdirAll(filepath.Join(dir, checkpointsName), 0o755); err != nil {
		return nil, nameFullDisk(err)
	}
	f, err := openFolder(dir, files, sizes, false)
	if err != nil {
		return nil, err
	}
	s := New(newWriteBehind(f))
	if err := errors.Join(s.claim(chainID), fsync.Folder(dir)); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func openFolder(dir string, files vfs.FS, sizes sizes, readOnly bool) (*folder, error) {
	lock, err := lockFolder(dir)
	if err != nil {
		return nil, nameFullDisk(err)
	}
	db, err := openDatabase(filepath.Join(dir, rowsName), files, sizes.memtable, readOnly)
	if err != nil {
		return nil, errors.Join(nameFullDisk(err), lock.Close())
	}
	rows, err := openMover(db, files, filepath.Join(dir, volumesName), sizes, readOnly)
	if err != nil {
		return nil, errors.Join(nameFullDisk(err), db.Close(), lock.Close())
	}
	return &folder{rows, &checkpointFolder{dir: filepath.Join(dir, checkpointsName)}, lock}, nil
}

// claim marks a new store with the format and the chain, and checks the marks of an old one.
func (s *Store) claim(chainID chain.Hash) error {
	row, err := s.Get(identity, 0)
	switch {
	case err != nil:
		return err
	case row != nil:
		return checkIdentity(row, chainID)
	}
	s.Put(identity, 0, append([]byte{formatVersion}, chainID[:]...))
	s.Commit()
	return s.Sync()
}

func checkIdentity(row []byte, chainID chain.Hash) error {
	switch {
	case len(row) > 0 && row[0] > formatVersion:
		return fmt.Errorf("%w: its format is %d, and this version knows %d", ErrNewerFormat, row[0], formatVersion)
	case len(row) != 1+len(chainID):
		return fmt.Errorf("%w: it names no chain", ErrCorrupt)
	case chain.Hash(row[1:]) != chainID:
		return fmt.Errorf("%w: %s, not %s", ErrWrongChain, chain.Hash(row[1:]), chainID)
	case row[0] < formatVersion:
		return fmt.Errorf("the data folder has format %d, which this version cannot read; start on an empty folder", row[0])
	}
	return nil
}

// A folder is the Engine of a real node.
type folder struct {
	*mover
	*checkpointFolder
	lock *flock.Flock
}

func (f *folder) Close() error { return errors.Join(f.mover.Close(), f.lock.Close()) }

// A readOnlyFolder keeps the checkpoints that a replica would tidy away when it opens.
type readOnlyFolder struct{ *folder }

func (readOnlyFolder) RemoveCheckpoint(uint64) error { return nil }

func (readOnlyFolder) WriteCheckpoint(uint64, Content) error { return syscall.EROFS }
