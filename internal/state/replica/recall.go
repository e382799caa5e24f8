package replica

import (
	"sync"
	"sync/atomic"
	"weak"

	"kestrel/chain"
)

// A recall keeps what one reader has worked out about a partial block for the next:
// returning subscribers all want the same frames, and proofs the same trees. It holds
// them only until the next garbage collection, and so costs a quiet node nothing.
type recall[T any] struct {
	cells [256]atomic.Pointer[recalled[T]]
}

type recalled[T any] struct {
	hash  chain.Hash
	mu    sync.Mutex
	value weak.Pointer[T]
}

// get returns the partial block's value. Readers that want the same one wait for the first to make it.
// Nobody waits for the work on another, which may be an old one in a slow bucket.
func (r *recall[T]) get(header *chain.Header, work func() (*T, error)) (*T, error) {
	cell := r.cellOf(header)
	cell.mu.Lock()
	defer cell.mu.Unlock()
	if value := cell.value.Value(); value != nil {
		return value, nil
	}
	value, err := work()
	cell.value = weak.Make(value)
	return value, err
}

func (r *recall[T]) cellOf(header *chain.Header) *recalled[T] {
	for place := &r.cells[header.Seq%uint64(len(r.cells))]; ; {
		cell := place.Load()
		if cell != nil && cell.hash == header.Hash {
			return cell
		}
		if ours := (&recalled[T]{hash: header.Hash}); place.CompareAndSwap(cell, ours) {
			return ours
		}
	}
}
