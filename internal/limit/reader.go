package limit

import (
	"context"
	"errors"
	"io"
	"time"
)

// ErrTooManyLarge is a RequestReader's error if no permit comes in time.
var ErrTooManyLarge = errors.New("too many large requests are arriving")

// A RequestReader reads one connection's requests, and gets a permit before one grows large.
// It is for one goroutine, which must call Release once each request has been served.
type RequestReader struct {
	// Present ends when the client has gone.
	Present context.Context
	// FreeBytes is how much of a request needs no permit, and Patience how long the rest may wait for one.
	FreeBytes int
	Patience  time.Duration
	// Spare is for when Usual is taken. If each source has only one of those, a few cannot hold them all.
	Usual, Spare Nested

	from   io.Reader
	read   int
	held   []Semaphore
	waited time.Duration
}

// Begin starts on a request.
func (r *RequestReader) Begin(request io.Reader) io.Reader {
	r.from, r.read, r.waited = request, 0, 0
	return r
}

// Waited returns how long the request has waited for its permit.
func (r *RequestReader) Waited() time.Duration { return r.waited }

func (r *RequestReader) Read(p []byte) (int, error) {
	if len(r.held) == 0 && r.read >= r.FreeBytes {
		began := time.Now()
		if !r.acquire(began.Add(r.Patience)) {
			r.Release()
			return 0, ErrTooManyLarge
		}
		r.waited = time.Since(began)
	}
	n, err := r.from.Read(p)
	r.read += n
	return n, err
}

// acquire takes one of the usual permits, or else the source's turn at a spare one.
func (r *RequestReader) acquire(deadline time.Time) bool {
	either := func(first, second Semaphore) Semaphore {
		got := first.acquireOr(r.Present, second, time.Until(deadline))
		if got != nil {
			r.held = append(r.held, got)
		}
		return got
	}
	if either(r.Usual.Own, nil) == nil {
		return false
	}
	got := either(r.Usual.All, r.Spare.Own)
	if got == r.Spare.Own {
		got = either(r.Usual.All, r.Spare.All)
	}
	return got != nil
}

// Release gives back what the request holds.
func (r *RequestReader) Release() {
	for _, s := range r.held {
		s.Release()
	}
	r.held = r.held[:0]
}
