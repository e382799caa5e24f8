package fsync

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Create saves a new file that only its owner can read, or fails with fs.ErrExist. The file gets
// its name only once it is whole, so neither another process nor a crash can find it half made.
func Create(path string, contents []byte) error {
	dir := filepath.Dir(path)
	draft := filepath.Join(dir, ".draft-"+rand.Text())
	err := write(draft, contents)
	if failure, ok := errors.AsType[*fs.PathError](err); ok {
		failure.Path = path
	}
	if err != nil {
		return err
	}
	// Unlike a rename, a link never replaces a file. A file system without links, such as FAT, gets the file written in place.
	if err = os.Link(draft, path); errors.Is(err, fs.ErrExist) {
		err = &fs.PathError{Op: "create", Path: path, Err: errors.Unwrap(err)}
	} else if err != nil {
		err = write(path, contents)
	}
	return errors.Join(err, os.Remove(draft), Folder(dir))
}

// Replace is like Create, but takes the place of any file that is there. After a crash the path has one of the two, whole.
func Replace(path string, contents []byte) error {
	dir := filepath.Dir(path)
	draft := filepath.Join(dir, ".draft-"+rand.Text())
	if err := write(draft, contents); err != nil {
		return err
	}
	if err := os.Rename(draft, path); err != nil {
		return errors.Join(err, os.Remove(draft))
	}
	return Folder(dir)
}

// write leaves no file behind if it fails.
func write(path string, contents []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(contents)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		_ = os.Remove(path)
	}
	return err
}
