package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// chunkSize is about the receipts of one partial block at 100,000 payments a second.
	chunkSize = 512 << 10
	// Whoever reads a third chunk in a row, in either direction, has the next readAhead fetched meanwhile.
	readAhead = 16
	// maxChunks bounds those in memory, and maxFetches those of them that are on their way.
	maxChunks, maxFetches = 256, 128
	// chunkLifetime is short, because a reading from memory counts as one from the bucket.
	chunkLifetime = 30 * time.Second
	fetchPatience = 10 * time.Second
	// A reader in a hurry waits for only the first readPatience of a fetch, or during an outage for probePatience. The fetch goes on for its next try.
	readPatience, probePatience = 2 * time.Second, 200 * time.Millisecond
)

var (
	errTooManyFetches = errors.New("too many reads are waiting for the bucket")
	errLate           = errors.New("the bucket is slow to answer")
)

// A chunkCache reads parts of objects. Rows are small and mostly read in order, and a request costs far more than its bytes.
type chunkCache struct {
	objects *objects
	closed  context.Context
	close   context.CancelFunc

	mu sync.Mutex
	// chunks are in the order in which they were asked for.
	chunks   []*chunk
	fetching int
	// outage is why the latest fetch got no answer. Until one does, only one is made at a time.
	outage error
}

type chunk struct {
	object  object
	index   int64
	askedAt time.Time
	// lateAt is when readers in a hurry stop waiting for it.
	lateAt time.Time
	// ready is closed once the rest is set.
	ready chan struct{}
	data  []byte
	err   error
}

func (c *chunk) isReady() bool {
	select {
	case <-c.ready:
		return true
	default:
		return false
	}
}

func (c *chunk) isLate() bool { return !c.isReady() && !time.Now().Before(c.lateAt) }

func newChunkCache(objects *objects) *chunkCache {
	c := &chunkCache{objects: objects}
	c.closed, c.close = context.WithCancel(context.Background())
	return c
}

// A chunkReader is an object's io.ReaderAt. Nothing has checked its bytes.
type chunkReader struct {
	cache   *chunkCache
	object  object
	hurried bool
}

func (r chunkReader) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		at := offset + int64(n)
		if at >= r.object.size {
			return n, io.EOF
		}
		part, err := r.cache.ask(r.object, at/chunkSize, (offset+int64(len(p))-1)/chunkSize)
		if err != nil {
			return n, err
		}
		if err := r.await(part); err != nil {
			return n, err
		}
		n += copy(p[n:], part.data[at%chunkSize:])
	}
	return n, nil
}

func (r chunkReader) await(part *chunk) error {
	var late <-chan time.Time
	if r.hurried && !part.isReady() {
		late = time.After(time.Until(part.lateAt))
	}
	select {
	case <-part.ready:
		return part.err
	case <-late:
		return errLate
	}
}

// ask returns a chunk, which may be on its way, for a reader who will go on to the last.
func (c *chunkCache) ask(o object, index, last int64) (*chunk, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.chunks) > 0 && time.Since(c.chunks[0].askedAt) > chunkLifetime {
		c.chunks = slices.Delete(c.chunks, 0, 1)
	}
	first := index
	if c.find(o, index-1) != nil && c.find(o, index-2) != nil {
		last = index + readAhead
	} else if c.find(o, last+1) != nil && c.find(o, last+2) != nil && c.find(o, index) == nil {
		first = index - readAhead
	}
	wanted, err := c.start(o, index)
	for i := max(first, 0); i <= min(last, index+readAhead) && i*chunkSize < o.size && c.fetching < maxFetches/2; i++ {
		_, _ = c.start(o, i) // Whoever needs it meets the error.
	}
	return wanted, err
}

// find and start need the lock.
func (c *chunkCache) find(o object, index int64) *chunk {
	for _, known := range slices.Backward(c.chunks) {
		if known.index == index && known.object == o {
			return known
		}
	}
	return nil
}

func (c *chunkCache) start(o object, index int64) (*chunk, error) {
	switch known := c.find(o, index); {
	case known != nil:
		return known, nil
	case c.outage != nil && c.fetching > 0:
		return nil, c.outage
	case c.fetching >= maxFetches:
		return nil, errTooManyFetches
	}
	next := &chunk{object: o, index: index, askedAt: time.Now(), lateAt: time.Now().Add(readPatience), ready: make(chan struct{})}
	if slices.ContainsFunc(c.chunks, (*chunk).isLate) {
		next.lateAt = next.askedAt
	} else if c.outage != nil {
		next.lateAt = next.askedAt.Add(probePatience)
	}
	c.chunks = append(slices.Delete(c.chunks, 0, max(len(c.chunks)+1-maxChunks, 0)), next)
	c.fetching++
	go c.fetch(next)
	return next, nil
}

func (c *chunkCache) fetch(part *chunk) {
	defer close(part.ready)
	ctx, cancel := context.WithTimeout(c.closed, fetchPatience)
	defer cancel()
	size := min(chunkSize, part.object.size-part.index*chunkSize)
	data := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	part.err = c.objects.copyRange(ctx, data, part.object, part.index*chunkSize, size)
	part.data = data.Bytes()

	c.mu.Lock()
	defer c.mu.Unlock()
	c.fetching, c.outage = c.fetching-1, nil
	if part.err != nil {
		c.chunks = slices.DeleteFunc(c.chunks, func(known *chunk) bool { return known == part })
		if !isWrong(part.err) {
			c.outage = part.err
		}
	}
}

// forget is for an object that has given wrong bytes.
func (c *chunkCache) forget(o object) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chunks = slices.DeleteFunc(c.chunks, func(known *chunk) bool { return known.object == o })
}
