package rpc

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// limitUnacknowledged has the kernel end a connection whose data has had no acknowledgement for so long. Otherwise a client
// that has vanished keeps its place for a quarter of an hour: heartbeats fit in the buffer, and keep-alives probe only an idle connection.
func limitUnacknowledged(conn net.Conn, limit time.Duration) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	// These fail only on a connection that is closed or not TCP.
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
		})
	}
}
