package limit

import "sync"

// Workers runs jobs on a bounded number of goroutines, one of each key's in turn. It has none while it is idle.
type Workers[K comparable] struct {
	// Most bounds the goroutines.
	Most int

	mu      sync.Mutex
	running int
	jobs    FairQueue[K, func()]
}

// Go queues a job. It never blocks.
func (w *Workers[K]) Go(key K, job func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.jobs.Push(key, job); w.running < w.Most {
		w.running++
		go func() {
			for job := w.next(); job != nil; job = w.next() {
				job()
			}
		}()
	}
}

// next returns nil to a worker that is to end.
func (w *Workers[K]) next() func() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.jobs.Empty() {
		w.running--
		return nil
	}
	return w.jobs.Pop()
}
