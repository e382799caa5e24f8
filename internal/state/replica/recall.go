package replica

import (
	"sync"
	"weak"

	"kestrel/chain"
)

// A recall keeps what one reader has worked out for the next: returning subscribers all want
// the same frames, proofs the same trees, and late sends the same rows of the index. It holds
// them only until the next garbage collection, and so costs a quiet node nothing.
type recall[T any] struct {
	cells [256]struct {
		sync.Mutex
		number uint64
		hash   chain.Hash
		value  weak.Pointer[T]
	}
}

// get returns the partial block's value. Readers that want the same one wait for the first to make it.
func (r *recall[T]) get(header *chain.Header, work func() (*T, error)) (*T, error) {
	return r.getAsOf(header.Seq, header.Hash, work)
}

// getAsOf is get for any numbered value, as it is at the partial block with this hash.
func (r *recall[T]) getAsOf(number uint64, hash chain.Hash, work func() (*T, error)) (*T, error) {
	cell := &r.cells[number%uint64(len(r.cells))]
	cell.Lock()
	defer cell.Unlock()
	if value := cell.value.Value(); value != nil && cell.number == number && cell.hash == hash {
		return value, nil
	}
	value, err := work()
	cell.number, cell.hash, cell.value = number, hash, weak.Make(value)
	return value, err
}
