package keyfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"kestrel/chain"
	"kestrel/internal/state/fsync"
)

// A Birth is a hidden file that is made beside a new key, and lists the chains on which that has been a validator.
// A copy of the key has none, and so cannot pass for one that has never voted. An anchor that was made with its key does the same job.
type Birth struct{ path string }

// BirthOf returns that of the key at a path, whether or not it exists. It goes by the key, whose file may be renamed.
func BirthOf(path string, key chain.PublicKey) Birth {
	return Birth{filepath.Join(Folder(path), fmt.Sprintf(".%x.birth", key[:8]))}
}

// Create says that the key has just been made.
func (b Birth) Create() error { return fsync.Create(b.path, nil) }

// NewTo reports whether the key is known never to have voted on a chain. A file that cannot be written shows nothing, since no vote could have been noted.
func (b Birth) NewTo(id chain.Hash) bool {
	file, listed, err := b.open(id)
	if err != nil {
		return false
	}
	defer file.Close()
	return !listed
}

// Check fails if the file exists, and a vote on a chain could not be noted in it.
func (b Birth) Check(id chain.Hash) error {
	file, _, err := b.open(id)
	if err != nil {
		return b.unlessNeedless(err, id)
	}
	return file.Close()
}

// unlessNeedless drops a failure to write if there is no file, or it lists the chain already.
func (b Birth) unlessNeedless(failure error, id chain.Hash) error {
	if text, err := os.ReadFile(b.path); errors.Is(err, fs.ErrNotExist) || strings.Contains(string(text), id.String()) {
		return nil
	}
	return failure
}

// Note durably says that the key may vote on a chain from now on. If it fails, the key must not vote.
func (b Birth) Note(id chain.Hash) error {
	file, listed, err := b.open(id)
	if err != nil {
		return b.unlessNeedless(err, id)
	}
	defer file.Close()
	if !listed {
		_, err = fmt.Fprintln(file, id)
	}
	if errors.Join(err, file.Sync()) != nil { // A full disk still lets us delete.
		return errors.Join(os.Remove(b.path), fsync.Folder(filepath.Dir(b.path)))
	}
	return nil
}

func (b Birth) open(id chain.Hash) (file *os.File, listed bool, err error) {
	if file, err = os.OpenFile(b.path, os.O_RDWR|os.O_APPEND, 0); err != nil {
		return nil, false, err
	}
	text, err := io.ReadAll(file)
	if err != nil {
		return nil, false, errors.Join(err, file.Close())
	}
	return file, strings.Contains(string(text), id.String()), nil
}
