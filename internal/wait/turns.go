package wait

import (
	"context"
	"sync"
)

// Turns keeps a line for each key, so that one caller's crowd of requests waits behind itself, and not in front of the others.
// The zero value is ready, and safe for concurrent use.
type Turns[K comparable] struct {
	mu    sync.Mutex
	lines map[K]*line
}

type line struct {
	places chan struct{}
	// users counts those that hold a place or wait for one.
	users int
}

// Take waits until fewer than so many have a turn for the key, or the context ends. Unless it fails, call done once.
func (t *Turns[K]) Take(ctx context.Context, key K, atOnce int) (done func(), err error) {
	t.mu.Lock()
	l := t.lines[key]
	if l == nil {
		if t.lines == nil {
			t.lines = map[K]*line{}
		}
		l = &line{places: make(chan struct{}, atOnce)}
		t.lines[key] = l
	}
	l.users++
	t.mu.Unlock()

	leave := func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if l.users--; l.users == 0 {
			delete(t.lines, key)
		}
	}
	select {
	case l.places <- struct{}{}:
		return func() { <-l.places; leave() }, nil
	case <-ctx.Done():
		leave()
		return nil, ctx.Err()
	}
}
