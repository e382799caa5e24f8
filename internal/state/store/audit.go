package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"kestrel/chain"
)

// listedAtOnce is about how many volumes one Audit looks for. They hold up to 8 TiB, and take 33 requests.
const listedAtOnce = 1 << 15

// doubtsKey names the row with the numbers of the volumes whose objects were wrong at the latest Audit.
var doubtsKey = Key{Table: damage, N: 1}

var errOtherBucket = errors.New("this bucket has none of the folder's catalogs and volumes, so nothing is written to it. " +
	"Correct the setting, or copy all objects there. If they are lost for good, start on an empty folder")

// Audit looks for the volumes in a listing, and reads back the next of them in turn, and one other file at random. Move or Save writes a wrong one again.
// If it has left the disk, the next Scrub lists its rows as damaged, so that they are fetched from other nodes.
func (o *Offloader) Audit(ctx context.Context) (err error) {
	if files := slices.Collect(maps.Values(o.readBack)); len(files) > 0 {
		err = o.remote.download(ctx, io.Discard, files[rand.N(len(files))])
	}
	if doubts := o.savedDoubts(); len(doubts) > 0 {
		_ = o.auditVolume(ctx, doubts[rand.N(len(doubts))]) // It may be sound again, or needless. Its fault has been reported.
	}
	if number := o.nextAudited(); number != ownCatalogsRow {
		err = errors.Join(err, o.auditVolume(ctx, uint32(number)))
	}
	return errors.Join(err, o.auditListing(ctx), o.saveDoubts())
}

func (o *Offloader) auditVolume(ctx context.Context, number uint32) error {
	upload, uploaded, err := o.volumes.uploadOf(number)
	if uploaded {
		err = o.remote.download(ctx, io.Discard, upload)
	}
	if isWrong(err) && o.isUnused(ctx, number) {
		return o.store.Write([]Change{{Key: Key{Table: uploads, N: uint64(number)}}})
	}
	return err
}

// auditListing doubts the volumes that are not listed with their size, once a read has confirmed that.
func (o *Offloader) auditListing(ctx context.Context) error {
	_, last, _ := o.store.Bounds(uploads)
	o.listings++
	prefix := listedPrefix(last, o.listings)
	present, err := o.remote.listFrom(ctx, volumesFolder, prefix)
	if err != nil {
		return err
	}
	ctx, cancel := withTimeFor(ctx, 0)
	defer cancel()
	var lost error
	err = o.eachUpload(func(_ uint32, upload object) error {
		if _, listed := present[upload]; listed || !strings.HasPrefix(upload.name(), volumesFolder+prefix) || o.remote.isDoubted(upload) {
			return nil
		}
		failure := o.remote.probe(ctx, upload)
		if isWrong(failure) {
			lost, failure = failure, nil
		}
		return failure
	})
	return errors.Join(lost, err)
}

// listedPrefix returns the first digits of the names to list in a turn.
func listedPrefix(volumes, turn uint64) (digits string) {
	for ; volumes > listedAtOnce; volumes, turn = volumes/16, turn/16 {
		digits += strconv.FormatUint(turn%16, 16)
	}
	return digits
}

func (o *Offloader) eachUpload(visit func(number uint32, upload object) error) error {
	return o.volumes.each(uploads, uploads, func(key Key, row []byte) error {
		if key.N == ownCatalogsRow {
			return nil
		}
		upload, err := decodeUpload(row)
		if err != nil {
			return err
		}
		return visit(uint32(key.N), upload)
	})
}

func (o *Offloader) saveDoubts() error {
	var row []byte
	err := o.eachUpload(func(number uint32, upload object) error {
		if o.remote.isDoubted(upload) {
			row = binary.BigEndian.AppendUint32(row, number)
		}
		return nil
	})
	if before, _ := o.store.committed(doubtsKey); err != nil || bytes.Equal(row, before) {
		return err
	}
	return errors.Join(o.store.Write([]Change{{Key: doubtsKey, Value: row}}), o.store.Sync())
}

func (o *Offloader) savedDoubts() (numbers []uint32) {
	row, _ := o.store.committed(doubtsKey) // A failure stops the node by way of Store.Err.
	for d := chain.NewDecoder(row); d.More(); {
		numbers = append(numbers, d.Uint32())
	}
	return numbers
}

func (o *Offloader) recallDoubts() {
	for _, number := range o.savedDoubts() {
		if upload, uploaded, _ := o.volumes.uploadOf(number); uploaded { // The Scrub meets any error.
			o.remote.doubted.Store(upload, true)
		}
	}
}

// recognizeBucket fails if volumes have left the disk for a bucket, and nothing shows that it was this one. They must not end up in two.
func (o *Offloader) recognizeBucket(ctx context.Context) error {
	const samples = 8
	if o.recognized {
		return nil
	}
	local, _ := o.volumes.closedHistory()
	var left []object
	err := o.eachUpload(func(number uint32, upload object) error {
		if len(left) < samples && !slices.ContainsFunc(local, func(v *volume) bool { return v.number == number }) {
			left = append(left, upload)
		}
		return nil
	})
	if err == nil && len(left) > 0 {
		err = o.findAnyOf(ctx, left)
	}
	o.recognized = err == nil
	return err
}

// findAnyOf looks for one of the volumes, or for one of the folder's catalogs.
func (o *Offloader) findAnyOf(ctx context.Context, volumes []object) error {
	ctx, cancel := withTimeFor(ctx, 0)
	defer cancel()
	for _, upload := range volumes {
		if err := o.remote.copyRange(ctx, io.Discard, upload, 0, 1); !isWrong(err) {
			return err
		}
	}
	catalogs, err := o.remote.list(ctx, catalogsFolder)
	own := o.store.ownCatalogs()
	for listed := range catalogs {
		if slices.Contains(own, listed.sum) {
			return nil
		}
	}
	return cmp.Or(err, errOtherBucket)
}

// nextAudited goes down through the uploads, round and round. It begins at random, so that restarts leave none out.
func (o *Offloader) nextAudited() uint64 {
	_, last, _ := o.store.Bounds(uploads)
	below := cmp.Or(o.audited, 2+rand.N(max(last, 1)))
	_, next, _ := o.store.BoundsUpTo(uploads, below-1)
	o.audited = cmp.Or(next, last)
	return o.audited
}

// isUnused reports whether all rows of a volume have been written again elsewhere.
func (o *Offloader) isUnused(ctx context.Context, number uint32) bool {
	return o.volumes.eachIn(ctx, &volume{number: number}, func(Key, *pointer) error { return fs.ErrExist }) == nil
}
