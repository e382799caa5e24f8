package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"kestrel/chain"
	"kestrel/internal/state/fsync"
)

// formatVersion rises with every change that an older version could misread. oldestFormat is the first that this one reads.
// Format 6 numbers the batches, and records the volumes' sizes and the folder's purpose. In format 7 the acts that begin epochs have more fields.
// In format 8 a restart's act and a consent have more again, and there are more tables.
// Format 9 adds a table, rows of Purpose, acts that give up history, and a date in a validator's record. What format 8 wrote keeps its meaning.
// Format 10 adds records, signers and more kinds of payment, which only a chain in version 3 has.
// Format 11 marks the accounts that have a standing, which only a chain in version 4 does.
// Format 12 has the headers, receipts and records of version 5.
const formatVersion, oldestFormat = 12, 5

// startingFormat is what a folder has until RaiseFormat raises it. So a node can go back to the previous release until its chain switches.
const startingFormat = 9

// bucketsSince is the first format whose volumes may lie in a bucket.
const bucketsSince = 10

// sameMeaningSince is the first format whose rows all mean what they do now.
const sameMeaningSince = 8

// What a data folder holds.
const (
	lockFile        = "lock"
	rowsName        = "rows"
	volumesName     = "volumes"
	checkpointsName = "checkpoints"
	// sealFile has the number of the last batch, while the folder is closed after a clean stop.
	sealFile     = "closed"
	asidePattern = "damaged-*"
)

// Open opens a data folder, or makes a new one, for this process alone. It first opens an existing one read-only,
// checks it, and gives it to the caller's own checks. If any of them fails, nothing in the folder has changed.
func Open(dir string, chainID chain.Hash, checks ...func(*Store) error) (*Store, error) {
	return usualSizes.open(dir, chainID, checks)
}

// OpenSmall is Open for a node that writes little. It takes less memory, and the folder is the same.
func OpenSmall(dir string, chainID chain.Hash, checks ...func(*Store) error) (*Store, error) {
	return smallSizes.open(dir, chainID, checks)
}

func (z sizes) open(dir string, chainID chain.Hash, checks []func(*Store) error) (*Store, error) {
	s, err := open(dir, chainID, vfs.Default, z, checks...)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	return s, nil
}

// OpenReadOnly opens an existing data folder to examine it, and changes nothing. Commits fail.
func OpenReadOnly(dir string, chainID chain.Hash) (*Store, error) {
	if err := checkDataFolder(dir); err != nil && !holdsData(vfs.Default, dir) {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, lockFile), flock.SetFlag(os.O_RDONLY))
	if locked, err := lock.TryRLock(); err == nil && !locked {
		return nil, fmt.Errorf("open %s: %w", dir, ErrInUse)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) { // A node would have made the file.
		return nil, err
	}
	s, err := openReadOnly(dir, chainID, vfs.Default, usualSizes, lock)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	return s, nil
}

// openReadOnly makes the checks that take no more than a moment. What they have passed is durable.
func openReadOnly(dir string, chainID chain.Hash, files vfs.FS, sizes sizes, lock io.Closer) (*Store, error) {
	f, err := openFolder(dir, files, sizes, true, lock)
	if err != nil {
		return nil, err
	}
	s := New(readOnlyFolder{f})
	row, err := s.Get(identity, 0)
	if err == nil {
		err = checkIdentity(row, chainID) // first, since a newer format may give the other rows another meaning
	}
	if err == nil {
		s.format, err = row[0], cmp.Or(f.checkBatches(), f.checkVolumes(), nameFullDisk(syncAll(files, dir)))
	}
	if err != nil {
		_ = s.Close() // It has written nothing.
		return nil, err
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
	for _, name := range []string{sealFile, checkpointsName, volumesName, rowsName, failedReadsFile, copiedFile} {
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

func open(dir string, chainID chain.Hash, files vfs.FS, sizes sizes, checks ...func(*Store) error) (*Store, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, nameFullDisk(err)
	}
	lock, err := lockFolder(dir)
	if err != nil {
		return nil, nameFullDisk(err)
	}
	var lostEnd error
	readSeal := func(s *Store) error { lostEnd = s.engine.(readOnlyFolder).checkSeal(); return nil }
	if err = inspect(dir, chainID, files, sizes, append(slices.Clip(checks), readSeal)); err == nil {
		notes := errors.Join(os.RemoveAll(filepath.Join(dir, suspectFile)), os.RemoveAll(filepath.Join(dir, sealFile)))
		err = nameFullDisk(errors.Join(notes, os.MkdirAll(filepath.Join(dir, checkpointsName), 0o755)))
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	f, err := openFolder(dir, files, sizes, false, lock)
	if err != nil {
		return nil, err
	}
	s := New(newWriteBehind(f))
	s.lostEnd, s.database, s.volumes, s.segments = lostEnd, f.database, f.mover, &f.pinned
	if err := errors.Join(s.claim(chainID), fsync.Folder(dir)); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// inspect examines a folder before anything is written. Opened for writing, a
// damaged database would delete the tables that it no longer lists, and the volumes after them.
func inspect(dir string, chainID chain.Hash, files vfs.FS, sizes sizes, checks []func(*Store) error) error {
	s, err := openReadOnly(dir, chainID, files, sizes, io.NopCloser(nil))
	if errors.Is(err, ErrCorrupt) && !holdsData(files, dir) {
		return nameFullDisk(syncAll(files, dir)) // It is new.
	} else if err != nil {
		return err
	}
	if isSuspect(dir) {
		err = s.Scan(false)
	}
	for _, check := range checks {
		if err == nil {
			err = check(s)
		}
	}
	return cmp.Or(err, s.Close())
}

// openFolder closes the lock with the folder, or if it fails.
func openFolder(dir string, files vfs.FS, sizes sizes, readOnly bool, lock io.Closer) (*folder, error) {
	db, err := openDatabase(filepath.Join(dir, rowsName), files, sizes.memtable, readOnly)
	if err != nil {
		return nil, errors.Join(nameFullDisk(err), lock.Close())
	}
	return folderOn(db, dir, files, sizes, readOnly, lock)
}

func folderOn(db *database, dir string, files vfs.FS, sizes sizes, readOnly bool, lock io.Closer) (*folder, error) {
	rows, err := openMover(db, files, filepath.Join(dir, volumesName), sizes, readOnly)
	if err != nil {
		return nil, errors.Join(nameFullDisk(err), db.Close(), lock.Close())
	}
	return &folder{rows, &checkpointFolder{dir: filepath.Join(dir, checkpointsName)}, newIncrementFolder(dir), lock, filepath.Join(dir, sealFile)}, nil
}

// claim marks a new store with the format and the chain. An older format is raised only
// with the next Commit, so a node that cannot load the rows leaves them to the version that wrote them.
func (s *Store) claim(chainID chain.Hash) error {
	row, err := s.Get(identity, 0)
	if err != nil {
		return err
	}
	if len(row) > 0 {
		s.format = row[0]
	}
	if row == nil || s.WasBefore(startingFormat) {
		s.Put(identity, 0, append([]byte{startingFormat}, chainID[:]...))
	}
	if row != nil {
		return checkIdentity(row, chainID)
	}
	s.Commit()
	return s.Sync()
}

// LostEnd says how the folder had lost its latest writes since a clean stop, or returns nil. What is left is sound, like any older copy.
func (s *Store) LostEnd() error { return s.lostEnd }

// WasOlder reports whether the folder's format, when it was opened, was one whose rows may have another meaning.
func (s *Store) WasOlder() bool { return s.WasBefore(sameMeaningSince) }

// Format returns the latest format that this version writes.
func Format() byte { return formatVersion }

// formatFor returns the oldest format that can hold a chain in a version of the protocol.
func formatFor(version chain.Protocol) byte {
	switch rules := version.Rules(); {
	case rules.ProvesAbsence:
		return 12
	case rules.MarksStandings:
		return 11
	case rules.Records:
		return 10
	}
	return startingFormat
}

// RaiseFormat returns the changes that give the folder the format for a version of the protocol, or nothing if it has that or a later one.
func (s *Store) RaiseFormat(chainID chain.Hash, version chain.Protocol) []Change {
	format := formatFor(version)
	if format <= max(s.committedFormat(), startingFormat) {
		return nil
	}
	return []Change{{Key: Key{Table: identity}, Value: append([]byte{format}, chainID[:]...)}}
}

func (s *Store) committedFormat() byte {
	if row, _ := s.GetCommitted(identity, 0); len(row) > 0 { // A failure stops the node by way of Store.Err.
		return row[0]
	}
	return 0
}

// WasBefore reports whether the folder's format was below this one when it was opened.
func (s *Store) WasBefore(format byte) bool { return s.format != 0 && s.format < format }

// ExplainAge turns an ErrCorrupt about the rows of such a folder into an ErrOlderFormat. They may only have had another meaning.
func (s *Store) ExplainAge(err error) error {
	if !s.WasOlder() || !errors.Is(err, ErrCorrupt) {
		return err
	}
	return fmt.Errorf("%w, or it is damaged (%s). Keep it for that version, and start this one on an empty folder", ErrOlderFormat, err.Error())
}

func checkIdentity(row []byte, chainID chain.Hash) error {
	switch {
	case len(row) > 0 && row[0] > formatVersion:
		return fmt.Errorf("%w: its format is %d, and this version knows %d", ErrNewerFormat, row[0], formatVersion)
	case len(row) != 1+len(chainID):
		return fmt.Errorf("%w: it names no chain", ErrCorrupt)
	case chain.Hash(row[1:]) != chainID:
		return fmt.Errorf("%w: %s, not %s", ErrWrongChain, chain.Hash(row[1:]), chainID)
	case row[0] < oldestFormat:
		return fmt.Errorf("%w: its format is %d; start on an empty folder", ErrOlderFormat, row[0])
	}
	return nil
}

// A folder is the Engine of a real node.
type folder struct {
	*mover
	*checkpointFolder
	increments incrementFolder
	lock       io.Closer
	seal       string
}

// Close seals the folder once the database has synced its log. Nothing depends on the seal but a later Scan, and LostEnd.
func (f *folder) Close() error {
	err := f.mover.Close()
	if err == nil {
		_ = os.WriteFile(f.seal, fmt.Appendln(nil, f.batch), 0o644)
	}
	return errors.Join(err, f.lock.Close())
}

// A readOnlyFolder keeps the checkpoints that a replica would tidy away when it opens.
type readOnlyFolder struct{ *folder }

func (f readOnlyFolder) Close() error { return errors.Join(f.mover.Close(), f.lock.Close()) }

func (readOnlyFolder) RemoveCheckpoint(uint64) error { return nil }

func (readOnlyFolder) WriteCheckpoint(uint64, Content) error { return syscall.EROFS }
