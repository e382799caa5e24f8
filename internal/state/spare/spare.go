// Package spare keeps a large piece of working memory from one use to the next.
package spare

import "sync/atomic"

// lifetime is how many uses a value lasts, so that the room which a burst has needed does not stay for ever.
const lifetime = 256

// One holds at most one value. A sync.Pool hides a lone value from all processors but the one that put it,
// and so a goroutine that moves between them would grow a copy for each. The zero value is ready.
type One[T any] struct {
	held atomic.Pointer[T]
	puts atomic.Uint32
}

// Get returns the value that was put last, or a new one.
func (o *One[T]) Get() *T {
	if value := o.held.Swap(nil); value != nil {
		return value
	}
	return new(T)
}

// Put offers a value to the next Get.
func (o *One[T]) Put(value *T) {
	if o.puts.Add(1)%lifetime != 0 {
		o.held.Store(value)
	}
}
