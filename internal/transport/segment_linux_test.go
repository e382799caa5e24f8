package transport

import (
	"context"
	"fmt"
	"net"
	"testing"

	"kestrel/internal/transport/datagram"

	"golang.org/x/sys/unix"
)

func TestBothEndsOfAConnectionSendSmallSegments(t *testing.T) {
	expectSegments(t.Context(), t, 0, maxSegment)
}

func TestADialMayAskForJumboFrames(t *testing.T) {
	expectSegments(WithJumbo(t.Context()), t, 8000, datagram.JumboMTU-headersSize)
}

func TestADialMayAskForSmallerSegments(t *testing.T) {
	expectSegments(WithSmallSegments(t.Context()), t, 0, smallSegment)
}

func expectSegments(ctx context.Context, t *testing.T, least, most int) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := OS{}.Listen("127.0.0.1:0")
	check(err)
	defer listener.Close()
	// This address leads to the same host, without being a loopback address.
	dialled, err := OS{}.Dialer(nil)(ctx, "tcp", fmt.Sprint("0.0.0.0:", listener.Addr().(*net.TCPAddr).Port))
	check(err)
	defer dialled.Close()
	accepted, err := listener.Accept()
	check(err)
	defer accepted.Close()
	for end, conn := range map[string]net.Conn{"dialling": dialled, "accepting": accepted} {
		raw, err := conn.(*net.TCPConn).SyscallConn()
		check(err)
		var size int
		check(raw.Control(func(descriptor uintptr) {
			size, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
		}))
		if check(err); size < least || size > most {
			t.Errorf("the %s end sends segments of %d bytes", end, size)
		}
	}
}
