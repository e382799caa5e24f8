package replica

import (
	"sync"
	"weak"

	"kestrel/chain"
)

// A recall keeps what one reader has worked out about a partial block for the next:
// returning subscribers all want the same frames, and proofs the same trees. It holds
// them only until the next garbage collection, and so costs a quiet node nothing.
type recall[T any] struct {
	cells [256]struct {
		sync.Mutex
		hash  chain.Hash
		value weak.Pointer[T]
	}
}

// get returns the partial block's value. Readers that want the same one wait for the first to make it.
func (r *recall[T]) get(header *chain.Header, work func() (*T, error)) (*T, error) {
	cell := &r.cells[header.Seq%uint64(len(r.cells))]
	cell.Lock()
	defer cell.Unlock()
	if value := cell.value.Value(); value != nil && cell.hash == header.Hash {
		return value, nil
	}
	value, err := work()
	cell.hash, cell.value = header.Hash, weak.Make(value)
	return value, err
}
