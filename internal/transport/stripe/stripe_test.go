package stripe

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"kestrel/internal/transport/link"
)

const (
	maxMessage = 1 << 20
	patience   = time.Minute
)

var limits = link.Limits{Message: maxMessage, Queue: 64 * maxMessage, Silence: time.Hour}

// A valve holds back what is read through it while it is locked, as TCP does after a loss.
type valve struct {
	net.Conn
	sync.RWMutex
}

func (v *valve) Read(data []byte) (int, error) {
	n, err := v.Conn.Read(data)
	v.RLock()
	defer v.RUnlock()
	return n, err
}

func pipe() (near, far *link.Link, down *valve) {
	a, b := net.Pipe()
	down = &valve{Conn: b}
	return link.New(a, limits), link.New(down, limits), down
}

type pair struct {
	*testing.T
	sender   *Sender
	receiver *Receiver
	main     *valve
	received chan []byte
	ended    chan error
}

func newPair(t *testing.T) *pair {
	t.Parallel()
	near, far, main := pipe()
	p := &pair{T: t, sender: NewSender(near, limits.Queue), main: main, received: make(chan []byte, 1000), ended: make(chan error, 1)}
	p.receiver = NewReceiver(far, maxMessage, func(message []byte) error { p.received <- message; return nil })
	go func() { _ = p.sender.Run(t.Context(), func([]byte) error { return nil }) }()
	go func() { p.ended <- p.receiver.Run(t.Context()) }()
	return p
}

// join adds subflows, of which the first few deliver nothing until the test ends.
func (p *pair) join(count, stuck int) (valves []*valve) {
	for i := range count {
		near, far, down := pipe()
		if i < stuck {
			down.Lock()
			p.Cleanup(down.Unlock)
		}
		go p.sender.Join(p.Context(), near)
		go p.receiver.Join(p.Context(), far)
		valves = append(valves, down)
	}
	return valves
}

func (p *pair) send(sizes ...int) (sent [][]byte) {
	for _, size := range sizes {
		message := make([]byte, size)
		for i := range message {
			message[i] = byte(1 + rand.IntN(255))
		}
		if sent = append(sent, message); !p.sender.SendUrgent(message) {
			p.Fatal("the link refused a message")
		}
	}
	return sent
}

func (p *pair) expect(messages [][]byte) {
	p.Helper()
	for i, want := range messages {
		select {
		case got := <-p.received:
			if !bytes.Equal(got, want) {
				p.Fatalf("message %d has %d bytes that differ from the %d sent", i, len(got), len(want))
			}
		case <-time.After(patience):
			p.Fatalf("message %d never arrived", i)
		}
	}
}

func TestMessagesPassStuckConnectionsOnceAndInOrder(t *testing.T) {
	p := newPair(t)
	sizes := []int{1, 60_000, 300, pieceSize, pieceSize + 1, maxMessage, 2}
	p.expect(p.send(sizes...))

	p.main.Lock()
	stuck := p.send(sizes...)
	p.join(Subflows, 2)
	p.expect(stuck)
	p.expect(p.send(sizes...))

	p.main.Unlock()
	for range 20 {
		p.expect(p.send(sizes...))
	}
}

func TestAFewSubflowsAreNotUsed(t *testing.T) {
	p := newPair(t)
	p.join(3, 3)
	p.expect(p.send(60_000, 1))
}

func TestTheLinkEndsWithASubflow(t *testing.T) {
	p := newPair(t)
	_ = p.join(Subflows, 0)[7].Close()
	select {
	case err := <-p.ended:
		t.Log("the link ended:", err)
	case <-time.After(patience):
		t.Fatal("the link outlived its subflow")
	}
}

func TestAnUnacknowledgedMessageIsFollowedByMoreBytes(t *testing.T) {
	t.Parallel()
	a, b := net.Pipe()
	sender := NewSender(link.New(a, limits), limits.Queue)
	go func() { _ = sender.Run(t.Context(), nil) }()
	sender.SendUrgent([]byte{7})
	want := []byte{1, 7, 1, control, 1, control, 1, control}
	got := make([]byte, len(want))
	_ = b.SetReadDeadline(time.Now().Add(patience))
	if _, err := io.ReadFull(b, got); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("got %v, %v", got, err)
	}
}

func TestFalsePiecesEndTheLinkAndUseBoundedMemory(t *testing.T) {
	large := func(number uint64) []byte {
		return cut(number, make([]byte, maxMessage), shapeFor(maxMessage, Subflows))[0]
	}
	for name, records := range map[string][][]byte{
		"no data pieces":      {{0, 1, 0, 2, 0, 9}},
		"an index too high":   {{0, 1, 1, 2, 3, 9}},
		"the wrong size":      {{0, 5, 1, 2, 0, 9}},
		"two shapes":          {{1, 1, 1, 2, 0, 9}, {1, 1, 1, 3, 3, 9}},
		"one piece twice":     {large(0), large(0)},
		"too many incomplete": {large(1), large(2), large(3), large(4)},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			near, far, _ := pipe()
			go func() { _ = near.Run(t.Context(), func([]byte) error { return nil }) }()
			for _, record := range records {
				near.Send(record)
			}
			time.AfterFunc(patience, far.Close)
			p.receiver.Join(t.Context(), far)
			if err := <-p.ended; err == net.ErrClosed || len(p.received) > 0 { //nolint:errorlint // far.Close gives this very error.
				t.Fatalf("the link ended with %q, after %d messages", err, len(p.received))
			}
		})
	}
}

// The path has a round trip of 2 ms and one queue, which the bulk data has to itself.
func TestBulkDataFillsAPathWithoutALongQueue(t *testing.T) {
	const size, roundTrip, duration = 8 << 10, 2 * time.Millisecond, 10 * time.Second
	type packet struct{ sent, acked time.Duration }
	for _, bytesPerSecond := range []int{750_000, 12_000_000, 100_000_000} {
		w, service := NewWindow(), size*time.Second/time.Duration(bytesPerSecond)
		var flight []packet
		var now, idleAt, longestQueue time.Duration
		delivered := 0
		for ; now < duration; delivered += size {
			for len(flight)*size < w.bytes {
				longestQueue = max(longestQueue, idleAt-now)
				idleAt = max(idleAt, now) + service
				flight = append(flight, packet{now, idleAt + roundTrip})
			}
			now = flight[0].acked
			w.Acknowledged(size, len(flight)*size, now-flight[0].sent)
			flight = flight[1:]
		}
		if longestQueue > 3*queueTarget || float64(delivered) < 0.9*duration.Seconds()*float64(bytesPerSecond) {
			t.Errorf("at %d bytes a second: %d bytes delivered, and a queue of %v", bytesPerSecond, delivered, longestQueue)
		}
	}
}

func TestAReceiverThatAcknowledgesWithoutReadingHoldsBoundedMemory(t *testing.T) {
	t.Parallel()
	const bound = 2 * maxMessage
	main, _, _ := pipe()
	sender := NewSender(main, bound)
	var subflows []*link.Link
	for range Subflows {
		unread, _, _ := pipe()
		subflows = append(subflows, unread)
		sender.add(&subflow{Link: unread})
	}
	for sent := uint64(1); sent <= 200 && sender.Send(make([]byte, 100_000)); sent++ {
		if err := sender.takeAck(nil, encodeAck(sent)); err != nil {
			t.Fatal(err)
		}
	}
	queued := 0
	for _, unread := range subflows {
		queued += unread.Queued()
	}
	if queued > 4*bound {
		t.Errorf("%d bytes wait in the subflows of a link that may keep %d", queued, bound)
	}
}

// What waits in the socket is wasted if the receiver turns to another sender, and on a thin link it soon does.
func TestAPathThatDeliversNothingIsGivenLittle(t *testing.T) {
	t.Parallel()
	unread, _, _ := pipe()
	sender := NewSender(unread, limits.Queue)
	sender.Close() // so that AwaitRoom answers at once
	sent := 0
	for ; sender.AwaitRoom(); sent++ {
		sender.SendUrgent(make([]byte, 12<<10))
	}
	if sent != maxUrgent {
		t.Errorf("it took %d messages", sent)
	}
}
