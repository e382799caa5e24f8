package buckettest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"kestrel/internal/state/bucket"
	"kestrel/internal/state/bucket/s3"
)

// Mirrors returns a function that gives each Fake a folder in the store, which begins with the objects that the Fake has at the first call.
// Mirrors must be called outside any synctest bubble. The folders may be used inside one, whose clock stands still during each request.
func (s *Seaweed) Mirrors() func(*Fake) bucket.Bucket {
	calls := &realCalls{ctx: s.t.Context(), calls: make(chan func() error), results: make(chan error)}
	go func() {
		for call := range calls.calls {
			calls.results <- call()
		}
	}()
	s.t.Cleanup(func() { close(calls.calls) })
	var mu sync.Mutex
	mirrors := map[*Fake]*mirror{}
	return func(fake *Fake) bucket.Bucket {
		mu.Lock()
		defer mu.Unlock()
		if mirrors[fake] == nil {
			m, config := &mirror{realCalls: calls}, s.Config
			config.URL += fmt.Sprint("/", len(mirrors))
			if err := calls.do(context.Background(), func() error { return m.fill(config, fake) }); err != nil {
				s.t.Error(err)
			}
			mirrors[fake] = m
		}
		return mirrors[fake]
	}
}

// realCalls makes calls one at a time, on a goroutine that has the real clock.
type realCalls struct {
	ctx     context.Context
	mu      sync.Mutex
	calls   chan func() error
	results chan error
}

func (r *realCalls) do(ctx context.Context, call func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	r.calls <- call
	return <-r.results
}

type mirror struct {
	*realCalls
	store *s3.Bucket
}

func (m *mirror) fill(config s3.Config, from *Fake) (err error) {
	m.store, err = s3.New(config)
	objects := from.Copy().objects
	names := slices.SortedFunc(maps.Keys(objects), func(a, b string) int { return objects[a].written.Compare(objects[b].written) })
	for i := 0; i < len(names) && err == nil; i++ {
		data := objects[names[i]].data
		err = m.store.Put(m.ctx, names[i], io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))))
	}
	return err
}

func (m *mirror) Put(ctx context.Context, name string, content *io.SectionReader) error {
	return m.do(ctx, func() error { return m.store.Put(m.ctx, name, content) })
}

func (m *mirror) Get(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	var data bytes.Buffer
	err := m.do(ctx, func() error {
		body, err := m.store.Get(m.ctx, name, offset, size)
		if err == nil {
			defer body.Close()
			_, err = data.ReadFrom(body)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return io.NopCloser(&data), nil
}

func (m *mirror) List(ctx context.Context, prefix string) (objects []bucket.Object, err error) {
	err = m.do(ctx, func() (err error) {
		objects, err = m.store.List(m.ctx, prefix)
		return err
	})
	return objects, err
}

func (m *mirror) Delete(ctx context.Context, name string) error {
	return m.do(ctx, func() error { return m.store.Delete(m.ctx, name) })
}
