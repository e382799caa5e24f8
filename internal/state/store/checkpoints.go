package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrel/internal/state/fsync"
)

// bytesPerSync keeps a large file from reaching the disk all at once, in the way of the syncs that votes wait for.
const bytesPerSync = 1 << 20

// draftName is that of a checkpoint or a segment while it is being written.
const draftName = "draft"

// Content writes a checkpoint's bytes, so that they need never be in memory all at once.
type Content func(io.Writer) error

// Bytes is the content of a checkpoint that is in memory already.
func Bytes(data []byte) Content {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

// checkpointFolder keeps each checkpoint in a file that is named after its seq.
// In the database, tens of megabytes at once would stall the batches that votes wait for.
type checkpointFolder struct {
	dir string
	// These guard the one draft of a checkpoint, and that of a segment. With a fixed name, crashes cannot pile drafts up.
	draftMu, segmentMu sync.Mutex
	pinned             pinnedSegments
}

func (f *checkpointFolder) path(seq uint64) string {
	return filepath.Join(f.dir, fmt.Sprintf("%020d", seq))
}

func (f *checkpointFolder) WriteCheckpoint(seq uint64, content Content) error {
	f.draftMu.Lock()
	defer f.draftMu.Unlock()
	draft := filepath.Join(f.dir, draftName)
	if err := writeSynced(draft, content); err != nil {
		return err
	}
	if _, err := os.Stat(f.segmentPath(".")); err == nil { // The names of its segments must not be lost if its own is kept.
		if err := cmp.Or(fsync.Folder(f.segmentPath(".")), fsync.Folder(f.dir)); err != nil {
			return err
		}
	}
	if err := os.Rename(draft, f.path(seq)); err != nil {
		return err
	}
	return fsync.Folder(f.dir)
}

func writeSynced(path string, content Content) error {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	syncing := vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	return errors.Join(content(syncing), syncing.Sync(), syncing.Close())
}

func (f *checkpointFolder) ReadCheckpoint(seq uint64, offset, limit int) ([]byte, error) {
	return readPart(f.path(seq), offset, limit)
}

func readPart(path string, offset, limit int) ([]byte, error) {
	file, err := vfs.Default.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || int64(offset) >= info.Size() {
		return nil, err
	}
	data := make([]byte, min(limit, int(info.Size())-offset))
	_, err = file.ReadAt(data, int64(offset))
	return data, err
}

func (f *checkpointFolder) Checkpoints() ([]Checkpoint, error) {
	entries, err := os.ReadDir(f.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // A backup may leave out an empty folder.
		return nil, err
	}
	var list []Checkpoint
	for _, entry := range entries {
		seq, err := strconv.ParseUint(entry.Name(), 10, 64)
		if err != nil {
			continue
		}
		info, err := entry.Info()
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		list = append(list, Checkpoint{Seq: seq, Size: int(info.Size())})
	}
	return list, nil
}

func (f *checkpointFolder) RemoveCheckpoint(seq uint64) error { return os.RemoveAll(f.path(seq)) }
