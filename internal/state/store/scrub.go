package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A step of a Scrub ends after so many rows, or once it has cost so many bytes.
	scrubRows, scrubBytes = 256, 1 << 20
	// seekCost is the least that reading a value from a volume counts for, in bytes.
	seekCost = 16 << 10
)

// A Scrub reads every row of a store that is in use, and so finds the damage that nobody asks about. That has the effects of any other read.
type Scrub struct {
	store *Store
	next  Key
}

// Scrub returns one that is at the first row. It belongs to one goroutine.
func (s *Store) Scrub() *Scrub { return &Scrub{store: s} }

// Step reads a few more rows, and returns their cost in bytes and whether any are left.
// It stands still while no more damage could be listed. A failure of the store stops the node by way of Store.Err.
func (c *Scrub) Step() (cost int, more bool) {
	s := c.store
	if s.database == nil {
		return 0, false // Memory does not decay.
	}
	var rows []sizedKey
	if s.use("read", func() (err error) { rows, err = s.database.rowsFrom(c.next); return err }) != nil {
		return scrubBytes, true
	}
	for _, row := range rows {
		if len(s.Damaged()) >= maxListed || cost >= scrubBytes {
			return max(cost, scrubBytes), true
		}
		if seriesOf[row.Table] != "" {
			value, err := s.committed(row.Key)
			if err != nil && !errors.Is(err, ErrUnreadable) {
				return scrubBytes, true
			}
			row.size = max(len(value), seekCost)
		}
		cost, c.next = cost+row.size, Key{row.Table, row.N, row.Name + "\x00"}
	}
	return cost, len(rows) == scrubRows
}

type sizedKey struct {
	Key
	size int
}

// rowsFrom reads up to scrubRows rows as they lie in the database, whose checksums are checked on the way.
func (d *database) rowsFrom(from Key) (found []sizedKey, err error) {
	rows, err := d.db.NewIter(&pebble.IterOptions{LowerBound: from.encode()})
	if err != nil {
		return nil, nameDamage(err)
	}
	for ok := rows.First(); ok && len(found) < scrubRows; ok = rows.Next() {
		found = append(found, sizedKey{decodeKey(rows.Key()), len(rows.Key()) + len(rows.Value())})
	}
	if err := rows.Close(); err != nil {
		return nil, nameDamage(err)
	}
	return found, nil
}
