package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"sync"

	"kestrel/chain"
)

// Until a volume is closed and uploaded, each save gives the bucket a longer copy of it. Validators prune what such a copy holds.
// So a row that the disk has lost is read from there, and is written again before a later copy takes that one's place.

// savedCopies knows the copies of each volume that catalogs list. Some may be another folder's, which a row's checksum tells.
type savedCopies struct {
	// listing is held while the catalogs are read.
	listing chan struct{}

	mu sync.Mutex
	// byName has first the copy that this process has last saved, or else the longest. It is nil until the catalogs have been read.
	byName map[string][]object
}

// volumeAt returns the volume that has a path in a data folder.
func volumeAt(name string) (*volume, bool) {
	v, ok := parseVolumeName(path.Base(name))
	return v, ok && path.Dir(name) == volumesName
}

func (c *savedCopies) get(name string) (copies []object, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byName[name], c.byName != nil
}

func (c *savedCopies) set(catalogs ...*catalog) {
	byName := map[string][]object{}
	for _, each := range catalogs {
		for _, file := range each.Files {
			if v, ok := volumeAt(file.Path); ok && !slices.Contains(byName[v.name()], file.object()) {
				byName[v.name()] = append(byName[v.name()], file.object())
			}
		}
	}
	for _, copies := range byName {
		slices.SortFunc(copies, func(a, b object) int { return cmp.Compare(b.size, a.size) })
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byName = byName
}

func (r *remote) copiesOf(ctx context.Context, name string) ([]object, error) {
	if copies, known := r.copies.get(name); known {
		return copies, nil
	}
	select {
	case r.copies.listing <- struct{}{}:
		defer func() { <-r.copies.listing }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if _, known := r.copies.get(name); !known {
		catalogs, _, err := r.readCatalogs(ctx)
		if err != nil {
			return nil, err
		}
		r.copies.set(catalogs...)
	}
	copies, _ := r.copies.get(name)
	return copies, nil
}

// readCopy returns a row's value from a saved copy of its volume, or nil if none has it. Its only error is ErrUnavailable.
func (r *remote) readCopy(p *pointer, key Key, hurried bool) ([]byte, error) {
	patience := transferPatience
	if hurried {
		patience = readPatience
	}
	ctx, cancel := context.WithTimeout(r.chunks.closed, patience)
	defer cancel()
	copies, err := r.copiesOf(ctx, volumeName(seriesOf[key.Table], p.volume))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	for _, o := range copies {
		if p.offset+int64(p.size) > o.size {
			continue
		}
		if value, err := r.read(o, p, key, hurried); err == nil {
			return value, nil
		} else if errors.Is(err, ErrUnavailable) {
			return nil, err
		}
	}
	return nil, nil
}

// successorOf returns the object for a volume's content, once that may take the place of the volume's saved copies.
// If it does not begin with their bytes, the rows that only they hold are written again first, and it reports whether there were any.
func (o *Offloader) successorOf(ctx context.Context, v *holedVolume, folder string, size int64) (_ object, mended bool, _ error) {
	copies, err := o.remote.copiesOf(ctx, v.name())
	if err != nil {
		return object{}, false, err
	}
	latest := cmp.Or(copies...)
	whole, start, err := objectAndStart(ctx, folder, io.NewSectionReader(v, 0, size), latest.size)
	if err == nil && len(copies) > 0 && start != latest.sum {
		mended, err = o.mend(ctx, v.volume)
	}
	if err == nil {
		err = v.checkHoles(ctx, o.volumes, func(key Key) bool {
			_, _ = o.store.committed(key) // That lists it, so that it is fetched again.
			return o.store.IsGone(key.Table, key.N)
		})
	}
	return whole, mended, err
}

// mendVanished is mend for the volumes that have a saved copy, and no file any more.
func (o *Offloader) mendVanished(ctx context.Context) error {
	m := o.volumes
	m.volumesMu.Lock()
	volumes := slices.Clone(m.volumes)
	m.volumesMu.Unlock()
	for _, v := range volumes {
		if _, err := m.files.Stat(m.files.PathJoin(m.dir, v.name())); err == nil {
			continue
		}
		copies, err := o.remote.copiesOf(ctx, v.name())
		if len(copies) > 0 {
			_, err = o.mend(ctx, v)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mend writes those rows of a volume again that the disk has lost and a saved copy holds.
func (o *Offloader) mend(ctx context.Context, v *volume) (mended bool, _ error) {
	m := o.volumes
	err := m.eachIn(ctx, v, func(key Key, p *pointer) error {
		if _, failure := p.follow(m.files, m.dir, key); failure == nil {
			return nil
		}
		value, err := o.remote.readCopy(p, key, false)
		if value == nil {
			return err
		}
		mended = true
		return m.takeBack(key, p, value)
	})
	if mended {
		o.store.Report(fmt.Errorf("%w: rows of %s were written again from the bucket", ErrCorrupt, v.name()))
	}
	return mended, cmp.Or(err, o.store.Sync())
}

// eachIn visits the rows that point into a volume. It goes through all rows of the volume's series, or of every series if it names none.
func (m *mover) eachIn(ctx context.Context, v *volume, visit func(Key, *pointer) error) (err error) {
	for _, table := range slices.Sorted(maps.Keys(seriesOf)) {
		if v.series != "" && seriesOf[table] != v.series || err != nil {
			continue
		}
		err = m.each(table, table, func(key Key, row []byte) error {
			if volumeOf(row) != v.number || ctx.Err() != nil {
				return ctx.Err()
			}
			p, err := chain.Decode[pointer](row)
			if err != nil {
				return nameDamage(err)
			}
			return visit(key, p)
		})
	}
	return err
}

// takeBack puts a value in the place of its pointer, unless the row has changed. It is then moved as any new row is.
func (m *mover) takeBack(key Key, p *pointer, value []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now, err := m.database.Get(key); !bytes.Equal(now, p.encode()) {
		return err
	}
	m.note(Change{Key: key, Value: value})
	return m.database.Apply([]Change{{Key: key, Value: append([]byte{valueFollows}, value...)}})
}
