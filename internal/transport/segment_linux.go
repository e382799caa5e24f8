package transport

import (
	"context"
	"net/netip"
	"syscall"

	"kestrel/internal/transport/datagram"

	"golang.org/x/sys/unix"
)

// maxSegment keeps TCP's packets within 1,200 bytes, with IPv6 too. TCP is the way out when large datagrams
// are lost, so it must not depend on path MTU discovery, which hangs where ICMP is filtered.
const maxSegment, headersSize = 1200 - headersSize, 60

// smallSegment keeps them within 576 bytes, which every IPv4 host must accept.
const smallSegment = 576 - headersSize

// clampSegments limits the segments of a socket that is about to connect. The handshake makes the other end keep to that too.
func clampSegments(ctx context.Context, address string, socket syscall.RawConn) {
	size := maxSegment
	if to, err := netip.ParseAddrPort(address); err == nil && to.Addr().IsLoopback() {
		return
	} else if HasSmallSegments(ctx) {
		size = smallSegment
	} else if err == nil && ctx.Value(segmentKey{}) == jumboSegments && datagram.RouteMTU(to) >= datagram.JumboMTU {
		size = datagram.JumboMTU - headersSize
	}
	// A system that refuses still gives a connection that works on most paths.
	_ = socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, size)
	})
}
