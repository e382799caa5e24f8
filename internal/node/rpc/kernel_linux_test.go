package rpc

import (
	"crypto/tls"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"kestrel/internal/lab/realclock"
	"kestrel/internal/transport/socket"
)

func TestAConnectionWhoseClientHasVanishedEndsAfterTheWritePatience(t *testing.T) {
	realclock.Need()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	limits, got := Limits{}.withDefaults(), 0
	newConnections(limits, new(socket.Budget), false).enter(t.Context(), conn)
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			got, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		})
	}
	if err != nil || int64(got) != limits.WritePatience.Milliseconds() {
		t.Errorf("the kernel waits for %d ms (%v)", got, err)
	}
}

func TestUnreadBytesAreCountedBeneathTLS(t *testing.T) {
	realclock.Need()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = conn.Write(make([]byte, 1000))
			_ = conn.Close()
		}
	}()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, err = conn.Read(make([]byte, 1))
	if unread := unreadBytes(tls.Server(conn, nil)); err != nil || unread != 999 {
		t.Errorf("%d bytes are unread (%v)", unread, err)
	}
}
