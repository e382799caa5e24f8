package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/bucket"
)

// The folders of one chain in a bucket.
const (
	// Closed volumes are never deleted.
	volumesFolder = "volumes/"
	// A catalog lists the other files of a data folder, which are deleted once no catalog does.
	catalogsFolder, filesFolder = "catalogs/", "files/"
)

const (
	// A transfer gets transferPatience, and the time that its bytes take at slowestTransfer a second.
	transferPatience, slowestTransfer = time.Minute, 256 << 10
	// transfersAtOnce makes up for stores that give one connection under 100 MB a second.
	transfersAtOnce = 4
)

var errWrongBytes = errors.New("the object does not hold what was written")

// isWrong tells a bucket that has given a wrong answer from one that has given none.
func isWrong(err error) bool {
	return errors.Is(err, errWrongBytes) || errors.Is(err, bucket.ErrMissing)
}

// An object is named after its content. So whoever else writes to that name writes the same bytes.
type object struct {
	folder string
	sum    chain.Hash
	size   int64
}

func (o object) name() string { return fmt.Sprintf("%s%x", o.folder, o.sum[:]) }

func objectOf(ctx context.Context, folder string, content *io.SectionReader) (object, error) {
	o, _, err := objectAndStart(ctx, folder, content, 0)
	return o, err
}

// objectAndStart also returns the hash of the first bytes, from the same reading.
func objectAndStart(ctx context.Context, folder string, content *io.SectionReader, first int64) (_ object, start chain.Hash, _ error) {
	const step = 16 << 20
	hash, at := sha256.New(), int64(0)
	var sums [2]chain.Hash
	for i, end := range []int64{min(first, content.Size()), content.Size()} {
		for at < end {
			n, err := io.CopyN(hash, io.NewSectionReader(content, at, step), min(step, end-at))
			if err := errors.Join(err, ctx.Err()); err != nil {
				return object{}, start, err
			}
			at += n
		}
		sums[i] = chain.Hash(hash.Sum(nil))
	}
	return object{folder, sums[1], content.Size()}, sums[0], nil
}

// objects are one chain's part of a bucket.
type objects struct {
	bucket bucket.Bucket
	root   string
	// doubted holds each object that was wrong when it was last read.
	doubted sync.Map
}

func newObjects(b bucket.Bucket, chainID chain.Hash) *objects {
	return &objects{bucket: b, root: chainID.String() + "/"}
}

func (b *objects) isDoubted(o object) bool {
	_, doubted := b.doubted.Load(o)
	return doubted
}

func withTimeFor(ctx context.Context, size int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, transferPatience+time.Duration(size/slowestTransfer)*time.Second)
}

// copyRange checks nothing but the length.
func (b *objects) copyRange(ctx context.Context, to io.Writer, o object, offset, size int64) error {
	if size == 0 {
		return nil
	}
	body, err := b.bucket.Get(ctx, b.root+o.name(), offset, size)
	if err == nil {
		defer body.Close()
		_, err = io.CopyN(to, body, size)
	}
	if errors.Is(err, io.EOF) && body != nil { // A broken connection gives another error.
		err = bucket.ErrMissing
	}
	if err != nil {
		return fmt.Errorf("read %s from the bucket: %w", o.name(), err)
	}
	return nil
}

// probe reads an object's last byte, and doubts the object if that is missing.
func (b *objects) probe(ctx context.Context, o object) error {
	err := b.copyRange(ctx, io.Discard, o, o.size-1, min(o.size, 1))
	if isWrong(err) {
		b.doubted.Store(o, true)
	}
	return err
}

// download copies a whole object, and then fails unless that was the right one.
func (b *objects) download(ctx context.Context, to io.Writer, o object) error {
	ctx, cancel := withTimeFor(ctx, o.size)
	defer cancel()
	hash := sha256.New()
	err := b.copyRange(ctx, io.MultiWriter(to, hash), o, 0, o.size)
	if err == nil && chain.Hash(hash.Sum(nil)) != o.sum {
		err = fmt.Errorf("read %s from the bucket: %w", o.name(), errWrongBytes)
	}
	if err == nil {
		b.doubted.Delete(o)
	} else if isWrong(err) {
		b.doubted.Store(o, true)
	}
	return err
}

// ensure returns nil once it has read the whole object from the bucket. It writes only one that is missing or wrong.
func (b *objects) ensure(ctx context.Context, o object, content *io.SectionReader) error {
	wrong := b.download(ctx, io.Discard, o)
	if !isWrong(wrong) {
		return wrong
	}
	if ours, err := objectOf(ctx, o.folder, content); ours != o {
		return errors.Join(fmt.Errorf("%w, and the local copy cannot replace it", wrong), err)
	}
	writing, cancel := withTimeFor(ctx, o.size)
	defer cancel()
	if err := b.bucket.Put(writing, b.root+o.name(), io.NewSectionReader(content, 0, o.size)); err != nil {
		return fmt.Errorf("write %s to the bucket: %w", o.name(), err)
	}
	return b.download(ctx, io.Discard, o)
}

// list returns when each object in a folder was written. It leaves out whatever is not named as ours are.
func (b *objects) list(ctx context.Context, folder string) (map[object]time.Time, error) {
	return b.listFrom(ctx, folder, "")
}

// listFrom is list for the names that begin with some digits.
func (b *objects) listFrom(ctx context.Context, folder, prefix string) (map[object]time.Time, error) {
	ctx, cancel := withTimeFor(ctx, 0)
	defer cancel()
	entries, err := b.bucket.List(ctx, b.root+folder+prefix)
	if err != nil {
		return nil, fmt.Errorf("list the bucket: %w", err)
	}
	found := map[object]time.Time{}
	for _, entry := range entries {
		o := object{folder: folder, size: entry.Size}
		digits := entry.Name[max(len(entry.Name)-2*len(o.sum), 0):]
		if o.sum.UnmarshalText([]byte("0x"+digits)) == nil && b.root+o.name() == entry.Name {
			found[o] = entry.Written
		}
	}
	return found, nil
}

func (b *objects) delete(ctx context.Context, o object) error {
	ctx, cancel := withTimeFor(ctx, 0)
	defer cancel()
	if err := b.bucket.Delete(ctx, b.root+o.name()); err != nil {
		return fmt.Errorf("delete %s from the bucket: %w", o.name(), err)
	}
	return nil
}
