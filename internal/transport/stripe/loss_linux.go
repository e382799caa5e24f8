package stripe

import (
	"crypto/tls"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// OutOfOrder returns how many packets have arrived on a TCP or TLS connection before an earlier
// one, which was usually lost. It returns zero if the system cannot tell.
func OutOfOrder(conn net.Conn) (packets uint32) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0
	}
	// Both calls fail only on a connection that is closed or not TCP.
	_ = raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			packets = info.Rcv_ooopack
		}
	})
	return packets
}
