// Package store owns a node's data folder: numbered rows in a few tables, written
// in atomic batches, and checkpoints, which are too big for rows. It does not
// know what the bytes mean.
//
// One goroutine, the writer, calls Put, Delete, DeleteBelow and Commit. Any
// goroutine may call the rest. The first failure is final: after a failed write
// or sync nobody can say what the disk holds, so the node must stop. Only [Store.Tolerate] makes an exception.
package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// The errors that a caller may act on.
var (
	ErrCorrupt     = errors.New("the stored data is damaged")
	ErrInUse       = errors.New("another node is using the data folder")
	ErrWrongChain  = errors.New("the data folder belongs to another chain")
	ErrNewerFormat = errors.New("the data folder was written by a newer version")
	ErrOlderFormat = errors.New("the data folder was written by an older version, and this one cannot read it")
	ErrDiskFull    = errors.New("the disk is full")
	ErrClosed      = errors.New("the store is closed")
	// ErrAbandoned is what a Content returns to call off its checkpoint. The store has then not failed.
	ErrAbandoned = errors.New("the checkpoint was abandoned")
)

// A Store gathers the writer's changes into batches for an Engine.
type Store struct {
	engine  Engine
	failure atomic.Pointer[error]
	batch   []Change
	// database and volumes are the parts of the engine that Scrub and Reread use. They are nil unless that is a data folder which is open for writing.
	database *database
	volumes  *mover
	// segments is nil in the same cases.
	segments *pinnedSegments
	// remote is nil until UseBucket.
	remote *remote
	// flushed is nil until Reread has had to flush the database.
	flushed atomic.Pointer[flushNote]

	timeSync func(time.Duration)
	// format is the folder's when it was opened, or 0 if it was new.
	format  byte
	lostEnd error
	damage  damageList
	// unread is nil except during TryCheckpoints, and then takes the first failed read.
	unread chan error

	// pending lets Get see the batch. Without it, a row that the writer has
	// just moved out of memory would be nowhere until the next Commit.
	pendingMu sync.RWMutex
	pending   map[Key][]byte
	// nextCommit, if not nil, is closed when those are committed.
	nextCommit chan struct{}

	// Close takes openMu to wait for the calls that are inside the engine.
	openMu sync.RWMutex
	closed bool
}

// New returns a store on an engine, which it will close.
func New(engine Engine) *Store { return &Store{engine: engine, pending: map[Key][]byte{}} }

// Put sets a row to a copy of the value.
func (s *Store) Put(t Table, n uint64, value []byte) {
	s.change(Key{Table: t, N: n}, append([]byte{}, value...))
}

// PutShared is Put without the copy. The value must not be nil, and nobody may change it any more.
func (s *Store) PutShared(t Table, n uint64, value []byte) { s.change(Key{Table: t, N: n}, value) }

// Delete removes a row.
func (s *Store) Delete(t Table, n uint64) { s.change(Key{Table: t, N: n}, nil) }

// PutNamed is Put for a table of named rows.
func (s *Store) PutNamed(t Table, name, value []byte) {
	s.change(Key{Table: t, Name: string(name)}, append([]byte{}, value...))
}

// DeleteNamed is Delete for a table of named rows.
func (s *Store) DeleteNamed(t Table, name []byte) { s.change(Key{Table: t, Name: string(name)}, nil) }

// DeleteBelow removes a table's rows below n. Get may find them until the next Commit.
func (s *Store) DeleteBelow(t Table, n uint64) {
	s.batch = append(s.batch, Change{Key: Key{Table: t, N: n}, Below: true})
}

func (s *Store) change(key Key, value []byte) {
	s.batch = append(s.batch, Change{Key: key, Value: value})
	s.pendingMu.Lock()
	defer s.pendingMu.Unlock()
	s.pending[key] = value
}

// Get returns a row, committed or not, or nil if there is none. The caller must not change it.
func (s *Store) Get(t Table, n uint64) ([]byte, error) { return s.get(Key{Table: t, N: n}) }

// GetNamed is Get for a table of named rows.
func (s *Store) GetNamed(t Table, name []byte) ([]byte, error) {
	return s.get(Key{Table: t, Name: string(name)})
}

func (s *Store) get(key Key) ([]byte, error) {
	if value, ok := s.uncommitted(key); ok {
		return value, nil
	}
	return s.committed(key)
}

func (s *Store) uncommitted(key Key) (value []byte, changed bool) {
	s.pendingMu.RLock()
	defer s.pendingMu.RUnlock()
	value, changed = s.pending[key]
	return value, changed
}

// Browse lets read fetch parts of a large row. Nothing checks them, so they need checksums of their own, and read must not use the store.
// It is not called for a row that is missing or cannot be opened. Get tells those apart, and notes any damage.
func (s *Store) Browse(t Table, n uint64, read func(*io.SectionReader)) {
	key := Key{Table: t, N: n}
	if value, ok := s.uncommitted(key); ok {
		browse(value, read)
	} else {
		_ = s.use("read", func() error { return s.engine.Browse(key, read) })
	}
}

func browse(value []byte, read func(*io.SectionReader)) {
	if value != nil {
		read(io.NewSectionReader(bytes.NewReader(value), 0, int64(len(value))))
	}
}

// GetCommitted is like Get, but leaves out the changes since the last Commit.
func (s *Store) GetCommitted(t Table, n uint64) ([]byte, error) {
	return s.committed(Key{Table: t, N: n})
}

// Bounds returns the numbers of a table's first and last committed rows. It reports false if there are none, or the store has failed.
func (s *Store) Bounds(t Table) (first, last uint64, ok bool) { return s.BoundsUpTo(t, math.MaxUint64) }

// BoundsUpTo is like Bounds, but leaves out the rows above atMost.
func (s *Store) BoundsUpTo(t Table, atMost uint64) (first, last uint64, ok bool) {
	err := s.use("read", func() (err error) {
		first, last, ok, err = s.engine.Bounds(t, atMost)
		return err
	})
	return first, last, ok && err == nil
}

// HasRows reports whether a table has any committed row.
func (s *Store) HasRows(t Table) bool {
	_, _, ok := s.Bounds(t)
	return ok
}

// Has reports whether a row is committed, without reading its value.
func (s *Store) Has(t Table, n uint64) bool {
	_, last, ok := s.BoundsUpTo(t, n)
	return ok && last == n
}

func (s *Store) committed(key Key) (value []byte, err error) {
	var tolerated error
	err = s.use("read", func() error {
		value, err = s.engine.Get(key)
		if _, alone := errors.AsType[unreadable](err); alone && s.damage.report != nil {
			tolerated, err = err, nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if errors.Is(tolerated, ErrUnavailable) {
		return nil, ErrUnavailable // without the bucket's address, since clients see this
	}
	return value, s.noteRead(key, tolerated)
}

// Commit makes all changes since the last Commit one atomic batch, which is
// durable after the next Sync. If it fails, Sync and Err say so.
func (s *Store) Commit() {
	if len(s.batch) == 0 {
		return
	}
	_ = s.use("write", func() error { return s.engine.Apply(s.batch) })
	s.batch = nil
	s.pendingMu.Lock()
	defer s.pendingMu.Unlock()
	clear(s.pending)
	if s.nextCommit != nil {
		close(s.nextCommit)
		s.nextCommit = nil
	}
}

// AwaitCommit waits until the writer has committed all the rows that it has changed so far. It reports false if the context ends first.
func (s *Store) AwaitCommit(ctx context.Context) bool {
	s.pendingMu.Lock()
	if len(s.pending) > 0 && s.nextCommit == nil {
		s.nextCommit = make(chan struct{})
	}
	committed := s.nextCommit
	s.pendingMu.Unlock()
	if committed == nil {
		return true
	}
	select {
	case <-committed:
		return true
	case <-ctx.Done():
		return false
	}
}

// Write applies one batch at once, beside the writer's. Any goroutine may call it, for rows that
// the writer leaves alone. A crash that keeps a later Commit keeps this batch too.
func (s *Store) Write(batch []Change) error {
	defer s.noteUnflushed(batch)
	return s.use("write", func() error { return s.engine.Apply(batch) })
}

// Sync makes every earlier Commit durable.
func (s *Store) Sync() error {
	if s.timeSync != nil {
		defer func(start time.Time) { s.timeSync(time.Since(start)) }(time.Now())
	}
	return s.use("sync", s.engine.Sync)
}

// TimeSyncs reports how long each later Sync takes. It must be called before the store is shared.
func (s *Store) TimeSyncs(report func(time.Duration)) { s.timeSync = report }

// WriteCheckpoint saves a checkpoint, atomically and durably.
func (s *Store) WriteCheckpoint(seq uint64, content Content) error {
	return s.use("write a checkpoint", func() error { return s.engine.WriteCheckpoint(seq, content) })
}

// ReadCheckpoint returns at most limit bytes of a checkpoint from offset on, or nil if there are none.
func (s *Store) ReadCheckpoint(seq uint64, offset, limit int) ([]byte, error) {
	return s.readOfCheckpoint(offset, limit, func() ([]byte, error) { return s.engine.ReadCheckpoint(seq, offset, limit) })
}

// TryCheckpoints makes a call during which a checkpoint that cannot be read does not fail the store, since another may serve.
// It returns the first such error. It must be called before the store is shared.
func (s *Store) TryCheckpoints(call func()) error {
	unread := make(chan error, 1)
	s.unread = unread
	call()
	s.unread = nil
	close(unread)
	return <-unread
}

func (s *Store) readOfCheckpoint(offset, limit int, read func() ([]byte, error)) (data []byte, err error) {
	if offset < 0 || limit <= 0 {
		return nil, nil
	}
	var tolerated error
	err = s.use("read a checkpoint", func() error {
		if data, err = read(); s.damage.report != nil || s.unread != nil {
			tolerated, err = err, nil
		}
		return err
	})
	if tolerated != nil {
		select {
		case s.unread <- fmt.Errorf("storage failed to read a checkpoint: %w", tolerated):
		default:
		}
		return nil, fmt.Errorf("a checkpoint that cannot be read is %w: %w", ErrNotHeld, tolerated)
	}
	return data, err
}

// Checkpoints lists the saved checkpoints by rising seq.
func (s *Store) Checkpoints() (list []Checkpoint, err error) {
	err = s.use("list the checkpoints", func() error {
		list, err = s.engine.Checkpoints()
		return err
	})
	return list, err
}

// RemoveCheckpoint deletes a checkpoint.
func (s *Store) RemoveCheckpoint(seq uint64) error {
	return s.use("remove a checkpoint", func() error { return s.engine.RemoveCheckpoint(seq) })
}

// Fail records a failure that a caller has found, such as a row that does not decode, and returns Err.
func (s *Store) Fail(err error) error {
	s.failure.CompareAndSwap(nil, &err)
	return s.Err()
}

// Err returns the first failure, if there was one.
func (s *Store) Err() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// Close releases the folder. Changes that were not committed are lost.
func (s *Store) Close() error {
	if s.remote != nil {
		s.remote.chunks.close()
	}
	s.openMu.Lock()
	defer s.openMu.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	return s.engine.Close()
}

// use calls the engine unless the store is closed or has failed, and remembers a failure.
func (s *Store) use(action string, call func() error) error {
	s.openMu.RLock()
	defer s.openMu.RUnlock()
	if s.closed {
		return ErrClosed
	}
	if err := s.Err(); err != nil {
		return err
	}
	if err := call(); errors.Is(err, ErrAbandoned) {
		return ErrAbandoned
	} else if err != nil {
		return s.Fail(fmt.Errorf("storage failed to %s: %w", action, nameFullDisk(err)))
	}
	return s.Err()
}

func nameFullDisk(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w; free some space and start the node again: %w", ErrDiskFull, err)
	}
	return err
}
