package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"kestrel/chain"
	"kestrel/internal/state/bucket"
)

var (
	// ErrUnavailable is about a row that is held, and worth asking for again. It is neither damage nor an ErrNotHeld.
	ErrUnavailable = errors.New("this part of the history is in an object store, which cannot be read just now")
	// ErrNeedsBucket means that UseBucket has not been called for a folder that has used one.
	ErrNeedsBucket = errors.New("the data folder keeps its history in a bucket: name that with --bucket")
)

// largestObject is the size at which a volume is closed, in a store that has a bucket.
const largestObject = 256 << 20

// A remote is the bucket of an open data folder.
type remote struct {
	*objects
	chunks *chunkCache
	// strict makes a wrong object count as ErrCorrupt. A node must not give up its folder on a bucket's word.
	strict bool
	// serving says that clients wait for the reads, and hold places meanwhile that others need.
	serving bool
	copies  savedCopies

	// savedMu is held for reading while saved is in use.
	savedMu sync.RWMutex
	saved   *savedFolder
}

// A savedFolder is what the latest catalog is known to hold.
type savedFolder struct {
	rows  *pebble.Snapshot
	files map[string]object
}

// UseBucket lets a data folder read the volumes that an Offloader has moved. It must be called before the store is written to or shared.
func (s *Store) UseBucket(b bucket.Bucket, chainID chain.Hash) { s.useObjects(newObjects(b, chainID)) }

// HasBucket reports whether UseBucket has been called.
func (s *Store) HasBucket() bool { return s.remote != nil }

func (s *Store) useObjects(objects *objects) {
	m := s.volumes
	examined, readOnly := s.engine.(readOnlyFolder)
	if readOnly {
		m = examined.mover
	}
	m.volumesMu.Lock()
	defer m.volumesMu.Unlock()
	s.remote = &remote{objects: objects, chunks: newChunkCache(objects), strict: readOnly, copies: savedCopies{listing: make(chan struct{}, 1)}}
	m.remote.Store(s.remote)
	m.sizes.largestVolume = min(m.sizes.largestVolume, largestObject)
}

// NeedsBucket reports whether the folder has ever written to one.
func (s *Store) NeedsBucket() bool { return s.HasRows(uploads) }

// staysInDatabase keeps the headers out of a bucket. They are few, and every search goes through them.
func (m *mover) staysInDatabase(t Table) bool { return t == Headers && m.remote.Load() != nil }

func uploadRow(volume uint32, o object) Change {
	return Change{Key: Key{Table: uploads, N: uint64(volume)}, Value: binary.BigEndian.AppendUint64(o.sum[:], uint64(o.size))}
}

// uploadOf returns the object that holds a volume, if there is one.
func (d *database) uploadOf(volume uint32) (o object, ok bool, _ error) {
	row, err := d.Get(Key{Table: uploads, N: uint64(volume)})
	if row == nil {
		return o, false, err
	}
	o, err = decodeUpload(row)
	return o, err == nil, err
}

func decodeUpload(row []byte) (o object, _ error) {
	fields := chain.NewDecoder(row)
	fields.Fill(o.sum[:])
	o.folder, o.size = volumesFolder, int64(fields.Uint64())
	if err := fields.Finish(); err != nil {
		return o, nameDamage(err)
	}
	return o, nil
}

// follow reads a row's value from the disk, or else from the bucket.
func (m *mover) follow(p *pointer, key Key) ([]byte, error) {
	value, failure := p.follow(m.files, m.dir, key)
	if failure == nil {
		return value, nil
	}
	o, uploaded, err := m.uploadOf(p.volume)
	switch r := m.remote.Load(); {
	case err != nil:
		return nil, err
	case uploaded && r == nil:
		return nil, ErrNeedsBucket
	case uploaded:
		return r.read(o, p, key, r.serving)
	case r != nil:
		if value, err = r.readCopy(p, key, r.serving); value != nil {
			return value, nil
		}
	}
	return nil, cmp.Or(err, failure)
}

func (r *remote) read(o object, p *pointer, key Key, hurried bool) ([]byte, error) {
	value := make([]byte, p.size)
	_, err := chunkReader{r.chunks, o, hurried}.ReadAt(value, p.offset)
	if errors.Is(err, io.EOF) && p.offset+int64(p.size) > o.size || err == nil && checksum(key, value) != p.sum {
		err = fmt.Errorf("read byte %d of %s from the bucket: %w", p.offset, o.name(), errWrongBytes)
	}
	switch {
	case err == nil:
		return value, nil
	case !isWrong(err):
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	case r.strict:
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	r.chunks.forget(o)
	r.doubted.Store(o, true)
	return nil, err
}

func (m *mover) browseBucket(p *pointer, read func(*io.SectionReader)) {
	if r := m.remote.Load(); r != nil {
		if o, uploaded, _ := m.uploadOf(p.volume); uploaded { // Get meets any error.
			read(io.NewSectionReader(chunkReader{r.chunks, o, r.serving}, p.offset, int64(p.size)))
		}
	}
}

// isOnlyInBucket reports whether a volume has left the disk, and nothing is known against its object.
func (m *mover) isOnlyInBucket(s series, volume uint32) bool {
	r := m.remote.Load()
	if r == nil {
		return false
	}
	if _, err := m.files.Stat(m.files.PathJoin(m.dir, volumeName(s, volume))); !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	o, uploaded, _ := m.uploadOf(volume) // Get meets any error.
	return uploaded && !r.isDoubted(o)
}

// rereadSaved returns a row as a folder that was restored from the bucket would have it, or ErrUnavailable if that would lack it.
func (s *Store) rereadSaved(key Key) (value []byte, _ error) {
	absent := false
	err := s.use("read", func() error {
		row, err := s.database.Get(key)
		if absent = row == nil; !absent {
			value = s.remote.readSaved(s.database, key)
		}
		return err
	})
	if err == nil && value == nil && !absent {
		err = ErrUnavailable
	}
	return value, err
}

// readSaved returns nil whatever goes wrong. The Offloader mends the bucket, and the Scrub finds damage on the disk.
func (r *remote) readSaved(d *database, key Key) []byte {
	row, files := r.savedRow(key)
	if len(row) > 0 && row[0] == valueFollows {
		return row[1:]
	}
	p, err := chain.Decode[pointer](row)
	if err != nil {
		return nil
	}
	o, ok := files[path.Join(volumesName, volumeName(seriesOf[key.Table], p.volume))]
	if !ok {
		o, _, _ = d.uploadOf(p.volume)
	}
	value, _ := r.read(o, p, key, false)
	return value
}

func (r *remote) savedRow(key Key) (row []byte, files map[string]object) {
	r.savedMu.RLock()
	defer r.savedMu.RUnlock()
	if r.saved == nil {
		return nil, nil
	}
	row, _ = readRow(r.saved.rows, key)
	return row, r.saved.files
}

func (r *remote) setSaved(saved *savedFolder) {
	r.savedMu.Lock()
	defer r.savedMu.Unlock()
	if r.saved != nil {
		_ = r.saved.rows.Close() // It cannot fail.
	}
	r.saved = saved
}
