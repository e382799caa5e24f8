package store

import (
	"cmp"
	"time"

	"kestrel/chain"
)

// Reread is GetCommitted, but first has the kernel forget a value that lies in a volume, so that the answer comes from the disk.
// If the store Offloads, the answer comes from the bucket, and a row that has yet to be saved there is ErrUnavailable.
func (s *Store) Reread(t Table, n uint64) ([]byte, error) {
	key := Key{Table: t, N: n}
	if s.Offloads() {
		return s.rereadSaved(key)
	}
	if s.volumes != nil {
		if err := cmp.Or(s.flushThrough(key), s.use("read", func() error { return s.volumes.evict(key) })); err != nil {
			return nil, err
		}
	}
	return s.committed(key)
}

// A flushNote says which partial blocks are in the database's tables.
type flushNote struct {
	through uint64
	at      time.Time
}

// flushThrough makes sure that a partial block no longer depends on the log, which a running database never reads back.
// Strangers can ask for that, so it flushes at most once a second.
func (s *Store) flushThrough(key Key) error {
	switch flushed := cmp.Or(s.flushed.Load(), new(flushNote)); {
	case !isBySeq(key.Table) || key.N <= flushed.through:
		return nil
	case time.Since(flushed.at) < time.Second:
		return ErrUnavailable
	}
	_, last, _ := s.Bounds(Headers)
	s.flushed.Store(&flushNote{last, time.Now()}) // first, so that a write during the flush can lower it
	return s.flush()
}

func isBySeq(t Table) bool { return t == Headers || t == Wholes }

// noteUnflushed follows a write that may have filled a gap.
func (s *Store) noteUnflushed(batch []Change) {
	for _, change := range batch {
		for was := s.flushed.Load(); was != nil && isBySeq(change.Table) && 0 < change.N && change.N <= was.through; was = s.flushed.Load() {
			s.flushed.CompareAndSwap(was, &flushNote{change.N - 1, was.at})
		}
	}
}

// flush writes all committed rows from memory to tables.
func (s *Store) flush() error {
	return cmp.Or(s.Sync(), s.use("write", func() error { return s.database.guard(s.database.db.Flush) }))
}

// evict fails only if the database does. Whatever is wrong with a pointer or its volume, the read that follows finds.
func (m *mover) evict(key Key) error {
	row, err := m.database.Get(key)
	if p, malformed := chain.Decode[pointer](row); err == nil && malformed == nil && seriesOf[key.Table] != "" {
		if file, err := m.files.Open(m.files.PathJoin(m.dir, volumeName(seriesOf[key.Table], p.volume))); err == nil {
			defer file.Close()
			dropPages(file.Fd(), p.offset, int64(p.size))
		}
	}
	return err
}
