package memnet

import (
	"bytes"
	"net"
	"net/netip"
	"syscall"
	"time"

	"kestrel/internal/transport/datagram"
)

// socketQueue is how many packets may wait for a socket's reader. Further ones are lost.
const socketQueue = 1024

type packet struct {
	piece
	from netip.AddrPort
}

type socket struct {
	net     *Net
	at      netip.AddrPort
	arrived chan packet
	closed  chan struct{}
}

// ListenUDP implements transport.Net.
func (n *Net) ListenUDP(address netip.AddrPort, _ int) (datagram.Socket, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.sockets[address] != nil {
		return nil, &net.OpError{Op: "listen", Net: "udp", Err: syscall.EADDRINUSE}
	}
	s := &socket{net: n, at: address, arrived: make(chan packet, socketQueue), closed: make(chan struct{})}
	n.sockets[address] = s
	return s, nil
}

func (s *socket) Write(_ int, address netip.AddrPort, data []byte) {
	s.net.mu.Lock()
	defer s.net.mu.Unlock()
	if to := s.net.sockets[address]; to != nil && len(to.arrived) < cap(to.arrived) {
		to.arrived <- packet{piece{bytes.Clone(data), time.Now().Add(Latency)}, s.at}
	}
}

func (s *socket) Serve(handle datagram.Handler) {
	for {
		select {
		case p := <-s.arrived:
			time.Sleep(time.Until(p.due))
			handle(p.data, p.from, 0)
		case <-s.closed:
			return
		}
	}
}

func (s *socket) Close() {
	s.net.mu.Lock()
	defer s.net.mu.Unlock()
	if s.net.sockets[s.at] == s {
		delete(s.net.sockets, s.at)
		close(s.closed)
	}
}
