package store

import (
	"errors"
	"io"
	"slices"
	"sync"
)

// maxBehind bounds the bytes that wait for the disk: at 250,000 payments a second, two seconds of a validator's or ten of a read node's.
const maxBehind = 96 << 20

// writeBehind applies batches beside the writer.
//
// Even an unsynced write waits for the disk whenever Pebble starts a new log,
// and the writer is the goroutine that passes partial blocks on. With this, only
// Sync waits, and a writer that is maxBehind ahead.
type writeBehind struct {
	Engine

	mu      sync.Mutex
	moved   sync.Cond  // whenever a batch has left the queue
	queue   [][]Change // the first ones are being applied
	bytes   int
	applied uint64 // batches so far
	err     error
}

func newWriteBehind(engine Engine) *writeBehind {
	w := &writeBehind{Engine: engine}
	w.moved.L = &w.mu
	return w
}

// Apply reports the failure of an earlier batch. That of this one comes from Sync.
func (w *writeBehind) Apply(batch []Change) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.bytes > maxBehind && w.err == nil {
		w.moved.Wait()
	}
	if w.err != nil {
		return w.err
	}
	w.queue, w.bytes = append(w.queue, batch), w.bytes+sizeOf(batch)
	if len(w.queue) == 1 {
		go w.drain()
	}
	return nil
}

// drain applies the batches that have gathered behind another as one, so that they share any sync.
// It leaves those that failed in the queue, so that no later one is applied.
func (w *writeBehind) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for count := 1; count > 0 && w.err == nil; count = len(w.queue) {
		batch := slices.Concat(w.queue[:count]...)
		w.mu.Unlock()
		err := w.Engine.Apply(batch)
		w.mu.Lock()
		if w.err = err; err == nil {
			w.queue, w.bytes, w.applied = slices.Delete(w.queue, 0, count), w.bytes-sizeOf(batch), w.applied+uint64(count)
		}
		w.moved.Broadcast()
	}
}

func (w *writeBehind) Get(key Key) ([]byte, error) {
	if value, ok := w.queued(key); ok {
		return value, nil
	}
	return w.Engine.Get(key)
}

func (w *writeBehind) Browse(key Key, read func(*io.SectionReader)) error {
	if value, ok := w.queued(key); ok {
		browse(value, read)
		return nil
	}
	return w.Engine.Browse(key, read)
}

// queued returns what the last waiting change to a row makes of it.
func (w *writeBehind) queued(key Key) (value []byte, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, batch := range slices.Backward(w.queue) {
		for _, change := range slices.Backward(batch) {
			if change.Below && change.Table == key.Table && key.N < change.N || !change.Below && change.Key == key {
				return change.Value, true
			}
		}
	}
	return nil, false
}

func (w *writeBehind) Bounds(table Table, atMost uint64) (first, last uint64, ok bool, err error) {
	if err := w.await(); err != nil {
		return 0, 0, false, err
	}
	return w.Engine.Bounds(table, atMost)
}

func (w *writeBehind) Sync() error {
	if err := w.await(); err != nil {
		return err
	}
	return w.Engine.Sync()
}

func (w *writeBehind) Close() error {
	return errors.Join(w.await(), w.Engine.Close())
}

// await waits for the batches that are queued now, and not for later ones.
func (w *writeBehind) await() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for last := w.applied + uint64(len(w.queue)); w.applied < last && w.err == nil; {
		w.moved.Wait()
	}
	return w.err
}

func sizeOf(batch []Change) (size int) {
	const overhead = 64 // so that small changes are bounded too
	for _, change := range batch {
		size += len(change.Value) + overhead
	}
	return size
}
