package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"kestrel/chain"
	"kestrel/internal/state/bucket"
	"kestrel/internal/state/fsync"
)

// restoringName is the folder, in a data folder, where Restore gathers the files.
const restoringName = "restoring"

// ErrUnwanted is what a check returns to have Restore leave the folder empty. The catalogs with fewer blocks may be earlier states of the same folder.
var ErrUnwanted = errors.New("the bucket's latest save is of no use")

// A Refill says what Restore has done.
type Refill struct {
	// Restored is false if the folder was left as it was.
	Restored bool
	// PassedOver says what is wrong with each catalog that could not be used, unless the chosen one had replaced it.
	PassedOver []error
}

// A Chooser returns the catalogs that are of a side of a fork which must not be restored.
type Chooser func(*Saves) (unwanted []chain.Hash, _ error)

// Restore fills a data folder that holds nothing from the catalog with the most blocks that the chooser leaves, if the bucket has any of this chain.
// The chooser may be nil. The closed volumes stay in the bucket.
//
// It passes over a catalog whose objects are wrong, or in which it or the caller's checks find damage. VisitOthers still finds the history of those.
// So if no catalog is left, the folder may stay empty, provided that one's database is sound. After any other failure a later call may do better.
func Restore(ctx context.Context, dir string, chainID chain.Hash, from bucket.Bucket, choose Chooser, checks ...func(*Store) error) (refill Refill, err error) {
	if holdsData(vfs.Default, dir) {
		return refill, nil
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return refill, err
	}
	lock, err := lockFolder(dir)
	if err != nil {
		return refill, err
	}
	defer lock.Close()
	draft := filepath.Join(dir, restoringName)
	defer os.RemoveAll(draft)
	source, err := OpenSaves(ctx, from, chainID, draft)
	var unwanted []chain.Hash
	if err == nil && choose != nil {
		unwanted, err = choose(source)
	}
	if err != nil {
		return refill, err
	}
	wrong := source.wrong
	defer func() { refill.PassedOver = slices.AppendSeq(refill.PassedOver, maps.Values(wrong)) }()
	checks = append(slices.Clip(checks), func(chosen *Store) error {
		for _, replaced := range chosen.ownCatalogs() {
			delete(wrong, replaced)
		}
		return nil
	})
	searchable := false
	for _, c := range source.sound {
		if slices.Contains(unwanted, c.name.sum) {
			searchable = true
			continue
		}
		if err = source.downloadDatabase(ctx, c); err == nil {
			searchable, err = true, source.downloadRest(ctx, c, draft, checks)
		}
		if refill.Restored = err == nil; refill.Restored {
			return refill, moveData(draft, dir)
		} else if errors.Is(err, ErrUnwanted) {
			break
		}
		failure := fmt.Errorf("%s: %s", c.name.name(), nameFullDisk(err).Error()) // No caller must take it for damage to the folder.
		if !IsDamage(err) {
			return refill, failure
		}
		refill.PassedOver = append(refill.PassedOver, failure)
	}
	if searchable {
		return refill, nil
	}
	return refill, cmp.Or(slices.AppendSeq(refill.PassedOver, maps.Values(wrong))...)
}

// IsDamage reports whether an error from a saved folder will last. After any other, a later try may do better.
func IsDamage(err error) bool {
	return !errors.Is(err, ErrUnavailable) && (errors.Is(err, ErrCorrupt) || isWrong(err))
}

// CheckRefill restores a folder in a temporary place, and fails unless the bucket's first choice of catalog serves.
// The error wraps ErrCorrupt if the bucket has answered with damage.
func CheckRefill(ctx context.Context, chainID chain.Hash, from bucket.Bucket, checks ...func(*Store) error) error {
	dir, err := os.MkdirTemp("", "kestrel-refill-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	switch refill, err := Restore(ctx, dir, chainID, from, nil, checks...); {
	case len(refill.PassedOver) > 0:
		return fmt.Errorf("%w: in the bucket: %w", ErrCorrupt, refill.PassedOver[0])
	case err != nil:
		return fmt.Errorf("try a refill from the bucket in %s: %w", dir, err)
	case !refill.Restored:
		return errors.New("the bucket has no catalog of this chain, and so cannot refill a disk")
	}
	return nil
}

// CheckLocalUploads reads the objects of the volumes that are still on the disk, which no reading of rows would touch. It is for a read-only store with a bucket.
func (s *Store) CheckLocalUploads(ctx context.Context) error {
	f, ok := s.engine.(readOnlyFolder)
	if !ok {
		return errNotScannable
	}
	names, err := f.files.List(f.mover.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	transfers, ctx := errgroup.WithContext(ctx)
	transfers.SetLimit(transfersAtOnce)
	for _, name := range names {
		if v, ok := parseVolumeName(name); ok {
			transfers.Go(func() error {
				upload, uploaded, err := f.uploadOf(v.number)
				if !uploaded {
					return err
				}
				if err = s.remote.download(ctx, io.Discard, upload); isWrong(err) {
					return fmt.Errorf("%w: in the bucket: %w", ErrCorrupt, err)
				}
				return err
			})
		}
	}
	return transfers.Wait()
}

func isOfDatabase(name string) bool { return path.Dir(name) == rowsName }

func (s *Saves) downloadDatabase(ctx context.Context, c *catalog) error {
	opened, err := s.open(ctx, c)
	if s.present = nil; err != nil { // The rest of the folder is about to join it.
		return err
	}
	return cmp.Or(opened.Scan(false), opened.Close())
}

func (b *objects) downloadRest(ctx context.Context, c *catalog, dir string, checks []func(*Store) error) error {
	if err := b.downloadFiles(ctx, c, dir, func(name string) bool { return !isOfDatabase(name) }); err != nil {
		return err
	}
	if err := sealCopy(dir); err != nil {
		return err
	}
	s, err := b.openCopy(c, dir)
	if err != nil {
		return err
	}
	for i := 0; i < len(checks) && err == nil; i++ {
		err = checks[i](s)
	}
	return cmp.Or(err, s.Close())
}

func (b *objects) downloadFiles(ctx context.Context, c *catalog, dir string, wanted func(path string) bool) error {
	transfers, ctx := errgroup.WithContext(ctx)
	transfers.SetLimit(transfersAtOnce)
	for _, file := range c.Files {
		if wanted(file.Path) {
			transfers.Go(func() error {
				return writeCopy(dir, file.Path, func(w io.Writer) error { return b.download(ctx, w, file.object()) })
			})
		}
	}
	return transfers.Wait()
}

// moveData moves the rows last. If a crash comes before, the next start sets the rest aside.
func moveData(from, to string) error {
	if err := os.RemoveAll(filepath.Join(to, rowsName)); err != nil { // A first start may have been cut short.
		return err
	}
	for _, name := range []string{checkpointsName, volumesName, rowsName} {
		_ = os.Remove(filepath.Join(to, name)) // If that is not empty, the next step fails.
		if err := os.Rename(filepath.Join(from, name), filepath.Join(to, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := fsync.Folder(to); err != nil {
			return err
		}
	}
	return nil
}
