package netem

import (
	"container/heap"
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"time"

	"kestrel/internal/transport/datagram"
)

const (
	dueSize = 8
	// maxHeld bounds the packets that wait for their time.
	maxHeld = 1 << 16
)

// A schedule says when a packet of so many bytes, sent now, reaches a peer, or that it is lost.
type schedule func(peer, size int) (due time.Time, ok bool)

// emulate puts an emulated network under a socket. Every node must do so, or none, and all must
// share one clock. The sender writes the due time before each packet, and the receiver holds the
// packet until then, so that packets in flight outlive a sender that is killed.
func emulate(inner datagram.Socket, schedule schedule) datagram.Socket {
	return &emulated{Socket: inner, schedule: schedule, timer: time.NewTimer(0)}
}

type emulated struct {
	datagram.Socket
	schedule schedule
	buffer   []byte

	mutex sync.Mutex
	held  heldPackets
	count uint64
	timer *time.Timer // set for the first of held
}

func (e *emulated) Write(peer int, to netip.AddrPort, packet []byte) {
	e.WriteSegments(peer, to, packet, len(packet))
}

// WriteSegments gives each packet its own time, and its own chance to be lost.
func (e *emulated) WriteSegments(peer int, to netip.AddrPort, packets []byte, size int) {
	e.buffer = e.buffer[:0]
	for packet := range slices.Chunk(packets, size) {
		if due, ok := e.schedule(peer, size); ok {
			e.buffer = append(binary.BigEndian.AppendUint64(e.buffer, uint64(due.UnixNano())), packet...)
		}
	}
	datagram.WriteSegments(e.Socket, peer, to, e.buffer, dueSize+size)
}

func (e *emulated) Serve(handle datagram.Handler) {
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		e.Socket.Serve(e.hold)
	}()
	for {
		select {
		case <-e.timer.C:
			for packet := e.takeDue(); packet != nil; packet = e.takeDue() {
				handle(packet.buffer[:packet.size], packet.from, max(time.Since(time.Unix(0, packet.due)), 0))
				sparePackets.Put(packet)
			}
		case <-closed:
			return
		}
	}
}

func (e *emulated) hold(stamped []byte, from netip.AddrPort, unread time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(stamped) < dueSize || len(stamped) > dueSize+datagram.MaxPacket || len(e.held) == maxHeld {
		return
	}
	packet := sparePackets.Get().(*heldPacket)
	packet.due, packet.order, packet.from = int64(binary.BigEndian.Uint64(stamped)), e.count, from
	packet.due = max(packet.due, time.Now().Add(-unread).UnixNano()) // if it really took longer
	packet.size = copy(packet.buffer[:], stamped[dueSize:])
	e.count++
	if heap.Push(&e.held, packet); e.held[0] == packet {
		e.timer.Reset(packet.wait())
	}
}

// takeDue returns a packet whose time has come, or else sets the timer for the next.
func (e *emulated) takeDue() *heldPacket {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.held) == 0 {
		return nil
	}
	if wait := e.held[0].wait(); wait > 0 {
		e.timer.Reset(wait)
		return nil
	}
	return heap.Pop(&e.held).(*heldPacket)
}

type heldPacket struct {
	due    int64
	order  uint64 // of arrival, which breaks ties
	from   netip.AddrPort
	size   int
	buffer [datagram.MaxPacket]byte
}

var sparePackets = sync.Pool{New: func() any { return new(heldPacket) }}

func (p *heldPacket) wait() time.Duration { return time.Until(time.Unix(0, p.due)) }

// heldPackets is a heap, with the earliest first.
type heldPackets []*heldPacket

func (h heldPackets) Len() int      { return len(h) }
func (h heldPackets) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *heldPackets) Push(p any)   { *h = append(*h, p.(*heldPacket)) }

func (h heldPackets) Less(i, j int) bool {
	return h[i].due < h[j].due || h[i].due == h[j].due && h[i].order < h[j].order
}

func (h *heldPackets) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}
