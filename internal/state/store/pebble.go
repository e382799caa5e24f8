package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// cacheSize is beside the memtables, which Pebble counts as cache too. Hundreds of nodes
// may share a machine, and the rows that are read most are in the replica's memory.
const cacheSize = 4 << 20

// A database keeps the rows in Pebble.
//
// When its disk fails, Pebble exits the process, panics, or retries for ever while
// writes wait. All three become an error here: the database is then left as it is,
// and the node stops with a message that its operator can act on.
type database struct {
	db     *pebble.DB
	logs   wal.Dir
	failed context.Context
	fail   context.CancelCauseFunc
	// stuck ends too, if one of Pebble's goroutines has been halted or has panicked. It cannot be closed then.
	stuck context.Context
	stick context.CancelCauseFunc
	// calls is held for reading by each guarded call, which may go on after its caller has given up.
	calls sync.RWMutex
	// batch is the number of the latest. Only one is applied at a time.
	batch uint64
}

func openDatabase(dir string, files vfs.FS, memtableSize uint64, readOnly bool) (*database, error) {
	d := &database{logs: wal.Dir{FS: files, Dirname: dir}}
	d.stuck, d.stick = context.WithCancelCause(context.Background())
	d.failed, d.fail = context.WithCancelCause(d.stuck)
	err := d.guardUntil(d.stuck, func() (err error) {
		options := d.options(files, memtableSize)
		options.ReadOnly = readOnly
		d.db, err = pebble.Open(dir, options)
		return err
	})
	// Pebble has no error value for this, and it must not pass for damage.
	if err != nil && strings.Contains(err.Error(), "unknown format major version") {
		return nil, fmt.Errorf("%w: %w", ErrNewerFormat, err)
	}
	if err != nil {
		return nil, nameDamage(err)
	}
	return d, nil
}

// nameDamage wraps ErrCorrupt around an error from reading the database, if that is what it means. Pebble marks only
// some damage as such. The rest shows as a missing file, a wrong checksum or a parser's complaint.
// Any other error from the system is the machine's trouble, which new data would not cure.
func nameDamage(err error) error {
	if errno, system := errors.AsType[syscall.Errno](err); system && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

func (d *database) options(files vfs.FS, memtableSize uint64) *pebble.Options {
	options := &pebble.Options{
		FS:                          haltingFS{files, d.halt},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		MemTableSize:                memtableSize,
		MemTableStopWritesThreshold: 8,
		L0StopWritesThreshold:       1000,
		CacheSize:                   cacheSize + 2*int64(memtableSize),
		// Each flush spans all tables, and so rewrites the whole of the first level below it, which must stay small.
		// The deeper levels have large files, so that months of pointers make few.
		L0CompactionThreshold: 16,
		LBaseMaxBytes:         2 << 20,
		FlushSplitBytes:       64 << 20,
		TargetFileSizes:       [...]int64{64 << 20, 8 << 20, 16 << 20, 64 << 20, 256 << 20, 512 << 20, 512 << 20},
		MaxOpenFiles:          256,
		Logger:                fatalLogger{d.halt},
		EventListener: &pebble.EventListener{
			BackgroundError: d.backgroundError,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { d.fail(fmt.Errorf("%w: %w", ErrCorrupt, info.Details)) },
		},
	}
	// Rows are mostly hashes and signatures, which do not compress.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

func (d *database) backgroundError(err error) {
	// Pebble also reports work that it merely called off.
	if _, system := errors.AsType[syscall.Errno](err); system {
		d.fail(err)
	}
}

// halt fails the database, and stops one of Pebble's goroutines for good.
func (d *database) halt(err error) {
	d.stick(err)
	select {}
}

// guard makes a call into Pebble that may panic or never return.
func (d *database) guard(call func() error) error {
	return d.guardUntil(d.failed, func() error {
		d.calls.RLock()
		defer d.calls.RUnlock()
		if d.failed.Err() != nil {
			return d.failure()
		}
		return call()
	})
}

// failure returns why the database has failed. The context stuck ends a moment before failed does.
func (d *database) failure() error { return cmp.Or(context.Cause(d.failed), context.Cause(d.stuck)) }

func (d *database) guardUntil(givenUp context.Context, call func() error) error {
	if givenUp.Err() != nil {
		return d.failure()
	}
	done := make(chan error, 1)
	go func() {
		defer func() {
			if value := recover(); value != nil {
				d.stick(causeOf("%v", value))
			}
		}()
		done <- call()
	}()
	select {
	case err := <-done:
		return err
	case <-givenUp.Done():
		return d.failure()
	}
}

func (d *database) Get(key Key) ([]byte, error) { return readRow(d.db, key) }

func readRow(rows pebble.Reader, key Key) ([]byte, error) {
	value, closer, err := rows.Get(key.encode())
	switch {
	case errors.Is(err, pebble.ErrNotFound):
		return nil, nil
	case err != nil:
		return nil, nameDamage(err)
	}
	value = append([]byte{}, value...)
	if err := closer.Close(); err != nil {
		return nil, nameDamage(err)
	}
	return value, nil
}

func (d *database) Bounds(table Table, atMost uint64) (first, last uint64, ok bool, err error) {
	rows, err := d.db.NewIter(&pebble.IterOptions{LowerBound: []byte{byte(table)}, UpperBound: append(Key{Table: table, N: atMost}.encode(), 0)})
	if err != nil {
		return 0, 0, false, nameDamage(err)
	}
	if rows.First() {
		if first = binary.BigEndian.Uint64(rows.Key()[1:]); rows.Last() {
			last, ok = binary.BigEndian.Uint64(rows.Key()[1:]), true
		}
	}
	if err := rows.Close(); err != nil {
		return 0, 0, false, nameDamage(err)
	}
	return first, last, ok, nil
}

// each visits the rows of some tables in order, as they lie in the database.
func (d *database) each(first, last Table, visit func(Key, []byte) error) error {
	rows, err := d.db.NewIter(&pebble.IterOptions{LowerBound: []byte{byte(first)}, UpperBound: []byte{byte(last) + 1}})
	if err != nil {
		return nameDamage(err)
	}
	for ok := rows.First(); ok && err == nil; ok = rows.Next() {
		err = visit(decodeKey(rows.Key()), rows.Value())
	}
	if failure := rows.Close(); failure != nil {
		return nameDamage(failure)
	}
	return err
}

func (d *database) Apply(changes []Change) error {
	return d.guard(func() error {
		batch := d.db.NewBatch()
		for _, change := range changes {
			if err := change.addTo(batch); err != nil {
				return err
			}
		}
		if err := d.numberBatch(batch); err != nil {
			return err
		}
		return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
	})
}

func (d *database) Sync() error {
	return d.guard(func() error { return d.db.LogData(nil, pebble.Sync) })
}

// Close also closes a database that is damaged, whose goroutines must not outlive the move of its files.
func (d *database) Close() error {
	if cause := context.Cause(d.failed); errors.Is(cause, ErrCorrupt) {
		return errors.Join(cause, d.guardUntil(d.stuck, func() error {
			d.calls.Lock()
			defer d.calls.Unlock()
			return d.db.Close()
		}))
	}
	return d.guard(d.db.Close)
}

func (c Change) addTo(batch *pebble.Batch) error {
	switch {
	case c.Below:
		return batch.DeleteRange(Key{Table: c.Table}.encode(), c.encode(), nil)
	case c.Value == nil:
		return batch.Delete(c.encode(), nil)
	}
	return batch.Set(c.encode(), c.Value, nil)
}

func (k Key) encode() []byte {
	return append(binary.BigEndian.AppendUint64([]byte{byte(k.Table)}, k.N), k.Name...)
}

// keySize is that of an encoded key without a name.
const keySize = 9

func decodeKey(b []byte) Key {
	return Key{Table: Table(b[0]), N: binary.BigEndian.Uint64(b[1:]), Name: string(b[keySize:])}
}

// fatalLogger keeps only what Pebble would exit with.
type fatalLogger struct{ halt func(error) }

func (fatalLogger) Infof(string, ...any)  {}
func (fatalLogger) Errorf(string, ...any) {}

// Fatalf must not return: Pebble would carry on as if the write had worked.
func (l fatalLogger) Fatalf(format string, args ...any) { l.halt(causeOf(format, args...)) }

// causeOf prefers an error among the arguments, which can be told from others, to the text.
func causeOf(format string, args ...any) error {
	for _, arg := range args {
		if err, ok := arg.(error); ok {
			return err
		}
	}
	return fmt.Errorf(format, args...)
}
