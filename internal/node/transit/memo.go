package transit

import (
	"bytes"
	"encoding/json"
	"sync/atomic"
)

// A Memo encodes and decodes JSON, and remembers the latest value. A lane gives the same answer to
// all payments of a sub-block, and the same refusal to a crowd. T must hold no pointer to what can change. It is safe for concurrent use.
type Memo[T comparable] struct{ encoded, decoded atomic.Pointer[spelling[T]] }

type spelling[T any] struct {
	value T
	text  []byte
}

// Append appends the JSON of what form returns, which must depend only on the value.
func (m *Memo[T]) Append(b []byte, value T, form func() any) []byte {
	latest := m.encoded.Load()
	if latest == nil || latest.value != value {
		text, _ := json.Marshal(form()) // plain values cannot fail
		latest = &spelling[T]{value, text}
		m.encoded.Store(latest)
	}
	return append(b, latest.text...)
}

// Decode reports whether the text is the JSON of a value.
func (m *Memo[T]) Decode(text []byte) (_ T, ok bool) {
	latest := m.decoded.Load()
	if latest == nil || !bytes.Equal(latest.text, text) {
		if latest = (&spelling[T]{text: bytes.Clone(text)}); json.Unmarshal(text, &latest.value) != nil {
			return latest.value, false
		}
		m.decoded.Store(latest)
	}
	return latest.value, true
}
