package direct

import (
	"crypto/tls"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// OutOfOrder returns how many packets have arrived on a TCP or TLS connection before an earlier
// one, which was usually lost. It returns zero if the system cannot tell.
func OutOfOrder(conn net.Conn) uint32 {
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
	var info unix.TCPInfo
	size := uint32(unsafe.Sizeof(info))
	// Both calls fail only on a connection that is closed or not TCP, and then leave the count at zero.
	_ = raw.Control(func(descriptor uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return info.Rcv_ooopack
}
