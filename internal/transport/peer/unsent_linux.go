package peer

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsent is how many bytes the kernel may hold that it has not yet sent once.
const maxUnsent = 16 << 10

// limitUnsent keeps a connection's backlog in our own queue, where a message can overtake or be dropped.
// The kernel would otherwise take megabytes. If this fails, only that priority is lost.
func limitUnsent(conn net.Conn) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) })
		}
	}
}
