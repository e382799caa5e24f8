package datagram

import (
	"net/netip"
	"testing"
	"time"
)

// A blockedSocket takes a while over each packet, and tells how long the next has waited.
type blockedSocket struct {
	Socket
	unread chan time.Duration
}

func (s blockedSocket) Serve(Handler) {
	s.Socket.Serve(func(_ []byte, _ netip.AddrPort, unread time.Duration) {
		time.Sleep(20 * time.Millisecond)
		s.unread <- unread
	})
}

func TestASocketSaysHowLongAPacketHasLainUnread(t *testing.T) {
	unread := make(chan time.Duration, 2)
	socket, address, _ := serve(t, "127.0.0.1", func(at netip.AddrPort) (Socket, error) {
		socket, err := listenNative(at)
		return blockedSocket{socket, unread}, err
	})
	for range 100 { // The kernel begins to stamp packets a moment after it is asked.
		socket.Write(0, address, []byte("first"))
		socket.Write(0, address, []byte("second"))
		if max(<-unread, <-unread) >= 10*time.Millisecond {
			return
		}
	}
	t.Error("no packet was said to have waited")
}
