package database

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAConnectionToPostgreSQLCannotStaySilentForLong(t *testing.T) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer server.Close()
	config, err := postgres{url: "host=db"}.config()
	check(t, err)
	conn, err := config.DialFunc(t.Context(), "tcp", server.Addr().String())
	check(t, err)
	defer conn.Close()
	socket, err := conn.(syscall.Conn).SyscallConn()
	check(t, err)
	check(t, socket.Control(func(fd uintptr) {
		unacknowledged, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		idle, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
		if unacknowledged != 10_000 || idle != 5 {
			t.Errorf("data may wait for %d ms, and probes begin after %d s", unacknowledged, idle)
		}
	}))
}
