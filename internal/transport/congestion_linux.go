package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// avoidBBR gives a socket Linux's stock congestion control if the host prefers BBR. About every ten seconds, that measures
// the round trip with only four packets in flight, which holds a partial block up for 200 ms: journal/stalled-streams.md.
func avoidBBR(socket syscall.RawConn) {
	_ = socket.Control(func(descriptor uintptr) {
		if name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name == "bbr" {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") // The host may not allow it.
		}
	})
}
