package store

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"kestrel/chain"
)

// sizes depend on how much a node writes.
type sizes struct {
	// Rows are moved once they add up to move bytes. That is well below a memtable, so most are
	// gone before Pebble would write them to a table.
	move int
	// A batch's rows for one series go straight to a volume if they add up to direct bytes.
	direct int
	// A volume is closed at a sixteenth of its series' size, within these bounds. So a node that prunes has under
	// twenty in a series, and one that keeps everything gains about eleven each time that its history doubles.
	leastVolume, largestVolume int64
	memtable                   uint64
}

var usualSizes = sizes{move: 1 << 20, direct: 256 << 10, leastVolume: 64 << 20, largestVolume: 1 << 40, memtable: 8 << 20}

// smallSizes are for a node that writes kilobytes a second.
var smallSizes = sizes{move: 128 << 10, direct: 128 << 10, leastVolume: 64 << 20, largestVolume: 1 << 40, memtable: 512 << 10}

// cachedBodies is how many bytes of the latest sub-blocks the kernel is left to cache. Older ones are seldom read,
// and a write into pages that have been used before is up to three times as quick in a virtual machine.
const cachedBodies = 16 << 20

// maxUnmoved bounds the memory of the rows that wait to be moved. Beyond it, new rows stay in the database.
const maxUnmoved = 256 << 20

// A mover keeps the database small, by moving the bulk of the chain into a few large files, the volumes.
// Pebble alone makes several files for each memtable, and must open them all when it starts.
//
// A small batch is written to the database whole, so that it is atomic and a vote waits for one sync. Soon after,
// a goroutine appends the value to a volume, syncs that, and only then replaces the row with a pointer.
// A crash can undo a move at any point, and leaves only some rows in the database and some unused bytes in a volume.
// A large batch's values are appended and synced first, and the database gets only their pointers. So they are written once.
type mover struct {
	*database
	files vfs.FS
	dir   string
	sizes sizes
	// remote is nil unless the folder has a bucket.
	remote atomic.Pointer[remote]

	// mu makes a change to unmoved and the batch that goes with it one step. It is held for every batch.
	mu           sync.Mutex
	unmoved      map[Key]*Change
	unmovedBytes int
	// pruned says that rows have been deleted since the last look for volumes to remove.
	pruned bool

	// volumesMu is held from a write to a volume until the database has its pointers, and is taken before mu.
	volumesMu sync.Mutex
	// volumes are in the order of their numbers.
	volumes []*volume

	wake, done chan struct{}
}

func openMover(db *database, files vfs.FS, dir string, sizes sizes, readOnly bool) (*mover, error) {
	m := &mover{database: db, files: files, dir: dir, sizes: sizes, unmoved: map[Key]*Change{}}
	if readOnly {
		return m, nil
	}
	// No batch may be written before the number of the last is known.
	if err := cmp.Or(m.checkBatches(), m.findVolumes()); err != nil {
		return nil, err
	}
	if err := m.recordSizes(); err != nil {
		return nil, err
	}
	m.pruned, m.wake, m.done = true, make(chan struct{}, 1), make(chan struct{})
	go m.run()
	return m, nil
}

func (m *mover) findVolumes() error {
	if err := errors.Join(m.files.MkdirAll(m.dir, 0o755), m.syncFolder(m.files.PathDir(m.dir))); err != nil {
		return err
	}
	names, err := m.files.List(m.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		v, ok := parseVolumeName(name)
		if !ok {
			continue
		}
		info, err := m.files.Stat(m.files.PathJoin(m.dir, name))
		if err != nil {
			return err
		}
		row, err := m.database.Get(v.key())
		if err := cmp.Or(err, v.readContents(row)); err != nil {
			return err
		}
		v.size, m.volumes = info.Size(), append(m.volumes, v)
	}
	slices.SortFunc(m.volumes, func(a, b *volume) int { return cmp.Compare(a.number, b.number) })
	return m.syncFolder(m.dir) // After a kill, a new volume's name may be only in the kernel's cache.
}

func (m *mover) Get(key Key) ([]byte, error) {
	row, err := m.database.Get(key)
	for seriesOf[key.Table] != "" && row != nil {
		if len(row) > 0 && row[0] == valueFollows {
			return row[1:], nil
		}
		p, malformed := chain.Decode[pointer](row)
		if malformed != nil {
			return nil, nameDamage(malformed)
		}
		value, failure := m.follow(p, key)
		if failure == nil {
			return value, nil
		}
		// The row may have been pruned meanwhile, and its volume removed.
		before := row
		if row, err = m.database.Get(key); bytes.Equal(row, before) {
			return nil, unreadable{failure}
		}
	}
	return row, err
}

func (m *mover) Browse(key Key, read func(*io.SectionReader)) error {
	row, err := m.database.Get(key)
	switch {
	case seriesOf[key.Table] == "" || len(row) == 0:
		browse(row, read)
	case row[0] == valueFollows:
		browse(row[1:], read)
	default:
		if p, err := chain.Decode[pointer](row); err == nil && !p.browse(m.files, m.dir, key, read) {
			m.browseBucket(p, read)
		}
	}
	return err
}

func (m *mover) Apply(batch []Change) error {
	batch = slices.Clone(batch)
	var written placement
	if bulk := m.bulkOf(batch); len(bulk) > 0 {
		m.volumesMu.Lock()
		defer m.volumesMu.Unlock()
		var err error
		if written, err = m.place(bulk); err != nil {
			return err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, change := range batch {
		if p, ok := written.pointers[&batch[i]]; ok {
			m.forget(change.Key)
			batch[i].Value = p.encode()
		} else if seriesOf[change.Table] != "" {
			if m.note(change); change.Value != nil {
				batch[i].Value = append([]byte{valueFollows}, change.Value...)
			}
		}
	}
	if m.unmovedBytes >= m.sizes.move || m.pruned {
		select {
		case m.wake <- struct{}{}:
		default:
		}
	}
	return m.database.Apply(append(batch, written.contents...))
}

// bulkOf returns the rows of a batch that are worth a sync of their own.
func (m *mover) bulkOf(batch []Change) (rows []*Change) {
	size := map[series]int{}
	for i := range batch {
		size[seriesOf[batch[i].Table]] += len(batch[i].Value)
	}
	for i := range batch {
		if s := seriesOf[batch[i].Table]; s != "" && batch[i].Value != nil && size[s] >= m.sizes.direct && !m.staysInDatabase(batch[i].Table) {
			rows = append(rows, &batch[i])
		}
	}
	return rows
}

// note keeps unmoved in step with a change.
func (m *mover) note(change Change) {
	if !change.Below {
		m.forget(change.Key)
		if change.Value != nil && m.unmovedBytes < maxUnmoved && !m.staysInDatabase(change.Table) {
			m.unmoved[change.Key], m.unmovedBytes = &change, m.unmovedBytes+len(change.Value)
		}
		return
	}
	m.pruned = true
	for key := range m.unmoved {
		if key.Table == change.Table && key.N < change.N {
			m.forget(key)
		}
	}
}

func (m *mover) forget(key Key) {
	if row := m.unmoved[key]; row != nil {
		m.unmovedBytes -= len(row.Value)
		delete(m.unmoved, key)
	}
}

// Close moves what is left, unless the database has failed.
func (m *mover) Close() error {
	if m.wake != nil {
		close(m.wake)
		<-m.done
	}
	if r := m.remote.Load(); r != nil {
		_ = m.guardUntil(m.stuck, func() error { r.setSaved(nil); return nil }) // Close gives the same error.
	}
	return m.database.Close()
}

func (m *mover) run() {
	defer close(m.done)
	for open := true; open && m.failed.Err() == nil; {
		_, open = <-m.wake
		err := m.moveRows()
		if err == nil {
			err = m.removeEmptied()
		}
		if err != nil {
			m.fail(err)
		}
	}
}

func (m *mover) moveRows() error {
	m.volumesMu.Lock()
	defer m.volumesMu.Unlock()
	m.mu.Lock()
	rows := slices.Collect(maps.Values(m.unmoved))
	m.mu.Unlock()
	slices.SortFunc(rows, func(a, b *Change) int { return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.N, b.N)) })
	written, err := m.place(rows)
	if err != nil || len(rows) == 0 {
		return err
	}
	return m.repoint(rows, written)
}

// A placement says where some rows' values lie, and has the rows that record the volumes' new contents.
type placement struct {
	pointers map[*Change]pointer
	contents []Change
}

// place writes the rows' values to their series' volumes, all of which it syncs at once.
func (m *mover) place(rows []*Change) (placement, error) {
	bySeries := map[series][]*Change{}
	for _, row := range rows {
		bySeries[seriesOf[row.Table]] = append(bySeries[seriesOf[row.Table]], row)
	}
	var mu sync.Mutex
	var writes errgroup.Group
	placed := placement{pointers: make(map[*Change]pointer, len(rows))}
	for s, rows := range bySeries {
		v := m.volumeFor(s)
		writes.Go(func() error {
			pointers, err := m.write(v, rows)
			mu.Lock()
			defer mu.Unlock()
			for i, p := range pointers {
				placed.pointers[rows[i]] = p
			}
			placed.contents = append(placed.contents, v.contents())
			return err
		})
	}
	err := writes.Wait()
	if err != nil {
		m.fail(err) // before volumesMu is released, or the next write could take a volume for durable that is not
	}
	return placed, err
}

// volumeFor returns the volume that a series' next rows go to. It has no file yet if it is new.
func (m *mover) volumeFor(s series) *volume {
	var latest *volume
	var total int64
	for _, v := range m.volumes {
		if v.series == s {
			latest, total = v, total+v.size
		}
	}
	if latest != nil && latest.size < min(max(total/16, m.sizes.leastVolume), m.sizes.largestVolume) {
		return latest
	}
	next := &volume{series: s, number: 1, last: map[Table]uint64{}}
	if len(m.volumes) > 0 {
		next.number += m.volumes[len(m.volumes)-1].number
	}
	m.volumes = append(m.volumes, next)
	return next
}

// write appends the rows' values to a volume, and makes them durable.
func (m *mover) write(v *volume, rows []*Change) ([]pointer, error) {
	file, err := m.files.OpenReadWrite(m.files.PathJoin(m.dir, v.name()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	start, pointers := v.size, make([]pointer, len(rows))
	out := bufio.NewWriterSize(io.NewOffsetWriter(file, v.size), 64<<10)
	for i, row := range rows {
		pointers[i] = pointer{v.number, v.size, uint32(len(row.Value)), checksum(row.Key, row.Value)}
		_, _ = out.Write(row.Value) // Flush returns the first error.
		v.size, v.last[row.Table] = v.size+int64(len(row.Value)), max(v.last[row.Table], row.N)
	}
	err = errors.Join(out.Flush(), file.SyncData())
	if v.series == seriesOf[Wholes] && start > cachedBodies {
		dropPages(file.Fd(), start-cachedBodies, v.size-start)
	}
	if err = errors.Join(err, file.Close()); err == nil && start == 0 {
		err = m.syncFolder(m.dir)
	}
	return pointers, err
}

// repoint replaces the rows with their pointers, except for those that have changed since they were written.
func (m *mover) repoint(rows []*Change, written placement) error {
	batch := written.contents
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, row := range rows {
		if p := written.pointers[row]; m.unmoved[row.Key] == row {
			m.forget(row.Key)
			batch = append(batch, Change{Key: row.Key, Value: p.encode()})
		}
	}
	return m.database.Apply(batch)
}

// removeEmptied removes the volumes whose rows have all been deleted.
func (m *mover) removeEmptied() error {
	emptied, err := m.takeEmptied()
	for _, v := range emptied { // without the lock, since a large file may take seconds
		if err == nil {
			err = m.remove(v)
		}
	}
	return err
}

// takeEmptied takes those volumes off the list. It keeps the last, so that no number is used twice.
func (m *mover) takeEmptied() (taken []*volume, _ error) {
	m.volumesMu.Lock()
	defer m.volumesMu.Unlock()
	m.mu.Lock()
	pruned := m.pruned
	m.pruned = false
	m.mu.Unlock()
	for i := len(m.volumes) - 2; pruned && i >= 0; i-- {
		if emptied, err := m.emptied(m.volumes[i]); err != nil {
			return nil, err
		} else if emptied {
			taken = append(taken, m.volumes[i])
			m.volumes = slices.Delete(m.volumes, i, i+1)
		}
	}
	return taken, nil
}

func (m *mover) emptied(v *volume) (bool, error) {
	for table, last := range v.last {
		if _, _, ok, err := m.Bounds(table, last); err != nil || ok {
			return false, err
		}
	}
	return true, nil
}

// remove deletes the volume's row first. A file without one is removed by the next run, but a row without a file is damage.
func (m *mover) remove(v *volume) error {
	m.mu.Lock()
	err := m.database.Apply([]Change{{Key: v.key()}})
	m.mu.Unlock()
	if err == nil {
		err = m.Sync() // Until the deletions are durable, a crash could bring pointers into the volume back.
	}
	if err != nil {
		return err
	}
	if err := m.files.Remove(m.files.PathJoin(m.dir, v.name())); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil // It had been lost.
}

// recordSizes deletes the rows of volumes that have no file, and corrects those of shorter ones. checkVolumes has found that nothing is lost with them.
func (m *mover) recordSizes() error {
	var stale []Change
	err := m.each(volumeContents, volumeContents, func(key Key, row []byte) error {
		recorded := &volume{last: map[Table]uint64{}}
		if i := slices.IndexFunc(m.volumes, func(v *volume) bool { return v.key() == key }); i < 0 {
			stale = append(stale, Change{Key: key})
		} else if recorded.readContents(row) == nil && m.volumes[i].size < recorded.size {
			stale = append(stale, m.volumes[i].contents())
		}
		return nil
	})
	if err != nil || stale == nil {
		return err
	}
	return m.database.Apply(stale)
}

func (m *mover) syncFolder(dir string) error {
	folder, err := m.files.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
