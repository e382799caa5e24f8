package store

import "kestrel/chain"

// Reread is GetCommitted, but first has the kernel forget a value that lies in a volume, so that the answer comes from the disk.
// If the store Offloads, the answer comes from the bucket, and a row that has yet to be saved there is ErrUnavailable.
func (s *Store) Reread(t Table, n uint64) ([]byte, error) {
	key := Key{Table: t, N: n}
	if s.Offloads() {
		return s.rereadSaved(key)
	}
	if s.volumes != nil {
		if err := s.use("read", func() error { return s.volumes.evict(key) }); err != nil {
			return nil, err
		}
	}
	return s.committed(key)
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
