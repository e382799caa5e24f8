package client

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"kestrel/chain"
	"kestrel/internal/state/fsync"
)

// A TapStore keeps a till's taps until they are settled, and a declined one until a tap some minutes later. It must be safe for concurrent use.
type TapStore interface {
	// Save returns once the tap would survive a loss of power. It replaces any tap with that id.
	Save(id chain.ID, tap []byte) error
	Delete(id chain.ID) error
	// Load returns all taps. One that cannot be read is given as empty, so that the others are still finished.
	Load() (map[chain.ID][]byte, error)
}

// A TapFolder is a [TapStore] with a file for each tap. Load makes the folder, and ignores other files.
type TapFolder string

const tapSuffix = ".tap"

func (f TapFolder) path(id chain.ID) string { return filepath.Join(string(f), id.String()+tapSuffix) }

// Save implements [TapStore].
func (f TapFolder) Save(id chain.ID, tap []byte) error { return fsync.Replace(f.path(id), tap) }

// Delete implements [TapStore].
func (f TapFolder) Delete(id chain.ID) error { return os.Remove(f.path(id)) }

// Load implements [TapStore].
func (f TapFolder) Load() (map[chain.ID][]byte, error) {
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return nil, err
	}
	if err := fsync.Folder(filepath.Dir(filepath.Clean(string(f)))); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(string(f))
	if err != nil {
		return nil, err
	}
	taps := map[chain.ID][]byte{}
	for _, entry := range entries {
		var id chain.ID
		if name, ok := strings.CutSuffix(entry.Name(), tapSuffix); !ok || id.UnmarshalText([]byte(name)) != nil {
			continue
		}
		if text, err := os.ReadFile(f.path(id)); err == nil {
			taps[id] = text
		} else if !errors.Is(err, fs.ErrNotExist) { // Another till may have settled it.
			taps[id] = nil
		}
	}
	return taps, nil
}
