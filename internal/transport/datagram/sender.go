package datagram

import "time"

const (
	// maxOutgoing bounds the messages that wait for the sender. It never waits for the
	// network, so they pile up only while it gets no processor.
	maxOutgoing = 8192
	// reviewInterval is how often idle paths are probed, and the loss of all paths is pooled.
	reviewInterval = 100 * time.Millisecond
	// idleAfter is longer than the time between heartbeats, so that a path which has those needs no probes.
	idleAfter = 150 * time.Millisecond
)

// An outgoing message is a probe if it is empty.
type outgoing struct {
	path    *Path
	message []byte
	protect bool
}

// A sender is the one goroutine that encodes, encrypts and writes, which keeps that work off the callers of Send.
type sender struct {
	socket Socket
	queue  chan outgoing

	splitter   splitter
	buffer     []byte
	pooledLoss float64
}

func (s *sender) enqueue(o outgoing) {
	select {
	case s.queue <- o:
	default:
	}
}

// run sends until done is closed, and then sends what is still queued.
func (s *sender) run(paths []*Path, done <-chan struct{}) {
	ticker := time.NewTicker(reviewInterval)
	defer ticker.Stop()
	for {
		select {
		case o := <-s.queue:
			s.send(o)
		case <-ticker.C:
			s.review(paths)
		case <-done:
			for range len(s.queue) {
				s.send(<-s.queue)
			}
			return
		}
	}
}

func (s *sender) review(paths []*Path) {
	now := time.Now()
	short, long := make([]float64, 0, len(paths)), make([]float64, 0, len(paths))
	for _, path := range paths {
		idle, loss := path.review(now)
		if idle {
			s.send(outgoing{path: path})
		}
		if loss != nil {
			short, long = append(short, loss.randomShort.value()), append(long, loss.randomLong.value())
		}
	}
	s.pooledLoss = max(pooledLoss(short), pooledLoss(long))
}

func (s *sender) send(o outgoing) {
	plan, ok := o.path.plan(o.message, o.protect, s.pooledLoss)
	if !ok {
		return
	}
	shards := [][]byte{nil}
	if len(o.message) > 0 {
		shards = s.splitter.split(o.message, plan.parity)
	}
	s.buffer = s.buffer[:0]
	for i, shard := range shards {
		p := plan.header
		p.sequence, p.index, p.shard = p.sequence+uint64(i), i, shard
		var err error
		if s.buffer, err = plan.cipher.seal(s.buffer, &p); err != nil {
			return // the keys have protected 2^48 packets, and may protect no more
		}
	}
	o.path.sent.Add(uint64(len(s.buffer)))
	s.socket.Write(Burst{Peer: o.path.peer, To: plan.address, Data: s.buffer, Size: overhead + len(shards[0]), Offload: plan.clean})
}
