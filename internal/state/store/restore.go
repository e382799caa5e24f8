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

// Restore fills a data folder that holds nothing from the catalog with the most blocks, if the bucket has any of this chain. The closed volumes stay there.
// It passes over a catalog only if its database was damaged before it was saved. After any other failure a later call may get the whole history.
func Restore(ctx context.Context, dir string, chainID chain.Hash, from bucket.Bucket) (restored bool, err error) {
	if holdsData(vfs.Default, dir) {
		return false, nil
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return false, err
	}
	lock, err := lockFolder(dir)
	if err != nil {
		return false, err
	}
	defer lock.Close()
	source, draft := newObjects(from, chainID), filepath.Join(dir, restoringName)
	defer os.RemoveAll(draft)
	ranked, catalogs, err := source.rankCatalogs(ctx)
	for _, name := range ranked {
		if err = source.downloadFolder(ctx, catalogs[name], draft); err == nil {
			return true, moveData(draft, dir)
		}
		damaged := errors.Is(err, ErrCorrupt)
		if err = fmt.Errorf("%s: %s", name.name(), nameFullDisk(err).Error()); !damaged { // No caller must take it for damage to the folder.
			break
		}
	}
	return false, err
}

// rankCatalogs returns the best first.
func (b *objects) rankCatalogs(ctx context.Context) ([]object, map[object]*catalog, error) {
	written, err := b.list(ctx, catalogsFolder)
	if err != nil {
		return nil, nil, err
	}
	catalogs := map[object]*catalog{}
	for name := range written {
		if catalogs[name], err = b.readCatalog(ctx, name); err != nil {
			return nil, nil, err
		}
	}
	return slices.SortedFunc(maps.Keys(written), func(x, y object) int {
		return cmp.Or(cmp.Compare(catalogs[y].Blocks, catalogs[x].Blocks), written[y].Compare(written[x]))
	}), catalogs, nil
}

func (b *objects) downloadFolder(ctx context.Context, c *catalog, dir string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	transfers, ctx := errgroup.WithContext(ctx)
	transfers.SetLimit(transfersAtOnce)
	for _, file := range c.Files {
		transfers.Go(func() error {
			return writeCopy(dir, file.Path, func(w io.Writer) error { return b.download(ctx, w, file.object()) })
		})
	}
	if err := transfers.Wait(); err != nil {
		return err
	}
	return sealCopy(dir)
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
