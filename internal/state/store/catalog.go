package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/chain"
)

const (
	// ownCatalogsRow of uploads has the hashes of the catalogs that this folder has written, the oldest first. No volume has that number.
	ownCatalogsRow = 0
	// tidyAfter is how long a catalog or a file stays at least. Another archive may be about to list that file, and a later catalog may turn out to hold damage.
	tidyAfter      = 24 * time.Hour
	maxCatalogSize = 256 << 20
)

// A catalog lists the files of a captured data folder. It leaves out the uploaded volumes, which that folder's database lists.
type catalog struct {
	Format byte `json:"format"`
	// Nonce keeps two archives from ever taking one catalog for their own.
	Nonce string `json:"nonce"`
	// Blocks is how many partial blocks the folder holds.
	Blocks uint64 `json:"blocks"`
	// Saved is by the archive's clock, and unlike the store's time outlasts a copy to another store. Release 0.2.0 left it out.
	Saved time.Time      `json:"saved"`
	Files []catalogEntry `json:"files"`

	// name and written are set in one that was read from a bucket.
	name    object
	written time.Time
}

type catalogEntry struct {
	Path   string     `json:"path"`
	Size   int64      `json:"size"`
	SHA256 chain.Hash `json:"sha256"`
}

func (e *catalogEntry) object() object { return object{filesFolder, e.SHA256, e.Size} }

func parseCatalog(text []byte) (*catalog, error) {
	c := new(catalog)
	if err := json.Unmarshal(text, c); err != nil {
		return nil, err
	}
	if c.Format > formatVersion {
		return nil, ErrNewerFormat
	}
	for _, file := range c.Files {
		if file.Size < 0 || path.Clean(file.Path) != file.Path || !filepath.IsLocal(file.Path) || !slices.Contains(dataFolders, path.Dir(file.Path)) {
			return nil, fmt.Errorf("%q is no file of a data folder", file.Path)
		}
	}
	return c, nil
}

func (b *objects) readCatalog(ctx context.Context, o object) (*catalog, error) {
	if o.size > maxCatalogSize {
		return nil, fmt.Errorf("%s: %w", o.name(), errWrongBytes)
	}
	var text bytes.Buffer
	if err := b.download(ctx, &text, o); err != nil {
		return nil, err
	}
	c, err := parseCatalog(text.Bytes())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", o.name(), err)
	}
	return c, nil
}

// readCatalogs returns all that are sound, the one with the most blocks first, and what is wrong with the others.
func (b *objects) readCatalogs(ctx context.Context) (sound []*catalog, wrong map[chain.Hash]error, _ error) {
	wrong = map[chain.Hash]error{}
	listed, err := b.list(ctx, catalogsFolder)
	for name, written := range listed {
		switch c, err := b.readCatalog(ctx, name); {
		case err == nil:
			c.name, c.written, sound = name, written, append(sound, c)
		case isWrong(err):
			wrong[name.sum] = err
		default:
			return nil, nil, err
		}
	}
	slices.SortFunc(sound, func(x, y *catalog) int {
		return cmp.Or(cmp.Compare(y.Blocks, x.Blocks), y.Saved.Compare(x.Saved), y.written.Compare(x.written))
	})
	return sound, wrong, err
}

// errMended calls off a save whose database points to rows that have had to be written again.
var errMended = errors.New("the disk keeps losing rows")

// Save gives the bucket all that Restore needs to make the folder as it is now, which holds so many partial blocks, and reads that back.
// From then on Reread confirms the rows that are there now. Damage to the database's manifest or tables fails the store.
func (o *Offloader) Save(ctx context.Context, blocks uint64) error {
	if err := o.recognizeBucket(ctx); err != nil {
		return err
	}
	err := o.save(ctx, blocks)
	if errors.Is(err, errMended) || errors.Is(err, errSpoiltDatabase) && o.store.flush() == nil {
		err = o.save(ctx, blocks)
	}
	if errors.Is(err, errSpoiltDatabase) {
		return o.store.Fail(err)
	}
	return err
}

func (o *Offloader) save(ctx context.Context, blocks uint64) (err error) {
	if err := cmp.Or(o.mendVanished(ctx), o.store.Sync()); err != nil {
		return err
	}
	saved := &savedFolder{rows: o.volumes.db.NewSnapshot(), files: map[string]object{}}
	defer func() {
		if err != nil {
			_ = saved.rows.Close() // It cannot fail.
		}
	}()
	_, synced, _, err := o.volumes.Bounds(batches, math.MaxUint64)
	if err != nil {
		return nameSpoilt(err)
	}
	// Fetched history is written first, and counts from the writer's next commit.
	if !o.store.AwaitCommit(ctx) || o.store.Sync() != nil {
		return cmp.Or(ctx.Err(), o.store.Err(), ErrClosed)
	}
	c := &catalog{Nonce: rand.Text(), Blocks: blocks, Saved: time.Now().UTC()}
	if c.Files, err = o.saveFiles(ctx, synced); err != nil {
		return err
	}
	c.Format = o.store.committedFormat() // Read after the capture, it is no older than that.
	if err := o.publish(ctx, c); err != nil {
		return err
	}
	for _, file := range c.Files {
		saved.files[file.Path] = file.object()
	}
	o.remote.setSaved(saved)
	o.remote.copies.set(c)
	return nil
}

func (o *Offloader) saveFiles(ctx context.Context, synced uint64) ([]catalogEntry, error) {
	present, err := o.remote.list(ctx, filesFolder)
	if err != nil {
		return nil, err
	}
	defer o.store.segments.release()
	all, err := captureFolder(ctx, filepath.Dir(o.volumes.dir), o.store.segments)
	if err != nil {
		return nil, err
	}
	defer all.close()
	probing, cancel := withTimeFor(ctx, 0)
	defer cancel()
	files := slices.DeleteFunc(slices.Clone(all), func(file capturedFile) bool { return o.isUploaded(probing, file) })
	done := make([]object, len(files))
	var mended atomic.Bool
	transfers, ctx := errgroup.WithContext(ctx)
	transfers.SetLimit(transfersAtOnce)
	for i, file := range files {
		known := o.readBack[file.fileVersion]
		if _, ok := present[known]; ok && !file.modified.IsZero() && !o.remote.isDoubted(known) {
			done[i] = known
			continue
		}
		delete(o.soundTables, file.fileVersion)
		transfers.Go(func() error {
			target, changed, err := o.saveFile(ctx, file)
			if err == nil {
				done[i] = target
				mended.CompareAndSwap(false, changed)
			}
			return err
		})
	}
	if err = transfers.Wait(); err == nil && mended.Load() {
		err = errMended
	} else if err == nil {
		err = all.checkDatabase(synced, o.soundTables) // last, so that it also sees damage from during the upload
	}
	clear(o.readBack)
	var entries []catalogEntry
	for i, file := range files {
		if done[i] != (object{}) {
			o.readBack[file.fileVersion] = done[i]
			entries = append(entries, catalogEntry{file.path, file.size, done[i].sum})
		}
	}
	return entries, err
}

func (o *Offloader) saveFile(ctx context.Context, file capturedFile) (target object, mended bool, err error) {
	if v, ok := volumeAt(file.path); ok {
		holed := &holedVolume{volume: v, file: file.content}
		file.content = holed
		target, mended, err = o.successorOf(ctx, holed, filesFolder, file.size)
	} else {
		target, err = objectOf(ctx, filesFolder, file.reader())
	}
	if err == nil {
		err = o.remote.ensure(ctx, target, file.reader())
	}
	return target, mended, err
}

// isUploaded reports whether a file is a volume that the bucket still seems to have.
func (o *Offloader) isUploaded(ctx context.Context, file capturedFile) bool {
	v, ok := volumeAt(file.path)
	if !ok {
		return false
	}
	upload, uploaded, _ := o.volumes.uploadOf(v.number) // In doubt, it is saved with the other files.
	if !uploaded || upload.size < file.size {
		return false
	}
	_ = o.remote.probe(ctx, upload) // A bucket that gives no answer fails the save.
	return !o.remote.isDoubted(upload)
}

// publish writes a catalog, and then makes sure that Restore would find it and its files.
func (o *Offloader) publish(ctx context.Context, c *catalog) error {
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	content := io.NewSectionReader(bytes.NewReader(text), 0, int64(len(text)))
	target, err := objectOf(ctx, catalogsFolder, content)
	if err != nil {
		return err
	}
	if err := o.setOwnCatalogs(append(o.store.ownCatalogs(), target.sum)); err != nil { // first, so that a crash leaves none that nobody will delete
		return err
	}
	if err := o.remote.ensure(ctx, target, content); err != nil {
		return err
	}
	needed := map[string][]object{catalogsFolder: {target}}
	for _, file := range c.Files {
		needed[filesFolder] = append(needed[filesFolder], file.object())
	}
	for folder, wanted := range needed {
		present, err := o.remote.list(ctx, folder)
		for _, each := range wanted {
			if _, ok := present[each]; !ok && each.size > 0 {
				return cmp.Or(err, fmt.Errorf("the bucket does not list %s, which was written to it", each.name()))
			}
		}
	}
	return nil
}

func (s *Store) ownCatalogs() (sums []chain.Hash) {
	row, _ := s.Get(uploads, ownCatalogsRow) // A failure stops the node by way of Store.Err.
	for size := len(chain.Hash{}); len(row) >= size; row = row[size:] {
		sums = append(sums, chain.Hash(row))
	}
	return sums
}

func (o *Offloader) setOwnCatalogs(sums []chain.Hash) error {
	row := []byte{}
	for _, sum := range sums {
		row = append(row, sum[:]...)
	}
	return errors.Join(o.store.Write([]Change{{Key: Key{Table: uploads, N: ownCatalogsRow}, Value: row}}), o.store.Sync())
}

// Tidy follows a Save that has succeeded. It deletes the folder's own catalogs that were replaced long ago, but for the last two, and then the old files that nobody's catalog lists.
// So a folder deletes only what it has itself replaced, even if it is an old copy, or shares the bucket.
func (o *Offloader) Tidy(ctx context.Context) error {
	catalogs, err := o.remote.list(ctx, catalogsFolder)
	if err != nil {
		return err
	}
	bySum := map[chain.Hash]object{}
	for c := range catalogs {
		bySum[c.sum] = c
	}
	own := o.store.ownCatalogs()
	isUnlisted := func(sum chain.Hash) bool { return bySum[sum] == object{} }
	if len(own) == 0 || isUnlisted(own[len(own)-1]) {
		return errors.New("the bucket does not list the latest catalog")
	}
	own = slices.DeleteFunc(own, isUnlisted)
	old := catalogs[bySum[own[len(own)-1]]].Add(-tidyAfter)
	for ; len(own) > 2 && catalogs[bySum[own[1]]].Before(old); own = own[1:] {
		if err := o.remote.delete(ctx, bySum[own[0]]); err != nil {
			return err
		}
		delete(catalogs, bySum[own[0]])
	}
	if err := o.setOwnCatalogs(own); err != nil {
		return err
	}
	return o.remote.deleteUnlisted(ctx, slices.Collect(maps.Keys(catalogs)), old)
}

func (b *objects) deleteUnlisted(ctx context.Context, catalogs []object, writtenBefore time.Time) error {
	spare, err := b.list(ctx, filesFolder)
	if err != nil {
		return err
	}
	maps.DeleteFunc(spare, func(_ object, written time.Time) bool { return !written.Before(writtenBefore) })
	for i := 0; i < len(catalogs) && len(spare) > 0; i++ {
		c, err := b.readCatalog(ctx, catalogs[i])
		if err != nil {
			return err
		}
		for _, file := range c.Files {
			delete(spare, file.object())
		}
	}
	for file := range spare {
		if err := b.delete(ctx, file); err != nil {
			return err
		}
	}
	return nil
}
