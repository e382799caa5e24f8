package datagram

import "sync"

const (
	// maxInbox bounds the bytes that wait for one peer's Receive. Messages beyond it are dropped.
	maxInbox = 4 << 20
	// messageCost is charged for each waiting message, so that tiny ones are bounded too.
	messageCost = 64
)

// An inbox holds one peer's finished messages, so that a slow Receive holds up no socket.
type inbox struct {
	receive func(message []byte)
	filled  chan struct{}

	mutex    sync.Mutex
	messages [][]byte
	size     int

	delivering sync.Mutex
	batch      [][]byte
}

func (b *inbox) put(message []byte) {
	b.mutex.Lock()
	if b.size+len(message)+messageCost <= maxInbox {
		b.messages, b.size = append(b.messages, message), b.size+len(message)+messageCost
	}
	b.mutex.Unlock()
	signal(b.filled)
}

// run delivers messages until done is closed.
func (b *inbox) run(done <-chan struct{}) {
	for {
		select {
		case <-b.filled:
			b.flush()
		case <-done:
			return
		}
	}
}

// flush returns once every message that was put before the call has been delivered.
func (b *inbox) flush() {
	b.delivering.Lock()
	defer b.delivering.Unlock()
	b.mutex.Lock()
	b.batch, b.messages, b.size = b.messages, b.batch[:0], 0
	b.mutex.Unlock()
	for _, message := range b.batch {
		b.receive(message)
	}
	clear(b.batch)
}

func signal(waiter chan struct{}) {
	select {
	case waiter <- struct{}{}:
	default:
	}
}
