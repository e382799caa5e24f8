package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrel/chain"
)

// visitingName is the folder, in a data folder, that has another catalog's database while that is read.
const visitingName = "visiting"

// CheckCatalogs fails unless the bucket has a catalog of this chain. One that has none may be the wrong bucket.
func (s *Store) CheckCatalogs(ctx context.Context) error {
	listed, err := s.remote.list(ctx, catalogsFolder)
	if err == nil && len(listed) == 0 {
		return errors.New("it has no catalog of this chain")
	}
	return err
}

// VisitOthers opens each folder that is saved in the bucket and may hold history which this one lacks, until visit returns false.
// Unless earlier is set, it leaves out the earlier states of this folder, and of any that it has visited. Those can only have rows that were damaged since.
// Only their databases are downloaded.
// It belongs to one goroutine, and goes on after an error.
func (s *Store) VisitOthers(ctx context.Context, earlier bool, visit func(*Store) (goOn bool)) error {
	return s.VisitOthersIn(ctx, filepath.Join(filepath.Dir(s.volumes.dir), visitingName), earlier, visit)
}

// VisitOthersIn is VisitOthers for a store that may be read-only. The databases go to a folder which it removes afterwards.
func (s *Store) VisitOthersIn(ctx context.Context, dir string, earlier bool, visit func(*Store) (goOn bool)) error {
	defer os.RemoveAll(dir)
	catalogs, wrong, err := s.remote.readCatalogs(ctx)
	if err != nil {
		return err
	}
	superseded := map[chain.Hash]bool{}
	supersede := func(by *Store) {
		for _, sum := range by.ownCatalogs() {
			superseded[sum] = true
		}
	}
	supersede(s)
	failures := slices.Collect(maps.Values(wrong))
	var present []catalogEntry
	for _, c := range catalogs {
		if superseded[c.name.sum] && !earlier {
			continue
		}
		other, err := s.remote.openSaved(ctx, c, dir, present)
		if present = c.Files; err != nil {
			present = nil
			failures = append(failures, fmt.Errorf("%s: %w", c.name.name(), err))
			continue
		}
		goOn := other.Tolerate(func(error) {}) != nil || visit(other)
		supersede(other) // One that has failed names none.
		if failures = append(failures, other.Err(), other.Close()); !goOn {
			break
		}
	}
	return errors.Join(failures...)
}

// openSaved downloads a catalog's database, and opens that read-only. The values in volumes come from the bucket.
// The folder may hold the database of another catalog, whose files are present.
func (b *objects) openSaved(ctx context.Context, c *catalog, dir string, present []catalogEntry) (*Store, error) {
	var err error
	if present == nil {
		err = os.RemoveAll(dir)
	}
	kept := map[string]bool{}
	for _, file := range present {
		if !isOfDatabase(file.Path) {
			continue
		}
		if kept[file.Path] = slices.Contains(c.Files, file); !kept[file.Path] {
			err = cmp.Or(err, os.Remove(filepath.Join(dir, file.Path)))
		}
	}
	if err := cmp.Or(err, b.downloadFiles(ctx, c, dir, func(name string) bool { return isOfDatabase(name) && !kept[name] })); err != nil {
		return nil, err
	}
	return b.openCopy(c, dir)
}

func (b *objects) openCopy(c *catalog, dir string) (*Store, error) {
	f, err := openFolder(dir, vfs.Default, usualSizes, true, io.NopCloser(nil))
	if err != nil {
		return nil, err
	}
	s := New(readOnlyFolder{f})
	if err := f.checkBatches(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.useObjects(&objects{bucket: b.bucket, root: b.root})
	s.remote.copies.set(c)
	return s, nil
}
