package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrel/chain"
)

// visitingName is the folder, in a data folder, that has another catalog's database while that is read.
const visitingName = "visiting"

// VisitOthers opens each folder that is saved in the bucket and may hold history which this one lacks, until visit returns false.
// Those are all but the earlier states of this folder, and of any that it has visited. Only their databases are downloaded.
// It belongs to one goroutine, and goes on after an error.
func (s *Store) VisitOthers(ctx context.Context, visit func(*Store) (goOn bool)) error {
	catalogs, failures, err := s.remote.readCatalogs(ctx)
	if err != nil {
		return err
	}
	dir, superseded := filepath.Join(filepath.Dir(s.volumes.dir), visitingName), map[chain.Hash]bool{}
	defer os.RemoveAll(dir)
	supersede := func(by *Store) {
		for _, sum := range by.ownCatalogs() {
			superseded[sum] = true
		}
	}
	supersede(s)
	for _, c := range catalogs {
		if superseded[c.name.sum] {
			continue
		}
		other, err := s.remote.openSaved(ctx, c, dir)
		if err != nil {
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
func (b *objects) openSaved(ctx context.Context, c *catalog, dir string) (*Store, error) {
	if err := cmp.Or(os.RemoveAll(dir), b.downloadFiles(ctx, c, dir, isOfDatabase)); err != nil {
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
