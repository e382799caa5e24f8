// Package datagram carries messages between validators over UDP, where one lost packet delays no other.
//
// A message is cut into shards, gets Reed-Solomon parity if the path is losing packets, and
// travels as SRTP under keys that the caller supplies. Every packet also carries feedback, from
// which each end measures the round trip and the loss. Nothing is sent again, put in order or
// slowed down: messages may be lost, repeated or reordered, and the caller limits its own rate.
package datagram

import (
	"net/netip"
	"sync"
	"time"
)

// A Burst is the packets of one message.
type Burst struct {
	Peer int
	To   netip.AddrPort
	// Data holds the packets end to end, each of Size bytes.
	Data []byte
	Size int
	// Offload lets the socket hand the packets to the kernel as one. That is cheaper, but a
	// queue on this host may then drop them all together, which would defeat parity.
	Offload bool
}

// A Socket sends and receives UDP datagrams.
type Socket interface {
	// Write sends what it can without waiting, and drops the rest. One goroutine at a time calls it.
	Write(burst Burst)
	// Serve calls handle for each datagram until Close, perhaps concurrently.
	// The handler may overwrite the datagram, but must not keep it, or block.
	Serve(handle func(datagram []byte, from netip.AddrPort))
	Close()
}

// An Endpoint is one node's end of its paths to all the others. Nodes are numbered from zero.
type Endpoint struct {
	self    int
	started time.Time
	paths   []*Path
	sender  sender

	close func()
}

// Start takes over the socket. It calls receive, which then owns the message, one call at a
// time for each peer. A call that blocks holds up only that peer's messages, and Close.
func Start(socket Socket, self, nodes int, receive func(from int, message []byte)) *Endpoint {
	e := &Endpoint{self: self, started: time.Now()}
	e.sender = sender{socket: socket, queue: make(chan outgoing, maxOutgoing)}
	done := make(chan struct{})
	var group sync.WaitGroup
	for peer := range nodes {
		path := &Path{endpoint: e, peer: peer}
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

func (e *Endpoint) handle(datagram []byte, from netip.AddrPort) {
	if ssrc, ok := peekSSRC(datagram); ok && senderOf(ssrc) < len(e.paths) {
		e.paths[senderOf(ssrc)].handle(ssrc, datagram, from)
	}
}

func (e *Endpoint) clock(now time.Time) timestamp { return timestamp(0).add(now.Sub(e.started)) }
