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
	slots [256]struct {
		sync.Mutex
		hash  chain.Hash
		value weak.Pointer[T]
	}
}

// get returns the partial block's value. Readers that want the same one wait for the first to make it.
func (r *recall[T]) get(header *chain.Header, work func() (*T, error)) (*T, error) {
	slot := &r.slots[header.Seq%uint64(len(r.slots))]
	slot.Lock()
	defer slot.Unlock()
	if value := slot.value.Value(); value != nil && slot.hash == header.Hash {
		return value, nil
	}
	value, err := work()
	slot.hash, slot.value = header.Hash, weak.Make(value)
	return value, err
}
