package store

import (
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A step of a Scrub ends after so many rows, or once it has cost so many bytes.
	scrubRows, scrubBytes = 256, 1 << 20
	// seekCost is the least that reading a value from a volume counts for, in bytes.
	seekCost = 16 << 10
	// scrubPatience is how long a Scrub waits for an error of the machine to pass, before it lists the rows that it cannot read.
	scrubPatience = 10 * time.Second
	// fullPatience is how long it waits for room in a list of damage that does not change, before it makes some.
	fullPatience = time.Minute
)

// A Scrub reads every row of a store that is in use, and so finds the damage that nobody asks about. That has the effects of any other read.
// It leaves to the next Scrub what is appended to a table of history while it reads that table, since the chain may write faster than it reads.
// It leaves the values that are only in a bucket to Offloader.Audit.
type Scrub struct {
	// FromDisk makes it read the values in volumes as Reread does. That costs a seek for each row, and the node its cache.
	FromDisk bool
	// Awaited says that the node waits for its end. It then leaves unlisted the rows for which there is no room. A later Scrub gives them their turn.
	Awaited bool

	store *Store
	next  Key
	// end is the last row that it will read of the table of history that it has come to.
	end Key
	// failingSince is when its reads began to meet errors of the machine, or zero.
	failingSince time.Time
	// stuckSince is the same for the database itself, and skipped the error for which it has left rows out, or nil.
	stuckSince time.Time
	skipped    error
	// changes is what DamageChanges was when the list was last found full, and changedAt since when.
	changes   int64
	changedAt time.Time
	// inBucket is the latest volume that it has found to be only there.
	inBucket uint32
}

// Scrub returns one that is at the first row. It belongs to one goroutine, and takes the place of any earlier one.
func (s *Store) Scrub() *Scrub {
	s.damage.beginScrub()
	return &Scrub{store: s}
}

// Step reads a few more rows, and returns their cost in bytes and whether any are left.
// Unless it is Awaited, it stands still at damage that cannot be listed. A failure of the store stops the node by way of Store.Err.
func (c *Scrub) Step() (cost int, more bool) {
	s := c.store
	if s.database == nil {
		return 0, false // Memory does not decay.
	}
	var rows []sizedKey
	var failure error
	if s.use("read", func() error {
		if rows, failure = s.database.rowsFrom(c.next); errors.Is(failure, ErrCorrupt) {
			return failure
		}
		return nil
	}) != nil {
		return scrubBytes, true
	}
	if failure == nil {
		c.stuckSince = time.Time{}
	} else if c.outOfPatience() {
		c.skipped, c.next = failure, Key{Table: c.next.Table + 1}
		return scrubBytes, c.next.Table != 0
	}
	// It goes right up to an error. If it stayed back, new rows would hide that now and then, and its patience would begin anew.
	for _, row := range rows {
		if cost >= scrubBytes {
			return cost, true
		}
		if seriesOf[row.Table] != "" {
			if row.N > c.endOf(row.Table) {
				c.next = Key{Table: row.Table + 1}
				return cost, true
			}
			if err := c.check(&row); err != nil && !errors.Is(err, ErrUnreadable) {
				return scrubBytes, true
			}
		}
		cost, c.next = cost+row.size, Key{row.Table, row.N, row.Name + "\x00"}
	}
	if failure != nil {
		return max(cost, scrubBytes), true
	}
	if more = len(rows) == scrubRows; !more && c.skipped == nil {
		s.damage.endScrub()
	}
	return cost, more
}

// check reads the value of a row of history, and sets its size to what that cost.
func (c *Scrub) check(row *sizedKey) error {
	if row.volume != 0 && (row.volume == c.inBucket || c.store.volumes.isOnlyInBucket(seriesOf[row.Table], row.volume)) {
		c.inBucket = row.volume
		return nil
	}
	value, err := c.read(row.Key)
	if !c.store.volumes.staysInDatabase(row.Table) {
		row.size = max(len(value), seekCost)
	}
	return err
}

// endOf returns the number that a table's last row had when the Scrub came to it.
func (c *Scrub) endOf(table Table) uint64 {
	if c.end.Table != table {
		c.end = Key{Table: table, N: math.MaxUint64}
		_ = c.store.use("read", func() error {
			// After an error it reads on, and so meets that error itself.
			if _, last, ok, _ := c.store.database.Bounds(table, math.MaxUint64); ok {
				c.end.N = last
			}
			return nil
		})
	}
	return c.end.N
}

// outOfPatience notes that the database gives errors of the machine, and reports whether it has done so for long.
func (c *Scrub) outOfPatience() bool {
	if c.stuckSince.IsZero() {
		c.stuckSince = time.Now()
	}
	return time.Since(c.stuckSince) >= scrubPatience
}

// Skipped returns the error for which it has left out rows that it cannot name, or nil.
func (c *Scrub) Skipped() error { return c.skipped }

// awaitsRoom is for a row that cannot be read.
func (c *Scrub) awaitsRoom(key Key) bool {
	if s := c.store; hasRoom(s.Damaged(), key.Table) || s.IsDamaged(key.Table, key.N) || c.Awaited {
		return false
	}
	if changes := c.store.DamageChanges(); changes != c.changes {
		c.changes, c.changedAt = changes, time.Now()
	}
	if time.Since(c.changedAt) >= fullPatience {
		_ = c.store.makeRoom(key.Table) // A failure stops the node by way of Store.Err.
	}
	return true
}

// Failing reports whether its latest read met an error of the machine.
func (c *Scrub) Failing() bool { return !c.failingSince.IsZero() || !c.stuckSince.IsZero() }

// read is Store.committed, but at first returns an error of the machine as it is, and does not list the row. So it does while it waits for room.
func (c *Scrub) read(key Key) (value []byte, failure error) {
	s := c.store
	if err := s.use("read", func() error {
		if c.FromDisk {
			_ = s.volumes.evict(key) // The read meets the same error.
		}
		value, failure = s.engine.Get(key)
		return nil
	}); err != nil {
		return nil, err
	}
	switch {
	case failure == nil:
		c.failingSince = time.Time{}
		return value, s.noteRead(key, nil)
	case errors.Is(failure, ErrCorrupt), isWrong(failure):
	case c.failingSince.IsZero():
		c.failingSince = time.Now()
		return nil, failure
	case time.Since(c.failingSince) < scrubPatience:
		return nil, failure
	}
	if c.awaitsRoom(key) {
		return nil, failure
	}
	return s.committed(key)
}

type sizedKey struct {
	Key
	size int
	// volume is the one that the row points to, or 0.
	volume uint32
}

// rowsFrom reads up to scrubRows rows as they lie in the database, whose checksums are checked on the way.
// With an error, it returns the rows before that.
func (d *database) rowsFrom(from Key) (found []sizedKey, err error) {
	rows, err := d.db.NewIter(&pebble.IterOptions{LowerBound: from.encode()})
	if err != nil {
		return nil, nameDamage(err)
	}
	for ok := rows.First(); ok && len(found) < scrubRows; ok = rows.Next() {
		found = append(found, sizedKey{decodeKey(rows.Key()), len(rows.Key()) + len(rows.Value()), volumeOf(rows.Value())})
	}
	if err := rows.Close(); err != nil {
		return found, nameDamage(err)
	}
	return found, nil
}
