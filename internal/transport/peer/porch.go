package peer

import (
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/transport/link"
)

// holdFor is how long a porch keeps what it is given.
const holdFor = time.Second

// A porch holds bulk messages while there is no link for them. After a cut, datagrams
// get through before that link is back, and a peer that has been away asks for history at once.
type porch struct {
	mutex    sync.Mutex
	messages [][]byte
	size     int
	until    time.Time
}

// pass sends what is held and then the message, if any. Without a link, it holds that too.
func (p *porch) pass(message []byte, to *atomic.Pointer[link.Link]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); p.messages == nil || now.After(p.until) {
		p.messages, p.size, p.until = nil, 0, now.Add(holdFor)
	}
	if message != nil && p.size+len(message) <= MaxMessage {
		p.messages, p.size = append(p.messages, message), p.size+len(message)
	}
	if current := to.Load(); current != nil {
		for _, held := range p.messages {
			current.Send(held)
		}
		p.messages = nil
	}
}
