// Package bucket says what an archive needs of an object store.
package bucket

import (
	"context"
	"errors"
	"io"
	"time"
)

// ErrMissing means that the store has answered, and has no such object, or a shorter one.
var ErrMissing = errors.New("the object is missing or cut short")

// An Object is an entry of a listing.
type Object struct {
	Name string
	Size int64
	// Written is by the store's own clock.
	Written time.Time
}

// A Bucket is safe for concurrent use. Its callers trust nothing that it returns, and may log its errors, which hold no secret.
type Bucket interface {
	// Put writes a whole object, or nothing.
	Put(ctx context.Context, name string, content *io.SectionReader) error
	// Get reads size bytes, which must be at least one, from an offset on.
	Get(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error)
	// List returns the objects whose names begin with a prefix. Their names include it.
	List(ctx context.Context, prefix string) ([]Object, error)
	// Delete removes an object, if it is there.
	Delete(ctx context.Context, name string) error
}
