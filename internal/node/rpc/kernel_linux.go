package rpc

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"kestrel/internal/transport/socket"
)

// limitUnacknowledged has the kernel end a connection whose data has had no acknowledgement for so long. Otherwise a client
// that has vanished keeps its place for a quarter of an hour: heartbeats fit in the buffer, and keep-alives probe only an idle connection.
func limitUnacknowledged(conn net.Conn, limit time.Duration) {
	socket.WithDescriptor(conn, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds())) // It fails only if that is not TCP.
	})
}

// unreadBytes returns how many the kernel has received for a connection, and we have not read. It is 0 if that is unknown.
func unreadBytes(conn net.Conn) (unread int) {
	socket.WithDescriptor(conn, func(descriptor int) { unread, _ = unix.IoctlGetInt(descriptor, unix.SIOCINQ) })
	return unread
}

// hasHungUp reports whether the kernel knows that the client has closed a connection.
func hasHungUp(conn net.Conn) (gone bool) {
	socket.WithDescriptor(conn, func(descriptor int) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0) // An error gives -1.
		gone = ready > 0
	})
	return gone
}
