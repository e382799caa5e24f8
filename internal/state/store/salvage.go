package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"

	"kestrel/chain"
)

// A damagedFolder goes on after any error. It belongs to one goroutine.
type damagedFolder struct {
	readOnlyFolder
	// onlyLogs says that the database is one in memory, which has the rows of the folder's logs and none of its tables.
	onlyLogs bool
	// tables are those that can be opened, once a row has been looked for there.
	tables []*sstable.Reader
	// The rest belong to Store.Search. finds has the latest last.
	listed         map[series][]*volume
	finds          []find
	failedSearches [256]int
}

// openDamaged does without the manifest, unless the database opens with all of its batches.
func openDamaged(dir string) (*damagedFolder, error) {
	if f, err := openFolder(dir, vfs.Default, usualSizes, true, io.NopCloser(nil)); err == nil {
		if cmp.Or(f.checkBatches(), f.checkSeal()) == nil && f.batch > 0 {
			return &damagedFolder{readOnlyFolder: readOnlyFolder{f}}, nil
		}
		_ = readOnlyFolder{f}.Close() // It has written nothing.
	}
	rows := filepath.Join(dir, rowsName)
	logs, err := wal.Scan(wal.Dir{FS: vfs.Default, Dirname: rows})
	if err != nil {
		return nil, err
	}
	d, err := openDatabase(rows, vfs.NewMem(), usualSizes.memtable, false)
	if err != nil {
		return nil, err
	}
	for _, log := range logs {
		d.replay(log)
	}
	f, err := folderOn(d, dir, vfs.Default, usualSizes, true, io.NopCloser(nil))
	return &damagedFolder{readOnlyFolder: readOnlyFolder{f}, onlyLogs: true}, err
}

// replay applies every batch of a log that can be read. After damage, the next one begins in the log's next block.
func (d *database) replay(log wal.LogicalLog) {
	const blockSize = 32 << 10
	files, name := log.SegmentLocation(0)
	file, err := files.Open(name)
	if err != nil {
		return
	}
	defer file.Close()
	size, _ := log.PhysicalSize() // A log without one is like an empty one.
	for at := int64(0); at < int64(size); {
		records := recordsOf(record.NewReader, io.NewSectionReader(file, at, int64(size)-at), log.Num)
		sound := int64(0)
		for d.applyNext(records) == nil {
			sound = records.Offset()
		}
		at += (sound/blockSize + 1) * blockSize
	}
}

// recordsOf gets round a parameter whose type Pebble does not export.
func recordsOf[Number ~uint64](open func(io.Reader, Number) *record.Reader, from io.Reader, log wal.NumWAL) *record.Reader {
	return open(from, Number(log))
}

func (d *database) applyNext(records *record.Reader) error {
	next, err := records.Next()
	if err != nil {
		return err
	}
	data, err := io.ReadAll(next)
	if err != nil {
		return err
	}
	batch := d.db.NewBatch()
	defer batch.Close()
	if err := batch.SetRepr(data); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

func (f *damagedFolder) Get(key Key) ([]byte, error) {
	value, err := f.readOnlyFolder.Get(key)
	if _, ofValue := errors.AsType[unreadable](err); (err != nil && !ofValue || f.onlyLogs && value == nil && err == nil) && seriesOf[key.Table] != "" {
		value, err = f.searchTables(key)
	}
	if errors.Is(err, ErrUnavailable) {
		return nil, unreadable{err}
	}
	return value, nil
}

// row returns a row as it lies in the database, and reports whether that could answer. If not, it reads each table by itself:
// to the database, one bad block hides all older rows in its range, which may be all headers. The row may have been replaced since, so the caller must verify it.
func (f *damagedFolder) row(key Key) (row []byte, sure bool) {
	if row, err := f.database.Get(key); err == nil && (row != nil || !f.onlyLogs) {
		return row, true
	}
	for _, found := range slices.Backward(f.finds) {
		if found.key == key {
			return found.pointer.encode(), false
		}
	}
	if f.tables == nil {
		f.tables = openTables(f.logs.Dirname)
	}
	var newest pebble.SeqNum
	for _, table := range f.tables {
		if found, written := rowIn(table, key.encode()); len(found) > 0 && written >= newest {
			row, newest = found, written
		}
	}
	return row, false
}

// searchTables returns the value of a row about which the database cannot answer.
func (f *damagedFolder) searchTables(key Key) ([]byte, error) {
	row, _ := f.row(key)
	if len(row) > 0 && row[0] == valueFollows {
		return row[1:], nil
	} else if p, err := chain.Decode[pointer](row); err == nil {
		return f.follow(p, key)
	}
	return nil, nil
}

func openTables(dir string) (tables []*sstable.Reader) {
	names, _ := fs.Glob(os.DirFS(dir), "*.sst") // The pattern is sound.
	for _, name := range names {
		if file, err := vfs.Default.Open(filepath.Join(dir, name)); err == nil {
			if table, err := openTable(file); err == nil {
				tables = append(tables, table)
			}
		}
	}
	return tables
}

// openTable closes the file with the table, or if it fails.
func openTable(file vfs.File) (table *sstable.Reader, _ error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		table, err = sstable.NewReader(context.Background(), readable, pebble.DefaultOptions().MakeReaderOptions())
	}
	if err != nil {
		_ = file.Close() // It was only read.
	}
	return table, err
}

func rowIn(table *sstable.Reader, key []byte) (row []byte, written pebble.SeqNum) {
	rows, err := table.NewIter(sstable.NoTransforms, key, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, 0
	}
	defer rows.Close()
	found := rows.SeekGE(key, 0)
	if found == nil || !bytes.Equal(found.K.UserKey, key) {
		return nil, 0
	}
	row, _, _ = found.Value(nil) // A row that cannot be read is like none.
	return bytes.Clone(row), found.SeqNum()
}

func (f *damagedFolder) Close() error {
	for _, table := range f.tables {
		_ = table.Close() // It was only read.
	}
	return f.readOnlyFolder.Close()
}

// Bounds are as wide as they can be, where they cannot be read.
func (f *damagedFolder) Bounds(table Table, atMost uint64) (first, last uint64, ok bool, _ error) {
	if first, last, ok, err := f.readOnlyFolder.Bounds(table, atMost); err == nil && !f.onlyLogs {
		return first, last, ok, nil
	}
	return 0, atMost, true, nil
}
