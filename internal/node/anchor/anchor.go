// Package anchor keeps a validator's last signed state in a small file, on a volume that is in no image or backup and moves with its key.
//
// The file has two slots, which are written in turn, so a torn write leaves the one before it. Nothing was sent on the strength of such a write.
// Each slot has two copies, and a write breaks off in only one of them. So a slot without a whole copy is damaged, and may have held the latest write:
// the anchor then vouches for nothing, until it has been adopted anew. The file never grows, and so needs no free space.
package anchor

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"kestrel/chain"
	"kestrel/internal/protocol/signstate"
	"kestrel/internal/state/fsync"
)

// FileName is the name of the file in an anchor's folder.
const FileName = "anchor"

var (
	// ErrMissing is wrapped if a folder holds no anchor. Its volume may not be mounted yet.
	ErrMissing = errors.New("there is no anchor")
	// ErrDamaged is wrapped if the whole file has been read, and holds no copy of the record.
	ErrDamaged = errors.New("the anchor is damaged")
	// ErrUnreadable is wrapped if the volume fails to read what may be the latest write. That may pass.
	ErrUnreadable = errors.New("the anchor's volume fails to read")
	// ErrOtherKey is wrapped if an anchor has never seen a key.
	ErrOtherKey = errors.New("the anchor belongs to another key")
)

// Create makes an anchor in a folder that has none. born says that the key has just been made, and so has never signed.
func Create(dir string, key chain.PublicKey, born bool) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	r := Record{Born: born, Keys: []chain.PublicKey{key}}
	err := fsync.Create(filepath.Join(dir, FileName), slices.Concat(r.encode(), r.encode()))
	return errors.Join(err, fsync.Folder(filepath.Dir(dir)))
}

// Read returns what an anchor holds, also while its validator runs.
func Read(dir string) (Record, error) {
	file, err := openFile(dir, os.O_RDONLY)
	if err != nil {
		return Record{}, err
	}
	defer file.Close()
	record, lostSlot, err := read(file)
	if lostSlot { // The validator may just have been writing that.
		record, _, err = read(file)
	}
	if err != nil {
		return Record{}, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return record, nil
}

func openFile(dir string, mode int) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(dir, FileName), mode, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s", ErrMissing, dir)
	}
	return file, err
}

// read takes the latest page that is whole. It reads each by itself, since one may lie on a bad sector.
// If the slot of the next write is lost, it reports that, and the record claims only what no later write can have changed.
func read(file io.ReaderAt) (latest Record, lostSlot bool, err error) {
	var whole [slots]bool
	var failures [slots]error
	for i := range int64(slots * copies) {
		page, slot := make([]byte, pageSize), i/copies
		if _, err := file.ReadAt(page, i*pageSize); err != nil && !errors.Is(err, io.EOF) {
			failures[slot] = err
		} else if r, ok := decode(page); ok && err == nil {
			if whole[slot] = true; r.Writes >= latest.Writes {
				latest = r
			}
		}
	}
	for slot, failure := range failures {
		if failure != nil && !whole[slot] {
			return Record{}, false, fmt.Errorf("%w: %w", ErrUnreadable, failure)
		}
	}
	if whole == [slots]bool{} {
		return Record{}, false, ErrDamaged
	}
	if lostSlot = !whole[(latest.Writes+1)%slots]; lostSlot {
		latest.doubt()
	}
	return latest, lostSlot, nil
}

// An Anchor is open for one process and one chain. Any goroutine may use it.
type Anchor struct {
	// SyncDelay is added to each write, so that a benchmark can have a slow volume.
	SyncDelay time.Duration
	// LostSlot says that Open found damage which may have taken the latest write, and so has put the anchor out of force.
	LostSlot bool

	file *os.File
	// opened tells that file from another of its name.
	opened  fs.FileInfo
	lock    *flock.Flock
	chainID chain.Hash

	mu     sync.Mutex
	record Record
	// failed is kept for good, since a sync that follows a failed one can succeed without the data.
	failed error
}

// Open locks the anchor of a key. It never makes one, because an empty folder may be a volume that is not mounted.
func Open(dir string, chainID chain.Hash, key chain.PublicKey) (_ *Anchor, err error) {
	a := &Anchor{chainID: chainID, lock: flock.New(filepath.Join(dir, FileName), flock.SetFlag(os.O_RDWR))}
	if a.file, err = openFile(dir, os.O_RDWR); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			a.Close()
		}
	}()
	if locked, err := a.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("another process is using the anchor in %s", dir)
	}
	if a.opened, err = a.file.Stat(); err != nil {
		return nil, err
	}
	if a.record, a.LostSlot, err = read(a.file); err != nil {
		return nil, fmt.Errorf("%s: %w", a.file.Name(), err)
	}
	if !a.record.Has(key) {
		return nil, fmt.Errorf("%w: the one in %s is for %#x, and not for %#x", ErrOtherKey, dir, a.record.Keys[len(a.record.Keys)-1][:], key[:])
	}
	if a.LostSlot {
		a.record.Writes++
	}
	// The latest slot may be only in the kernel's cache, and we are about to write over the other. To sync is not enough: after a sync has failed, its pages pass for clean.
	if err := a.store(); err != nil {
		return nil, err
	}
	return a, nil
}

// Close does not wait for a write that hangs.
func (a *Anchor) Close() { _, _ = a.file.Close(), a.lock.Close() } // Every write has been synced.

// State returns what the anchor remembers of the chain.
func (a *Anchor) State() signstate.State { return a.StateOn(a.chainID) }

// StateOn is like State, for any chain.
func (a *Anchor) StateOn(id chain.Hash) signstate.State {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.record.state(id)
}

// Update changes that, and returns once it is durable.
func (a *Anchor) Update(change func(*signstate.State)) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	before := a.record.state(a.chainID)
	after := before
	if change(&after); after == before {
		return a.failed
	}
	a.record.setState(a.chainID, after)
	return a.write()
}

// AddKey makes the anchor that of a next key too.
func (a *Anchor) AddKey(key chain.PublicKey) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.record.Has(key) {
		return a.failed
	}
	a.record.addKey(key)
	return a.write()
}

func (a *Anchor) write() error {
	if a.failed != nil {
		return a.failed
	}
	a.record.Writes++
	time.Sleep(a.SyncDelay)
	a.failed = a.store()
	return a.failed
}

// store puts the record in its slot. It fails if the next start would not find that.
func (a *Anchor) store() error {
	if _, err := a.file.WriteAt(a.record.encode(), int64(a.record.Writes%slots)*copies*pageSize); err != nil {
		return err
	}
	if err := a.file.Sync(); err != nil {
		return err
	}
	named, err := os.Stat(a.file.Name())
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(named, a.opened) {
		return fmt.Errorf("%s has been deleted or replaced", a.file.Name())
	}
	return err
}
