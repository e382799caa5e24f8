package datagram

import (
	"slices"
	"time"
)

const (
	// maxOutgoing bounds the messages that wait for the sender. It never waits for the
	// network, so they pile up only while it gets no processor.
	maxOutgoing = 8192
	// ReviewInterval is how often idle paths are probed, and the loss of all paths is pooled.
	ReviewInterval = 100 * time.Millisecond
	// idleAfter is longer than the time between heartbeats, so that a path which has those needs no probes.
	idleAfter = 150 * time.Millisecond
	// Linux takes at most 64 packets and 64 KiB in one write.
	maxSegments, maxWrite = 64, 60 << 10
)

// An outgoing message is nil if it only wakes the path: the window has opened, or the peer is owed an acknowledgement.
type outgoing struct {
	path    *Path
	message *Message
}

// A sender is the one goroutine that encodes, encrypts and writes, which keeps that work off the callers of Send.
type sender struct {
	socket Socket
	queue  chan outgoing

	packets    []Packet
	buffer     []byte
	pooledLoss float64
	pool       Pool
}

func (s *sender) enqueue(o outgoing) {
	select {
	case s.queue <- o:
	default:
	}
}

// run sends until done is closed, and then sends what is still queued.
func (s *sender) run(paths []*Path, done <-chan struct{}) {
	ticker := time.NewTicker(ReviewInterval)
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
	for _, path := range paths {
		if socket, ok := s.socket.(RouteSocket); ok {
			path.reviewRoute(now, socket)
		}
		if path.review(now, &s.pool) {
			s.send(outgoing{path, new(Message)})
		}
	}
	s.pooledLoss = s.pool.Finish()
}

func (s *sender) send(o outgoing) {
	packets, cipher, address := o.path.take(s.packets[:0], o.message, s.pooledLoss)
	for rest := packets; len(rest) > 0; {
		count := oneWrite(rest)
		if s.seal(cipher, rest[:count]) != nil {
			break // the keys have protected 2^48 packets, and may protect no more
		}
		o.path.sent.Add(uint64(len(s.buffer)))
		WriteSegments(s.socket, o.path.peer, address, s.buffer, rest[0].Size)
		rest = rest[count:]
	}
	clear(packets)
	s.packets = packets
}

// oneWrite returns how many of the first packets can be written together. A queue in this host may drop
// those together too, so it leaves apart the packets whose parity counts on their being lost one by one.
func oneWrite(packets []Packet) (count int) {
	size := packets[0].Size
	for _, p := range packets[:min(len(packets), maxSegments, maxWrite/size)] {
		if p.Size != size || p.Message.parity > 0 {
			break
		}
		count++
	}
	return max(count, 1)
}

// seal fills the buffer with the encrypted packets.
func (s *sender) seal(cipher *cipher, packets []Packet) (err error) {
	s.buffer = slices.Grow(s.buffer[:0], len(packets)*packets[0].Size)
	for i := 0; i < len(packets) && err == nil; i++ {
		p := &packets[i]
		if p.length > 0 {
			p.shard = p.Message.shard(p.index)
		}
		s.buffer, err = cipher.seal(s.buffer, &p.packet)
	}
	return err
}
