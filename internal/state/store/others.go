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
	"kestrel/internal/state/bucket"
)

// visitingName is the folder, in a data folder, that has another catalog's database while that is read.
const visitingName = "visiting"

// VisitOthers opens each folder that is saved in the bucket and may hold history which this one lacks, until visit returns false.
// Unless earlier is set, it leaves out the earlier states of this folder, and of any that it has visited. Those can only have rows that were damaged since.
// It belongs to one goroutine, and goes on after an error.
func (s *Store) VisitOthers(ctx context.Context, earlier bool, visit func(*Store) (goOn bool)) error {
	saves, err := s.OtherSaves(ctx, filepath.Join(filepath.Dir(s.volumes.dir), visitingName))
	if err != nil {
		return err
	}
	defer saves.Close()
	return saves.visit(ctx, earlier, func(other *Saved) bool { return visit(other.Store) })
}

// Saves are the folders that a bucket had of one chain at some moment. It opens one at a time, and downloads only its database.
type Saves struct {
	*objects
	// sound and wrong are as readCatalogs returns them.
	sound []*catalog
	wrong map[chain.Hash]error
	// own are the catalogs that the folder which asks has no use for.
	own []chain.Hash
	// dir has the database of the catalog with the present files.
	dir     string
	present []catalogEntry
}

// OpenSaves reads a bucket's catalogs. The databases go to a folder which Close removes.
func OpenSaves(ctx context.Context, from bucket.Bucket, chainID chain.Hash, dir string) (*Saves, error) {
	return newObjects(from, chainID).openSaves(ctx, dir, nil)
}

// OtherSaves is OpenSaves for the store's bucket, without the folder's own earlier states, and without the catalogs that it is given.
func (s *Store) OtherSaves(ctx context.Context, dir string, without ...chain.Hash) (*Saves, error) {
	return s.remote.openSaves(ctx, dir, append(s.ownCatalogs(), without...))
}

func (b *objects) openSaves(ctx context.Context, dir string, own []chain.Hash) (*Saves, error) {
	sound, wrong, err := b.readCatalogs(ctx)
	return &Saves{objects: b, sound: sound, wrong: wrong, own: own, dir: dir}, err
}

// Close removes what was downloaded.
func (s *Saves) Close() { _ = os.RemoveAll(s.dir) } // The next download begins by trying again.

// IsEmpty reports whether the bucket has no catalog of this chain. It may then be the wrong bucket.
func (s *Saves) IsEmpty() bool { return len(s.sound)+len(s.wrong) == 0 }

// A Saved is one of those folders, open for reading.
type Saved struct {
	*Store
	// Name is that of its catalog in the bucket.
	Name string
	// Catalogs has the hashes of that catalog, and of the folder's earlier ones.
	Catalogs []chain.Hash
}

// Visit opens the latest sound state of each folder, the one with the most blocks first, until visit returns false. It goes on after an error.
func (s *Saves) Visit(ctx context.Context, visit func(*Saved) (goOn bool)) error {
	return s.visit(ctx, false, visit)
}

func (s *Saves) visit(ctx context.Context, earlier bool, visit func(*Saved) (goOn bool)) error {
	superseded, failures := slices.Clone(s.own), slices.Collect(maps.Values(s.wrong))
	for _, c := range s.sound {
		if !earlier && slices.Contains(superseded, c.name.sum) {
			continue
		}
		other, err := s.open(ctx, c)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", c.name.name(), err))
			continue
		}
		goOn := other.Tolerate(func(error) {}) != nil || visit(&Saved{other, c.name.name(), append(other.ownCatalogs(), c.name.sum)})
		superseded = append(superseded, other.ownCatalogs()...) // One that has failed names none.
		if failures = append(failures, other.Err(), other.Close()); !goOn {
			break
		}
	}
	return errors.Join(failures...)
}

func (s *Saves) open(ctx context.Context, c *catalog) (*Store, error) {
	opened, err := s.openSaved(ctx, c, s.dir, s.present)
	if s.present = c.Files; err != nil {
		s.present = nil
	}
	return opened, err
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
