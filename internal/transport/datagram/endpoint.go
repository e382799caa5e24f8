// Package datagram carries messages between validators over UDP, where one lost packet delays no other.
//
// A message is cut into shards, gets Reed-Solomon parity if the path is losing packets, and
// travels as SRTP under keys that the caller supplies. Every packet also carries feedback, from
// which each end measures the round trip, the queueing delay and the loss. Small, urgent messages leave at once.
// The others wait for a congestion window, and their lost packets are sent again for a second or two.
// Nothing is put in order, and any message may be lost.
package datagram

import (
	"net/netip"
	"slices"
	"sync"
	"time"
)

// A Socket sends and receives UDP datagrams.
type Socket interface {
	// Write sends a packet to a peer if it can do so without waiting, and otherwise drops it. One goroutine at a time calls it.
	Write(peer int, to netip.AddrPort, packet []byte)
	// Serve calls handle for each datagram until Close, perhaps concurrently.
	Serve(handle Handler)
	Close()
}

// A Handler takes a datagram, and how long that has lain unread in the socket, or 0 if that is unknown.
// It may overwrite the datagram, but must not keep it, or block.
type Handler func(datagram []byte, from netip.AddrPort, unread time.Duration)

// A SegmentWriter is a Socket that can send several packets for about the cost of one.
type SegmentWriter interface {
	// WriteSegments is Write for packets of one size, which lie one after the other.
	WriteSegments(peer int, to netip.AddrPort, packets []byte, size int)
}

// WriteSegments sends packets of one size through any Socket.
func WriteSegments(socket Socket, peer int, to netip.AddrPort, packets []byte, size int) {
	if writer, ok := socket.(SegmentWriter); ok && len(packets) > size {
		writer.WriteSegments(peer, to, packets, size)
	} else {
		writeEach(socket, peer, to, packets, size)
	}
}

func writeEach(socket Socket, peer int, to netip.AddrPort, packets []byte, size int) {
	for packet := range slices.Chunk(packets, size) {
		socket.Write(peer, to, packet)
	}
}

// An Endpoint is one node's end of its paths to all the others. Nodes are numbered from zero.
type Endpoint struct {
	self   int
	paths  []*Path
	sender sender

	close func()
}

// Start takes over the socket. It calls receive, which then owns the message, one call at a
// time for each peer. A call that blocks holds up only that peer's messages, and Close.
func Start(socket Socket, self, nodes int, receive func(from int, message []byte)) *Endpoint {
	e := &Endpoint{self: self}
	e.sender = sender{socket: socket, queue: make(chan outgoing, maxOutgoing)}
	done := make(chan struct{})
	var group sync.WaitGroup
	for peer := range nodes {
		path := &Path{endpoint: e, peer: peer, meter: Meter{started: time.Now()}}
		path.inbox = inbox{receive: func(message []byte) { receive(peer, message) }, filled: make(chan struct{}, 1)}
		e.paths = append(e.paths, path)
		group.Go(func() { path.inbox.run(done) })
	}
	group.Go(func() { socket.Serve(e.handle) })
	group.Go(func() {
		e.sender.run(e.paths, done)
		socket.Close()
	})
	e.close = sync.OnceFunc(func() {
		close(done)
		group.Wait()
	})
	return e
}

// Path returns the path to a peer.
func (e *Endpoint) Path(peer int) *Path { return e.paths[peer] }

// Close sends what is queued, closes the socket, and waits for calls of receive to return.
func (e *Endpoint) Close() { e.close() }

func (e *Endpoint) handle(datagram []byte, from netip.AddrPort, unread time.Duration) {
	if ssrc, ok := peekSSRC(datagram); ok && senderOf(ssrc) < len(e.paths) {
		e.paths[senderOf(ssrc)].handle(ssrc, datagram, from, unread)
	}
}
