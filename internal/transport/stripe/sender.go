package stripe

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"kestrel/internal/transport/link"
)

const (
	// An acknowledgement is overdue when it takes ackSlack more than the shortest round trip.
	ackSlack = 5 * time.Millisecond
	// Probes come ever more slowly, and stop at maxProbePause, since by then TCP's own timer has fired.
	maxProbePause = 200 * time.Millisecond
	// probeEvery bounds how many messages are kept for want of asking whether they arrived.
	probeEvery = 32
	// messageCost is charged for each undelivered message, so that tiny ones are bounded too.
	messageCost = 64
)

// A Sender is the end of a link whose messages may be striped. Its methods are safe for concurrent use.
type Sender struct {
	main           *link.Link
	maxUndelivered int
	acked          chan struct{} // wakes the goroutine that waits for room

	mutex       sync.Mutex
	delivered   uint64
	undelivered []outgoing
	bytes       int // of the undelivered
	urgent      int // how many of them are
	unprobed    int
	window      Window
	subflows    []*subflow
	prober      *time.Timer
	probePause  time.Duration
}

type outgoing struct {
	message []byte
	// sent is set if the message was urgent, and so is acknowledged at once.
	sent time.Time
}

type subflow struct {
	*link.Link
	// unacked holds when each piece was sent that has yet to be acknowledged.
	unacked []time.Time
}

// NewSender returns a Sender that keeps at most so many bytes for the Receiver.
func NewSender(main *link.Link, maxUndelivered int) *Sender {
	s := &Sender{main: main, maxUndelivered: maxUndelivered, acked: make(chan struct{}, 1), window: NewWindow()}
	s.prober = time.AfterFunc(time.Hour, s.probeAgain)
	return s
}

// Run runs the main link, as link.Link.Run does. It also ends when any subflow does.
func (s *Sender) Run(ctx context.Context, receive func(message []byte) error) error {
	defer s.prober.Stop()
	return s.main.Run(ctx, func(message []byte) error {
		if message[0] == control {
			return s.takeAck(nil, message)
		}
		return receive(message)
	})
}

// Join runs a subflow until it, the main link or the context ends. The caller admits at most Subflows.
func (s *Sender) Join(ctx context.Context, joined *link.Link) {
	defer s.Close()
	flow := &subflow{Link: joined}
	s.add(flow)
	go func() {
		<-s.main.Done()
		joined.Close()
	}()
	_ = joined.Run(ctx, func(record []byte) error { return s.takeAck(flow, record) }) // the Receiver logs why
}

func (s *Sender) add(flow *subflow) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	striping := s.striping()
	if s.subflows = append(s.subflows, flow); striping || !s.striping() {
		return
	}
	// The main link is slow, or there would be no subflows. Do not wait for what is stuck in it.
	for i, waiting := range s.undelivered {
		if !s.stripe(s.delivered+uint64(i), waiting.message) {
			s.Close()
		}
	}
}

func (s *Sender) striping() bool { return len(s.subflows) >= Subflows/2 }

// Close ends the link and its subflows.
func (s *Sender) Close() { s.main.Close() }

// Send is as link.Link.Send. After it has reported false, the link must be closed.
func (s *Sender) Send(message []byte) bool { return s.send(outgoing{message: message}) }

// SendUrgent is Send for a message that must not wait for TCP's timers. It costs an acknowledgement.
func (s *Sender) SendUrgent(message []byte) bool {
	return s.send(outgoing{message: message, sent: time.Now()})
}

func (s *Sender) send(out outgoing) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.bytes+len(out.message)+messageCost > s.maxUndelivered {
		return false
	}
	number := s.delivered + uint64(len(s.undelivered))
	s.undelivered, s.bytes = append(s.undelivered, out), s.bytes+len(out.message)+messageCost
	if !out.sent.IsZero() {
		s.urgent++
	}
	if s.striping() {
		return s.stripe(number, out.message)
	}
	if !s.main.Send(out.message) {
		return false
	}
	if !out.sent.IsZero() {
		s.probePause = ackSlack
		s.prober.Reset(s.window.roundTrip + ackSlack)
	} else if s.unprobed++; s.unprobed < probeEvery {
		return true
	}
	s.unprobed = 0
	return s.main.Send(probe)
}

// probeAgain sends a packet after one that may be lost. The answer to it makes TCP repeat the lost one.
func (s *Sender) probeAgain() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.urgent > 0 && !s.striping() && s.probePause < maxProbePause && s.main.Send(probe) {
		s.probePause *= 4
		s.prober.Reset(s.window.roundTrip + s.probePause)
	}
}

// stripe puts the pieces on the least busy subflows. It leaves out those that are repairing a loss, up to half of all.
func (s *Sender) stripe(number uint64, message []byte) bool {
	now, queued := time.Now(), 0
	for _, flow := range s.subflows {
		queued += flow.Queued()
	}
	// A Receiver can acknowledge what it has not read, so the undelivered bytes do not bound these. Parity at most triples them.
	if queued+len(message) > 3*s.maxUndelivered {
		return false
	}
	overdue := func(flow *subflow) time.Duration {
		if len(flow.unacked) == 0 {
			return 0
		}
		return max(now.Sub(flow.unacked[0])-s.window.roundTrip-queueTarget, 0)
	}
	slices.SortStableFunc(s.subflows, func(a, b *subflow) int {
		return cmp.Or(cmp.Compare(overdue(a), overdue(b)), cmp.Compare(len(a.unacked), len(b.unacked)))
	})
	usable := len(s.subflows)
	for usable > len(s.subflows)/2 && overdue(s.subflows[usable-1]) > 0 {
		usable--
	}
	for i, record := range cut(number, message, shapeFor(len(message), usable)) {
		flow := s.subflows[i]
		if flow.unacked = append(flow.unacked, now); len(flow.unacked) > s.maxUndelivered/messageCost || !flow.Send(record) {
			return false
		}
	}
	return true
}

// takeAck takes an acknowledgement from a subflow, or with nil, from the main link.
func (s *Sender) takeAck(from *subflow, record []byte) error {
	delivered, err := decodeAck(record)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delivered > s.delivered+uint64(len(s.undelivered)) || from != nil && len(from.unacked) == 0 {
		return errors.New("an acknowledgement of what was not sent")
	}
	if from != nil {
		from.unacked = from.unacked[1:]
	}
	for ; s.delivered < delivered; s.delivered++ {
		out := s.undelivered[0]
		if !out.sent.IsZero() {
			s.window.Acknowledged(len(out.message), s.bytes, time.Since(out.sent))
			s.urgent--
		}
		s.undelivered[0] = outgoing{}
		s.undelivered, s.bytes = s.undelivered[1:], s.bytes-len(out.message)-messageCost
	}
	if s.urgent == 0 {
		s.prober.Stop()
	}
	select {
	case s.acked <- struct{}{}:
	default:
	}
	return nil
}

// AwaitRoom waits until Window.HasRoom holds, and reports false if the
// link ended first. One goroutine at a time may wait, here or in AwaitSpare.
func (s *Sender) AwaitRoom() bool {
	return s.await(nil, func() bool { return s.window.HasRoom(s.bytes, s.urgent) })
}

// AwaitSpare waits until the path can take more without a queue building up, but no longer than the
// timeout. Bulk data that is sent after it, with SendUrgent, uses only what other traffic leaves.
func (s *Sender) AwaitSpare(timeout time.Duration) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	s.await(timer.C, func() bool { return s.window.HasSpare(s.bytes) })
}

func (s *Sender) await(timeout <-chan time.Time, ready func() bool) bool {
	for {
		s.mutex.Lock()
		done := ready()
		s.mutex.Unlock()
		if done {
			return true
		}
		select {
		case <-s.acked:
		case <-timeout:
			return false
		case <-s.main.Done():
			return false
		}
	}
}
