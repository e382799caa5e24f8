package stream

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/api/compact"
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
		next.frames, next.event.Header, next.event.Slot = []*chain.Frame{step.Frame}, &step.Frame.Header, step.Frame.Header.Slot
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
		n.beat.event.Slow = n.event.Slow
	}
	return n.beat
}

// body returns what follows a subscription's head in its notification.
func (n *notice) body(f *filter, matches []match) []byte {
	if !f.compact || len(matches) == 0 {
		return n.text(f, matches)
	}
	var inText []match
	for _, m := range matches {
		if compact.NeedsText(m.receipt()) {
			inText = append(inText, m)
		}
	}
	opening := compact.BeginReceipts(slices.Clip(n.text(f, inText)), len(matches))
	return encodeInPieces(opening, matches, "", func(b []byte, piece []match) []byte {
		var writer compact.ReceiptWriter
		for _, m := range piece {
			b = writer.Append(b, m.receipt(), &m.frame.Header, m.frame.Place(m.index))
		}
		return b
	})
}

// text is body for a subscriber that takes only JSON.
func (n *notice) text(f *filter, matches []match) []byte {
	bare := n.bare(f.signed)
	if len(matches) == 0 {
		return bare
	}
	opening := slices.Concat(bytes.TrimSuffix(bare, []byte(noticeEnd)), []byte(`,"receipts":[`))
	return encodeInPieces(opening, matches, "]"+noticeEnd, func(b []byte, piece []match) []byte {
		for _, m := range piece {
			if m != matches[0] {
				b = append(b, ',')
			}
			b = encode.ReceiptAt(b, m.receipt(), m.frame, m.index)
		}
		return b
	})
}

// encodeInPieces encodes receipts on all processors. Each piece has a buffer that is still in the caches, and the result gets just the room that it needs.
func encodeInPieces(opening []byte, matches []match, closing string, appendPiece func([]byte, []match) []byte) []byte {
	buffers := make([]*[]byte, (len(matches)+pieceSize-1)/pieceSize)
	parallel.For(len(buffers), func(i int) {
		buffers[i] = idleBuffers.Get().(*[]byte)
		*buffers[i] = appendPiece((*buffers[i])[:0], matches[i*pieceSize:min((i+1)*pieceSize, len(matches))])
	})
	pieces := append(make([][]byte, 0, len(buffers)+2), opening)
	for _, buffer := range buffers {
		pieces = append(pieces, *buffer)
	}
	whole := bytes.Join(append(pieces, []byte(closing)), nil)
	for _, buffer := range buffers {
		idleBuffers.Put(buffer)
	}
	return whole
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
