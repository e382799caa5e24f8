package transport

import (
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxSegment keeps TCP's packets within 1,200 bytes, with IPv6 too. TCP is the way out when large datagrams
// are lost, so it must not depend on path MTU discovery, which hangs where ICMP is filtered.
const maxSegment = 1140

// clampSegments limits the segments of a socket that is about to connect. The handshake makes the other end keep to that too.
func clampSegments(address string, socket syscall.RawConn) {
	if to, err := netip.ParseAddrPort(address); err == nil && to.Addr().IsLoopback() {
		return
	}
	// A system that refuses still gives a connection that works on most paths.
	_ = socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, maxSegment)
	})
}
