package datagram

import (
	"net"
	"net/netip"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A socketGroup is as many sockets on one port as there are nodes. The kernel spreads the senders
// over them by address, which multiplies the room for packets that arrive while this process is not
// running. Each peer is also written to through a socket of its own, so that packets which wait
// for a dead host's ARP reply cannot fill the send buffer for the others.
type socketGroup []portableSocket

// Listen opens a UDP port for talking to so many nodes.
func Listen(address netip.AddrPort, nodes int) (Socket, error) {
	var group socketGroup
	for range nodes {
		member, err := listen(net.ListenConfig{Control: sharePort}, address)
		if err != nil {
			group.Close()
			return nil, err
		}
		group = append(group, member)
		address = member.conn.LocalAddr().(*net.UDPAddr).AddrPort()
	}
	return group, nil
}

func sharePort(_, _ string, raw syscall.RawConn) (failure error) {
	if err := raw.Control(func(fd uintptr) { failure = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }); err != nil {
		return err
	}
	return failure
}

// Write makes its own system calls, because the net package would wait for room in a full send buffer.
func (g socketGroup) Write(peer int, to netip.AddrPort, packet []byte) {
	raw, err := g[peer%len(g)].conn.SyscallConn() // a node that has joined since shares a socket
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) { _ = unix.Sendto(int(fd), packet, 0, socketAddress(to)) }) // a failure shows as loss
}

// socketAddress need not know the socket's family: Linux lets one that listens on both take an IPv4 address as it is.
func socketAddress(to netip.AddrPort) unix.Sockaddr {
	if ip := to.Addr().Unmap(); ip.Is4() {
		return &unix.SockaddrInet4{Addr: ip.As4(), Port: int(to.Port())}
	}
	return &unix.SockaddrInet6{Addr: to.Addr().As16(), Port: int(to.Port())}
}

func (g socketGroup) Serve(handle func([]byte, netip.AddrPort)) {
	var serving sync.WaitGroup
	for _, member := range g {
		serving.Go(func() { member.Serve(handle) })
	}
	serving.Wait()
}

func (g socketGroup) Close() {
	for _, member := range g {
		member.Close()
	}
}
