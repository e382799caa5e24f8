package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"kestrel/internal/state/fsync"
)

// A Backup copies a data folder, whether or not a node is running on it.
type Backup struct {
	// To must not exist. It appears once the copy is whole and durable.
	From, To string
	// BytesPerSecond leaves the rest of the disk's time to the node. Zero is no limit.
	BytesPerSecond uint64
	// Finish, if not nil, may add to the copy before that gets its name.
	Finish func(dir string) error
}

// Run makes the copy, and returns its size. It changes nothing in the original.
func (b Backup) Run(ctx context.Context) (size int64, err error) {
	to := filepath.Clean(b.To)
	if _, err := os.Lstat(to); !errors.Is(err, fs.ErrNotExist) {
		return 0, cmp.Or(err, fmt.Errorf("%s exists, and a backup needs a new folder", to))
	}
	if err := checkDataFolder(b.From); err != nil {
		return 0, err
	}
	draft, err := os.MkdirTemp(filepath.Dir(to), filepath.Base(to)+".unfinished-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(draft)
	if size, err = b.copyTo(ctx, draft); err != nil {
		return 0, err
	}
	if err = sealCopy(draft); err == nil && b.Finish != nil {
		err = b.Finish(draft)
	}
	if err != nil {
		return 0, err
	}
	return size, cmp.Or(os.Rename(draft, to), fsync.Folder(filepath.Dir(to)))
}

func (b Backup) copyTo(ctx context.Context, dir string) (size int64, _ error) {
	files, err := captureFolder(ctx, b.From, nil)
	if err != nil {
		return 0, err
	}
	defer files.close()
	return b.copyFiles(ctx, files, dir)
}

func (b Backup) copyFiles(ctx context.Context, files capture, dir string) (size int64, _ error) {
	var holed []*holedVolume
	pace := rate.NewLimiter(cmp.Or(rate.Limit(b.BytesPerSecond), rate.Inf), bytesPerSync)
	for _, file := range files {
		if v, ok := volumeAt(file.path); ok {
			holed = append(holed, &holedVolume{volume: v, file: file.content})
			file.content = holed[len(holed)-1]
		}
		err := writeCopy(dir, file.path, func(w io.Writer) (err error) {
			for from, left := file.reader(), file.size; left > 0 && err == nil; left -= bytesPerSync {
				if err = pace.WaitN(ctx, int(min(left, bytesPerSync))); err == nil {
					_, err = io.CopyN(w, from, min(left, bytesPerSync))
				}
			}
			return err
		})
		if err != nil {
			return 0, fmt.Errorf("copy %s: %w", file.path, err)
		}
		size += file.size
	}
	return size, checkCopiedHoles(ctx, dir, slices.DeleteFunc(holed, func(v *holedVolume) bool { return v.holes == nil }))
}

// checkCopiedHoles fails if a copy lacks rows that the original does not list as damaged.
func checkCopiedHoles(ctx context.Context, dir string, volumes []*holedVolume) error {
	if len(volumes) == 0 {
		return nil
	}
	f, err := openFolder(dir, vfs.Default, usualSizes, true, io.NopCloser(nil))
	if err != nil {
		return err
	}
	s := New(readOnlyFolder{f})
	err = s.Tolerate(func(error) {})
	for _, v := range volumes {
		err = cmp.Or(err, v.checkHoles(ctx, f.mover, func(key Key) bool { return s.IsDamaged(key.Table, key.N) }))
	}
	return cmp.Or(err, s.Close())
}

func writeCopy(dir, name string, content Content) error {
	path := filepath.Join(dir, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return writeSynced(path, content)
}

// sealCopy reads the database of a copied capture, and makes the folder like one that was closed cleanly.
func sealCopy(dir string) error {
	f, err := openFolder(dir, vfs.Default, usualSizes, true, io.NopCloser(nil))
	if err != nil {
		return err
	}
	s := New(readOnlyFolder{f})
	if err := cmp.Or(f.checkBatches(), f.checkVolumes(), s.Scan(false), s.Close()); err != nil {
		return err
	}
	return cmp.Or(writeSynced(f.seal, Bytes(fmt.Appendln(nil, f.batch))), syncAll(vfs.Default, dir))
}
