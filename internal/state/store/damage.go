package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kestrel/internal/state/fsync"
)

// A value in a volume is old history, which any client may ask for, and which other nodes hold too. So once a node runs, one that
// cannot be read does not fail the store. Its row is listed, and counts as not held until it is read or written again.
//
// Damage to the database itself does fail the store. It leaves a note, so that the next start looks for it.

// ErrUnreadable is the error about such a row. To most callers it is like any ErrNotHeld.
var (
	ErrNotHeld    = errors.New("outside the history that this node holds")
	ErrUnreadable = fmt.Errorf("a row that cannot be read is %w", ErrNotHeld)
)

// maxListed bounds the list. Other rows are found again when they are next read.
// Sub-blocks have as many places of their own, since other nodes prune those first, and lost ones stay listed for good.
const maxListed = 4096

func sharePlaces(a, b Table) bool { return (a == Wholes) == (b == Wholes) }

// hasRoom reports whether another row of a table can be listed.
func hasRoom(listed []Key, table Table) bool {
	alike := 0
	for _, key := range listed {
		if sharePlaces(key.Table, table) {
			alike++
		}
	}
	return alike < maxListed
}

// badSectorAfter is how long reading a row must give I/O errors before its value counts as gone.
const badSectorAfter = time.Hour

// lostObjectAfter is the same for a bucket that answers, but without the row's bytes.
const lostObjectAfter = 10 * time.Second

// suspectFile is that note.
const suspectFile = "suspect"

// unreadable is an Engine's error about one row's value alone.
type unreadable struct{ error }

func (u unreadable) Unwrap() error { return u.error }

// ceilings hold the highest number of some rows for each table.
type ceilings map[Table]uint64

func (c ceilings) cover(key Key) bool {
	n, ok := c[key.Table]
	return ok && key.N <= n
}

type damageList struct {
	// report is nil until Tolerate.
	report func(error)
	mu     sync.Mutex
	keys   atomic.Pointer[[]Key]
	// changes counts the times that a row has joined or left the list.
	changes atomic.Int64
	// news counts the times that a row was mended, or was found damaged above the unlisted ones of its table.
	news atomic.Int64
	// unlisted bounds the damaged rows that have no place in the list. unlistedAnew is the same since the latest Scrub began, and replaces it when that has read everything.
	unlisted, unlistedAnew ceilings
	// goneAt says from when the value of a listed row counts as gone, if its reads go on failing as the latest did.
	goneAt map[Key]time.Time
}

// Tolerate makes the store go on without the values that it cannot read, and report each once. It must be called before the store is shared.
func (s *Store) Tolerate(report func(error)) error {
	row, err := s.Get(damage, 0)
	var keys []Key
	for key := range slices.Chunk(row[:len(row)/keySize*keySize], keySize) {
		keys = append(keys, decodeKey(key))
	}
	s.damage.keys.Store(&keys)
	s.damage.changes.Store(int64(len(keys)))
	s.damage.report, s.damage.goneAt = report, map[Key]time.Time{}
	s.damage.unlisted, s.damage.unlistedAnew = ceilings{}, ceilings{}
	if s.remote != nil {
		s.remote.serving = !s.remote.strict
	}
	return err
}

// Report passes on damage that a caller has found, and can do without.
func (s *Store) Report(err error) {
	if s.damage.report != nil {
		s.damage.report(err)
	}
}

// Damaged returns the rows that could not be read when that was last tried, in the order in which they were found. The caller must not change the slice.
func (s *Store) Damaged() []Key {
	if keys := s.damage.keys.Load(); keys != nil {
		return *keys
	}
	return nil
}

// DamageChanges returns a number that rises whenever a row joins or leaves those.
func (s *Store) DamageChanges() int64 { return s.damage.changes.Load() }

// DamageNews is like DamageChanges, but stands still while lost rows only take turns in a list that is too short for them.
func (s *Store) DamageNews() int64 { return s.damage.news.Load() }

// AllDamage returns what Damaged does, and for each table that has more such rows than are listed, the last of those. Any row before that may be damaged too.
func (s *Store) AllDamage() (listed, lastUnlisted []Key) {
	s.damage.mu.Lock()
	defer s.damage.mu.Unlock()
	for table, n := range s.damage.unlisted {
		lastUnlisted = append(lastUnlisted, Key{Table: table, N: n})
	}
	return s.Damaged(), lastUnlisted
}

// leaveUnlisted needs the lock.
func (d *damageList) leaveUnlisted(key Key) {
	d.unlisted[key.Table], d.unlistedAnew[key.Table] = max(d.unlisted[key.Table], key.N), max(d.unlistedAnew[key.Table], key.N)
}

func (d *damageList) beginScrub() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unlistedAnew = ceilings{}
}

func (d *damageList) endScrub() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unlisted = maps.Clone(d.unlistedAnew)
}

// IsDamaged reports whether a row is listed.
func (s *Store) IsDamaged(t Table, n uint64) bool {
	return slices.Contains(s.Damaged(), Key{Table: t, N: n})
}

// IsGone reports whether such a row's bytes are wrong, lie on a bad sector, or were lost by a bucket. Any other may only have met an error of the machine, and must not be deleted.
func (s *Store) IsGone(t Table, n uint64) bool {
	s.damage.mu.Lock()
	defer s.damage.mu.Unlock()
	at, ok := s.damage.goneAt[Key{Table: t, N: n}]
	return ok && !time.Now().Before(at)
}

func (d *damageList) noteCause(key Key, failure error) {
	switch _, again := d.goneAt[key]; {
	case errors.Is(failure, ErrCorrupt):
		d.goneAt[key] = time.Time{}
	case isWrong(failure):
		if !again {
			d.goneAt[key] = time.Now().Add(lostObjectAfter)
		}
	case !errors.Is(failure, syscall.EIO):
		delete(d.goneAt, key)
	case !again:
		d.goneAt[key] = time.Now().Add(badSectorAfter)
	}
}

// noteRead keeps the list in step with the result of a read, and returns the error for the reader.
func (s *Store) noteRead(key Key, failure error) error {
	if failure != nil || slices.Contains(s.Damaged(), key) {
		if err := s.relist(key, failure); err != nil {
			return err
		}
	}
	if failure != nil {
		return ErrUnreadable
	}
	return nil
}

func (s *Store) relist(key Key, failure error) error {
	s.damage.mu.Lock()
	defer s.damage.mu.Unlock()
	keys := slices.Clone(s.Damaged())
	i, room := slices.Index(keys, key), hasRoom(keys, key.Table)
	if i >= 0 || room {
		s.damage.noteCause(key, failure)
	}
	mended, found := failure == nil && i >= 0, failure != nil && i < 0
	if mended || found && !s.damage.unlisted.cover(key) {
		s.damage.news.Add(1)
	}
	switch {
	case mended:
		keys = slices.Delete(keys, i, i+1)
	case found && room:
		keys = append(keys, key)
		s.damage.report(failure)
	case found:
		s.damage.leaveUnlisted(key)
		return nil
	default:
		return nil
	}
	return s.saveList(keys)
}

// makeRoom forgets most of the rows that fill a table's places, the first to be found first. Nobody seems to have them, and the next Scrub finds them again.
func (s *Store) makeRoom(table Table) error {
	s.damage.mu.Lock()
	defer s.damage.mu.Unlock()
	var kept []Key
	surplus := maxListed - maxListed/8
	for _, key := range s.Damaged() {
		if surplus > 0 && sharePlaces(key.Table, table) {
			surplus--
			delete(s.damage.goneAt, key)
			s.damage.leaveUnlisted(key)
		} else {
			kept = append(kept, key)
		}
	}
	return s.saveList(kept)
}

// saveList needs the list's lock.
func (s *Store) saveList(keys []Key) error {
	s.damage.keys.Store(&keys)
	s.damage.changes.Add(1)
	if _, readOnly := s.engine.(readOnlyFolder); readOnly {
		return nil
	}
	row := []byte{}
	for _, key := range keys {
		row = append(row, key.encode()...)
	}
	return s.Write([]Change{{Key: Key{Table: damage}, Value: row}})
}

// Suspect notes that a node has stopped because of damage. Open then reads the whole database first.
func Suspect(dir string) error {
	return cmp.Or(os.WriteFile(filepath.Join(dir, suspectFile), nil, 0o644), fsync.Folder(dir))
}

func isSuspect(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, suspectFile))
	return err == nil
}
