package stream

import (
	"bytes"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/encode"
	"kestrel/internal/node/parallel"
	"kestrel/internal/state/replica"
)

// A notice is one event on its way to subscribers. All of it but the receipts is
// encoded once, and those who get no receipts share the very same bytes.
type notice struct {
	event api.Event // as for a subscriber who wants signatures, without receipts
	// frames hold the receipts that the event shows or takes back.
	frames []*chain.Frame
	// head is the latest partial block that stands after the event.
	head chain.Position
	at   time.Time
	// backlog says that the node has much more to tell after this.
	backlog bool

	// These are made when first needed. mu guards the encodings.
	mu             sync.Mutex
	signed, simple []byte
	beat           *notice
}

// noticeEnd closes the event, the notification's parameters, and the notification.
const noticeEnd = "}}}"

// startingAt returns a notice that stands for all that came before a cursor.
func startingAt(cursor replica.Cursor, head chain.Position, stale bool) *notice {
	return &notice{event: api.Event{Cursor: api.Cursor(cursor.String()), Stale: stale}, head: head, at: time.Now()}
}

// then returns the notice of the step that follows this one.
func (n *notice) then(step *replica.Step, stale bool) *notice {
	next := &notice{frames: step.Revoked, head: step.Position, at: time.Now(), event: api.Event{
		Type: step.Type, Position: step.Position, Cursor: api.Cursor(step.Cursor.String()),
		Stale: stale, Incomplete: step.Incomplete, Conflict: step.Conflict, Certificate: step.Certificate,
	}}
	switch step.Type {
	case api.EventPartial:
		next.frames, next.event.Header = []*chain.Frame{step.Frame}, &step.Frame.Header
	case api.EventLocked, api.EventFinal:
		next.head = n.head
	default:
	}
	return next
}

// repeat returns a notice that tells nothing new of the chain.
func (n *notice) repeat(kind api.EventType, stale bool) *notice {
	return &notice{event: api.Event{Type: kind, Position: n.head, Cursor: n.event.Cursor, Stale: stale}, head: n.head, at: time.Now()}
}

// heartbeat returns the one that all quiet subscribers share in this notice's place.
func (n *notice) heartbeat() *notice {
	if n.beat == nil {
		n.beat = n.repeat(api.EventHeartbeat, n.event.Stale)
	}
	return n.beat
}

// body returns what follows a subscription's head in its notification.
func (n *notice) body(f *filter, matches []match) []byte {
	bare := n.bare(f.signed)
	if len(matches) == 0 {
		return bare
	}
	// Each piece is encoded in a buffer that is still in the caches, and the body gets just the room that it needs.
	buffers := make([]*[]byte, (len(matches)+pieceSize-1)/pieceSize)
	pieces := make([][]byte, len(buffers))
	parallel.For(len(pieces), func(i int) {
		buffers[i] = idleBuffers.Get().(*[]byte)
		b := (*buffers[i])[:0]
		if i == 0 {
			b = append(append(b, bytes.TrimSuffix(bare, []byte(noticeEnd))...), `,"receipts":[`...)
		}
		for _, m := range matches[i*pieceSize : min((i+1)*pieceSize, len(matches))] {
			b = append(encode.ReceiptAt(b, f.readable(&m.frame.Receipts[m.index]), m.frame, m.index), ',')
		}
		if i == len(pieces)-1 {
			b = append(b[:len(b)-1], "]"+noticeEnd...)
		}
		*buffers[i], pieces[i] = b, b
	})
	body := bytes.Join(pieces, nil)
	for _, buffer := range buffers {
		idleBuffers.Put(buffer)
	}
	return body
}

// pieceSize is how many receipts of one event a processor encodes at a time.
const pieceSize = 512

var idleBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (n *notice) bare(signed bool) []byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	cache := &n.simple
	if signed {
		cache = &n.signed
	}
	if *cache == nil {
		event := n.event
		if !signed {
			event.Header, event.Certificate = nil, nil
		}
		*cache = append(encode.Value(nil, &event), noticeEnd[len("}"):]...)
	}
	return *cache
}
