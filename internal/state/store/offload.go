package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrel/chain"
)

// An Offloader moves the history of a store that never prunes to its bucket. It takes no lock of the store while it waits for that.
// Its methods belong to one goroutine, but for Usage, and must have returned before the store is closed. After an error they can be called again.
type Offloader struct {
	store   *Store
	volumes *mover
	remote  *remote
	// keep is how many bytes of volumes stay on the disk.
	keep int64
	// hasHeaders says that the database has taken back those that were in volumes.
	hasHeaders bool
	// readBack holds the files of the latest catalog, and any that have been read back since.
	readBack map[fileVersion]object
	// soundTables are the tables of the database that have been checked since their latest upload.
	soundTables map[fileVersion]bool
	// audited is the volume that Audit has last read, or 0.
	audited uint64
	// listings says which part of the volumes Audit lists next.
	listings uint64
	// recognized says that the bucket has been found to be this folder's.
	recognized bool

	local, waiting, uploaded atomic.Int64
}

// Offloader returns one that leaves about so many bytes of the latest history on the disk. It follows UseBucket.
func (s *Store) Offloader(keep int64) *Offloader {
	m := s.volumes
	m.volumesMu.Lock()
	defer m.volumesMu.Unlock()
	m.sizes.largestVolume = min(m.sizes.largestVolume, max(keep/4, 1)) // The open ones cannot leave.
	o := &Offloader{store: s, volumes: m, remote: s.remote, keep: keep, readBack: map[fileVersion]object{}, soundTables: map[fileVersion]bool{}, listings: rand.Uint64()}
	o.recallDoubts()
	return o
}

// Offloads reports whether the store has a bucket, and a format that may refer to one. Until then an Offloader must not be used.
func (s *Store) Offloads() bool {
	return s.remote != nil && s.committedFormat() >= bucketsSince
}

// Usage is in bytes of volumes.
type Usage struct {
	// Local is what is on the disk, Waiting the closed ones of those that the bucket lacks, and Uploaded what it has been given since the start.
	Local, Waiting, Uploaded int64
}

// Usage does not block. It may be as old as the latest upload, or the latest Move.
func (o *Offloader) Usage() Usage { return Usage{o.local.Load(), o.waiting.Load(), o.uploaded.Load()} }

// Move uploads some closed volumes, and removes some of the oldest from the disk, each just after it has read that back. It reports whether more are due.
//
// A start reads each table in replayed from the given row on. Volumes with such rows count as open, so that both the disk and a restored folder have them.
func (o *Offloader) Move(ctx context.Context, replayed ...Key) (more bool, _ error) {
	const atOnce = 4 * transfersAtOnce
	if err := o.recognizeBucket(ctx); err != nil {
		return false, err
	}
	due, err := o.due(replayed)
	if err != nil {
		return false, err
	}
	if !o.hasHeaders && slices.ContainsFunc(due, func(d dueVolume) bool { return d.last[Headers] > 0 }) {
		if err := o.volumes.takeBackHeaders(ctx); err != nil {
			return false, err
		}
		o.hasHeaders = true
	}
	var transfers errgroup.Group
	transfers.SetLimit(transfersAtOnce)
	for _, d := range due[:min(len(due), atOnce)] {
		transfers.Go(func() error {
			if err := o.move(ctx, d); err != nil {
				return fmt.Errorf("move %s: %w", d.name(), err)
			}
			return nil
		})
	}
	return len(due) > atOnce, transfers.Wait()
}

// A dueVolume is closed, so nothing changes it.
type dueVolume struct {
	*volume
	// upload is zero until the bucket has it.
	upload object
	leaves bool
}

func (o *Offloader) due(replayed []Key) (due []dueVolume, _ error) {
	closed, local := o.volumes.closedHistory()
	surplus, waiting := local-o.keep, int64(0)
	for _, v := range closed {
		if slices.ContainsFunc(replayed, func(first Key) bool { return v.last[first.Table] >= first.N }) {
			continue
		}
		upload, uploaded, err := o.volumes.uploadOf(v.number)
		if err != nil {
			return nil, err
		}
		if uploaded = uploaded && upload.size >= v.size; !uploaded {
			upload, waiting = object{}, waiting+v.size
		}
		if !uploaded || surplus > 0 || o.remote.isDoubted(upload) {
			due = append(due, dueVolume{v, upload, surplus > 0})
		}
		surplus -= v.size
	}
	o.local.Store(local)
	o.waiting.Store(waiting)
	return due, nil
}

func (o *Offloader) move(ctx context.Context, d dueVolume) error {
	m, isNew := o.volumes, d.upload == object{}
	holed := &holedVolume{volume: d.volume, file: bytes.NewReader(nil)}
	file, err := m.files.Open(m.files.PathJoin(m.dir, d.name()))
	if err == nil {
		defer file.Close()
		holed.file = file
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	content := io.NewSectionReader(holed, 0, d.size)
	if isNew {
		if d.upload, _, err = o.successorOf(ctx, holed, volumesFolder, d.size); err != nil {
			return err
		}
	}
	if err := o.remote.ensure(ctx, d.upload, content); err != nil {
		return err
	}
	if isNew {
		if err := errors.Join(o.store.Write([]Change{uploadRow(d.number, d.upload)}), o.store.Sync()); err != nil {
			return err
		}
		o.uploaded.Add(d.size)
		o.waiting.Add(-d.size)
	}
	if !d.leaves {
		return nil
	}
	o.local.Add(-d.size)
	return o.store.use("remove a volume", func() error { return m.drop(d.volume) })
}

// closedHistory returns the volumes that may leave the disk, the oldest first, and their size together with the open ones'.
// The addresses stay, since every start reads them.
func (m *mover) closedHistory() (closed []*volume, size int64) {
	m.volumesMu.Lock()
	defer m.volumesMu.Unlock()
	hasLater := map[series]bool{}
	for _, v := range slices.Backward(m.volumes) {
		if v.series == seriesOf[Addresses] || len(v.last) == 0 { // A crash can leave one without rows, which is about to be removed.
			continue
		}
		if hasLater[v.series] {
			closed = append(closed, v)
		}
		hasLater[v.series], size = true, size+v.size
	}
	slices.Reverse(closed)
	return closed, size
}

func (m *mover) drop(v *volume) error {
	m.volumesMu.Lock()
	m.volumes = slices.DeleteFunc(m.volumes, func(other *volume) bool { return other == v })
	m.volumesMu.Unlock()
	return m.remove(v)
}

// takeBackHeaders copies the headers that went to volumes before the store had a bucket into the database.
func (m *mover) takeBackHeaders(ctx context.Context) error {
	return m.each(Headers, Headers, func(key Key, row []byte) error {
		var value []byte
		p, err := chain.Decode[pointer](row)
		if err == nil {
			value, _ = p.follow(m.files, m.dir, key) // The Scrub finds any damage.
		}
		if value == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		return m.takeBack(key, p, value)
	})
}
