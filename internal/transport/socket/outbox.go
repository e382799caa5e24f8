package socket

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
)

// Allowance is the backlog that any socket may have, whatever the others do.
const Allowance = 64 << 10

// A Budget bounds the sum of many sockets' backlogs beyond their Allowance.
type Budget struct {
	// A budget has either a Limit, or a Whole that it is a share of. Both count every byte that they are told of.
	Limit int64
	Whole *Budget
	// Spared is how many of a share's bytes are not counted in the Whole.
	Spared int64
	used   atomic.Int64
}

// Spend counts bytes that wait outside any socket. A negative size gives them back.
func (b *Budget) Spend(size int) {
	used := b.used.Add(int64(size))
	if b.Spared > 0 {
		size = int(max(used, b.Spared) - max(used-int64(size), b.Spared))
	}
	if b.Whole != nil {
		b.Whole.Spend(size)
	}
}

// Used returns how many bytes are held.
func (b *Budget) Used() int64 { return b.used.Load() }

// free returns what is left of the limit.
func (b *Budget) free() int64 {
	if b.Whole != nil {
		return b.Whole.free()
	}
	return b.Limit - b.Used()
}

// Exhausted reports whether more is held than is allowed. A share may hold three times what is free, so one
// alone gets three quarters, and many leave some for a newcomer: Choudhury and Hahne's dynamic threshold.
func (b *Budget) Exhausted() bool {
	if b.Whole == nil {
		return b.free() < 0
	}
	return b.Used() > 3*b.free() || b.Whole.Exhausted()
}

// A message comes in two pieces, so that many sockets can share its body.
type message struct {
	head, body []byte
	kind       websocket.MessageType
	// records counts those that SendRecord has put in it.
	records int
	// control, if not nil, is a whole frame that is written in place of a message.
	control []byte
}

// fullMessage is the size at which a binary message takes no further records. The
// other end handles nothing of a message until it has all, so a larger one would add delay.
const fullMessage = 8 << 10

type outbox struct {
	mu      sync.Mutex
	queue   []message
	spare   []message     // the previous queue, for reuse
	backlog int           // bytes queued or being written
	writing bool          // a goroutine is running flush
	used    bool          // flush has run since wasIdle did
	shrunk  chan struct{} // if not nil, closed when the backlog next shrinks
	retired int64         // bytes that have been written
	checked checkpoint
	// pongs counts those in the queue, of which the last has the index lastPong.
	pongs, lastPong int
}

// Rationed reports whether the socket's budget is used up, so that it may have only its Allowance.
func (s *Socket) Rationed() bool { return s.limits.Budget != nil && s.limits.Budget.Exhausted() }

// Send queues head and body as one message, and does not copy them. It never
// waits or refuses: the caller keeps the queue bounded by asking Full first,
// and can still add a last word when it is.
func (s *Socket) Send(head, body []byte) { s.send(websocket.MessageText, head, body) }

// SendBinary is Send for a binary message.
func (s *Socket) SendBinary(head, body []byte) { s.send(websocket.MessageBinary, head, body) }

func (s *Socket) send(kind websocket.MessageType, head, body []byte) {
	o := &s.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queue = append(o.queue, message{head: head, body: body, kind: kind})
	s.queued(len(head) + len(body))
}

// SendRecord is Send for bytes that may share a binary message with those queued just before and after them.
// It calls write, which appends them, with the queue locked: records leave in the order of those calls.
func (s *Socket) SendRecord(write func([]byte) []byte) {
	o := &s.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if n := len(o.queue); n == 0 || o.queue[n-1].records == 0 || len(o.queue[n-1].body) >= fullMessage {
		o.queue = append(o.queue, message{kind: websocket.MessageBinary})
	}
	last := &o.queue[len(o.queue)-1]
	before := len(last.body)
	last.body = write(last.body)
	last.records++
	s.queued(len(last.body) - before)
}

// queued accounts for bytes that have joined the queue, and sees that they get written.
func (s *Socket) queued(size int) {
	s.grow(size)
	if !s.outbox.writing {
		s.outbox.writing = true
		go s.flush()
	}
}

func (s *Socket) grow(size int) {
	before := max(s.outbox.backlog, Allowance)
	s.outbox.backlog += size
	if excess := max(s.outbox.backlog, Allowance) - before; excess != 0 && s.limits.Budget != nil {
		s.limits.Budget.Spend(excess)
	}
}

// Backlog returns how many bytes are still to be written.
func (s *Socket) Backlog() int {
	s.outbox.mu.Lock()
	defer s.outbox.mu.Unlock()
	return s.outbox.backlog
}

// Full reports whether the other end has fallen too far behind to be sent more.
func (s *Socket) Full() bool {
	backlog := s.Backlog()
	return backlog > s.limits.Backlog || backlog > Allowance && s.Rationed()
}

// Drain waits until at most so many bytes are unwritten, and reports whether the socket is still open.
func (s *Socket) Drain(to int) bool {
	for o := &s.outbox; ; {
		o.mu.Lock()
		drained := o.backlog <= to
		if !drained && o.shrunk == nil {
			o.shrunk = make(chan struct{})
		}
		shrunk := o.shrunk
		o.mu.Unlock()
		if drained {
			break
		}
		<-shrunk // A write ends within Limits.WritePatience, one way or the other.
	}
	select {
	case <-s.done:
		return false
	default:
		return true
	}
}

// linger is how long a busy socket lets messages gather between writes. Waking
// a thread and making a system call cost more than all else that a small message needs.
const linger = 500 * time.Microsecond

// After a write of manyRecords, a client's gather for longLinger. Each message costs the node about as much as the signatures of two sends.
const manyRecords, longLinger = 3, 2 * time.Millisecond

// flush writes until the queue is empty.
func (s *Socket) flush() {
	for burst := s.take(); burst != nil; burst = s.take() {
		if err := s.write(burst); err != nil {
			s.Close()
		}
		time.Sleep(s.retire(burst))
	}
}

// take returns all that is queued. If that is nothing, the writing is over.
func (s *Socket) take() (burst []message) {
	o := &s.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	o.used, o.pongs = true, 0
	if o.writing = len(o.queue) > 0; o.writing {
		burst, o.queue, o.spare = o.queue, o.spare, nil
	}
	return burst
}

// retire accounts for a written burst, and returns how long the next ones should gather, if small ones are coming thick and fast.
func (s *Socket) retire(burst []message) time.Duration {
	size, count, records := 0, 0, 0
	for _, m := range burst {
		size += len(m.head) + len(m.body)
		count, records = count+max(m.records, 1), records+m.records
	}
	clear(burst)
	o := &s.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	s.grow(-size)
	o.retired += int64(size)
	if o.shrunk != nil {
		close(o.shrunk)
		o.shrunk = nil
	}
	o.spare = burst[:0]
	switch {
	case count+len(o.queue) <= 1 || size+o.backlog >= mostHeld:
		return 0
	case records >= manyRecords && s.masks:
		return longLinger
	}
	return linger
}

func (s *Socket) write(burst []message) (err error) {
	whole := borrow()
	defer giveBack(whole)
	s.wire.cork()
	for i := 0; i < len(burst) && err == nil; i++ {
		if m := &burst[i]; m.control != nil {
			_, err = s.plain.Write(m.control)
			continue
		} else if len(m.body) > mostHeld {
			err = s.writeInPieces(m)
			continue
		}
		whole.Reset()
		whole.Write(burst[i].head)
		whole.Write(burst[i].body)
		err = s.frames.Write(context.Background(), burst[i].kind, whole.Bytes())
	}
	if failed := s.wire.uncork(); err == nil {
		err = failed
	}
	return err
}

// writeInPieces spares a large message the copy that would join its head and body.
func (s *Socket) writeInPieces(m *message) error {
	w, err := s.frames.Writer(context.Background(), m.kind)
	for _, piece := range [][]byte{m.head, m.body} {
		if err == nil {
			_, err = w.Write(piece)
		}
	}
	if err != nil {
		return err
	}
	return w.Close()
}
