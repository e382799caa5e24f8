package validator

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"

	"kestrel/internal/state/fsync"
	"kestrel/internal/state/store"
)

// A validator without an anchor keeps its note beside an empty disk, since the note is in record-dir. It does so beside a backup too,
// if that was taken during its present tenure: on this host, and since its disk was last retired. Any other backup says that the key has been elsewhere.
// So does any on a host that has just booted: that may have been dead, and so left without being retired.

// tenureFile is in the data folder of such a validator.
const tenureFile = "tenure"

// A tenure is the contents of tenureFile. It lasts for as long as the file Record, in record-dir, holds the Name.
type tenure struct{ Record, Name string }

// Backup copies the data folder of any node, which may be running. The copy is a retired disk, so no marker can make a validator take it for current.
func Backup(ctx context.Context, data, to string, bytesPerSecond uint64) (size int64, _ error) {
	var taken tenure
	if !isRetired(data) {
		_ = readJSON(filepath.Join(data, tenureFile), &taken) // Without one, the backup costs the note.
	}
	finish := func(dir string) error {
		return store.WhileClosed(dir, func() error { return os.WriteFile(filepath.Join(dir, retiredFile), []byte(taken.Name), 0o644) })
	}
	return store.Backup{From: data, To: to, BytesPerSecond: bytesPerSecond, Finish: finish}.Run(ctx)
}

// endTenure tells a folder's host that the key may leave it, whatever disk it comes back with.
func endTenure(data string) error {
	var ending tenure
	_ = readJSON(filepath.Join(data, tenureFile), &ending)                                    // Without it, no backup has been given a name.
	if name, _ := os.ReadFile(ending.Record); len(name) == 0 || string(name) != ending.Name { // It has ended, or the disk is on another host now.
		return nil
	}
	return fsync.Replace(ending.Record, nil)
}

func (n *node) tenurePath() string { return recordPath(n.RecordPrefix, n.Genesis.Network.ID, "tenure") }

// mayHaveMoved reports whether the disk or the host says that the key may have run on another host since it last did here.
func (n *node) mayHaveMoved() bool {
	name, err := os.ReadFile(n.tenurePath())
	if err == nil && len(name) == 0 {
		return true
	}
	taken, _ := os.ReadFile(filepath.Join(n.Data, retiredFile))
	return isRetired(n.Data) && (err != nil || string(taken) != string(name) || n.lastMarker() == nil)
}

// keepTenure begins a new one if the key may have moved. The note must have been saved as partial by then.
// A folder that cannot be written is reported elsewhere, and its backups then cost the note.
func (n *node) keepTenure(moved bool) {
	path, listed := n.tenurePath(), filepath.Join(n.Data, tenureFile)
	if path == "" || n.anchor != nil {
		_, _ = os.Remove(path), os.Remove(listed)
		return
	}
	name, _ := os.ReadFile(path)
	path, err := filepath.Abs(path)
	if err == nil && (moved || len(name) == 0) {
		name = []byte(rand.Text())
		err = fsync.Replace(path, name)
	}
	if err != nil || writeJSON(listed, tenure{path, string(name)}) != nil {
		_ = os.Remove(listed)
	}
}
