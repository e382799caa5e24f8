package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
	"golang.org/x/sync/errgroup"

	"kestrel/chain"
)

// Pebble takes a bad record in its manifest for the end of that file, and replays whichever logs it finds. So damage
// can cut batches out of the middle without any error, and a row that is missing would pass for one that was never written.
//
// To show that, each batch adds a row with its own number to the table of batches, and removes that of the batch before.
// One row is left if nothing was lost, or only the latest batches. The last batch before a hole leaves a second.

// numberBatch adds those two changes.
func (d *database) numberBatch(batch *pebble.Batch) error {
	if d.batch > 0 {
		// This leaves no tombstone behind once it has met its row.
		if err := batch.SingleDelete(Key{Table: batches, N: d.batch}.encode(), nil); err != nil {
			return err
		}
	}
	d.batch++
	return batch.Set(Key{Table: batches, N: d.batch}.encode(), nil, nil)
}

// checkBatches finds the number of the latest batch, and fails if any before it was lost.
func (d *database) checkBatches() error {
	first, last, _, err := d.Bounds(batches, math.MaxUint64)
	if d.batch = last; err == nil && first != last {
		return fmt.Errorf("%w: the database has lost writes after its batch %d, with a log or a part of its manifest", ErrCorrupt, first)
	}
	if err != nil || last == 0 || d.db.Metrics().Total().TablesCount > 0 {
		return err
	}
	return d.checkFirstBatch()
}

// checkFirstBatch is for a database without tables, whose logs must go back to its beginning. The loss of the very first batches leaves no second row,
// but the first that is left then removes the row of one before it.
func (d *database) checkFirstBatch() error {
	logs, err := wal.Scan(d.logs)
	for i := 0; i < len(logs) && err == nil; i++ {
		var changes []pebble.InternalKeyKind
		if changes, err = firstBatchIn(logs[i]); slices.Contains(changes, pebble.InternalKeyKindSingleDelete) {
			return fmt.Errorf("%w: the database has lost its first writes, with a log or a part of its manifest", ErrCorrupt)
		} else if len(changes) > 0 {
			break
		}
	}
	return err
}

// firstBatchIn returns the kinds of change in a log's first batch that has any. A log may end in a torn record, which Pebble has judged.
func firstBatchIn(log wal.LogicalLog) (changes []pebble.InternalKeyKind, err error) {
	records := log.OpenForRead()
	defer records.Close()
	for len(changes) == 0 && err == nil {
		var record io.Reader
		var data []byte
		if record, _, err = records.NextRecord(); err == nil {
			data, err = io.ReadAll(record)
		}
		batch := batchrepr.Read(data)
		for kind, _, _, ok, _ := batch.Next(); ok; kind, _, _, ok, _ = batch.Next() {
			if kind != pebble.InternalKeyKindLogData {
				changes = append(changes, kind)
			}
		}
	}
	if _, system := errors.AsType[syscall.Errno](err); system {
		return nil, err
	}
	return changes, nil
}

// checkVolumes fails if rows point into a volume that is missing, or beyond the end of one.
func (m *mover) checkVolumes() error {
	names, err := m.files.List(m.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	sizes := map[uint64]int64{}
	for _, name := range names {
		if v, ok := parseVolumeName(name); ok {
			info, err := m.files.Stat(m.files.PathJoin(m.dir, name))
			if err != nil {
				return err
			}
			sizes[uint64(v.number)] = info.Size()
		}
	}
	return m.each(volumeContents, volumeContents, func(key Key, row []byte) error {
		v := &volume{series: "volume", number: uint32(key.N), last: map[Table]uint64{}}
		if err := v.readContents(row); err != nil {
			return err
		}
		size, found := sizes[key.N]
		if found && size >= v.size {
			return nil
		}
		if _, uploaded, err := m.uploadOf(v.number); uploaded || err != nil {
			return err
		}
		if emptied, err := m.emptied(v); emptied || err != nil {
			return err
		}
		return m.checkPointers(v, size)
	})
}

// checkPointers fails if a row points beyond what is left of a volume. None does once a running node has fetched them all again.
func (m *mover) checkPointers(v *volume, left int64) error {
	for table := range v.last {
		err := m.each(table, table, func(_ Key, row []byte) error {
			if p, err := chain.Decode[pointer](row); err == nil && p.volume == v.number && (left == 0 || p.offset+int64(p.size) > left) {
				return fmt.Errorf("%w: the file of volume %d is missing or cut short", ErrCorrupt, v.number)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkSeal fails if a folder has lost its latest batches since a clean stop.
func (f *folder) checkSeal() error {
	text, err := os.ReadFile(f.seal)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if sealed, _ := strconv.ParseUint(strings.TrimSuffix(string(text), "\n"), 10, 64); sealed > f.batch {
		return fmt.Errorf("%w: it was closed after batch %d, and its log ends with %d", ErrCorrupt, sealed, f.batch)
	}
	return err
}

// Scan reads every row of a data folder that no node is using, and fails with ErrCorrupt at the first that is damaged.
// If deep is false it leaves out the values that lie in volumes, which are most of the bytes.
func (s *Store) Scan(deep bool) error {
	f, ok := s.engine.(readOnlyFolder)
	if !ok {
		return errNotScannable
	}
	return s.use("read", func() error {
		if err := f.checkSeal(); err != nil {
			return err
		}
		// This also reads what later writes have replaced, as a compaction would.
		if err := f.guard(func() error { return f.db.CheckLevels(nil) }); err != nil {
			return nameDamage(err)
		}
		return f.each(0, batches-1, func(key Key, _ []byte) (err error) {
			if deep && seriesOf[key.Table] != "" {
				_, err = f.Get(key)
			}
			return err
		})
	})
}

var errNotScannable = errors.New("only a folder that is open read-only can be scanned")

// ScanValues is the deep part of Scan, for a table's rows from n on.
func (s *Store) ScanValues(t Table, n uint64) error {
	f, ok := s.engine.(readOnlyFolder)
	if !ok {
		return errNotScannable
	}
	return s.use("read", func() error {
		return f.each(t, t, func(key Key, _ []byte) (err error) {
			if key.N >= n {
				_, err = f.Get(key)
			}
			return err
		})
	})
}

// holdsData reports whether a folder has more than a crash in its very first start can have left.
func holdsData(files vfs.FS, dir string) bool {
	const firstWrites = 1 << 10
	for _, folder := range []string{rowsName, volumesName, checkpointsName} {
		names, _ := files.List(files.PathJoin(dir, folder))
		for _, name := range names {
			if folder != rowsName || filepath.Ext(name) == ".sst" {
				return true
			}
			if info, err := files.Stat(files.PathJoin(dir, folder, name)); filepath.Ext(name) == ".log" && (err != nil || info.Size() > firstWrites) {
				return true
			}
		}
	}
	return false
}

// syncAll makes a folder durable as it is. It may be a copy that is still only in the kernel's cache.
func syncAll(files vfs.FS, dir string) error {
	paths := []string{dir, files.PathJoin(dir, "..")}
	for _, folder := range dataFolders {
		names, err := files.List(files.PathJoin(dir, folder))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, name := range append(names, ".") {
			paths = append(paths, files.PathJoin(dir, folder, name))
		}
	}
	// There are hundreds of segments, and syncs that wait together share one flush of the disk.
	const atOnce = 64
	var syncs errgroup.Group
	syncs.SetLimit(atOnce)
	for _, path := range paths {
		syncs.Go(func() error { return syncIfPossible(files, path) })
	}
	return syncs.Wait()
}

func syncIfPossible(files vfs.FS, path string) error {
	file, err := files.Open(path)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	// A read-only file system has nothing to sync, and the folder above may be closed to us.
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}
