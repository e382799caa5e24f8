package datagram

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kestrel/internal/lab/ports"
)

type arrival struct {
	data []byte
	from netip.AddrPort
}

// serve opens a socket on a free port of the given host, and returns its address on loopback.
func serve(t *testing.T, host string, listen func(netip.AddrPort) (Socket, error)) (Socket, netip.AddrPort, chan arrival) {
	claims := ports.From(0)
	t.Cleanup(claims.Release)
	free, err := claims.Addresses(1)
	if err != nil {
		t.Fatal(err)
	}
	address := netip.MustParseAddrPort(free[0])
	socket, err := listen(netip.AddrPortFrom(netip.MustParseAddr(host), address.Port()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(socket.Close)
	arrivals := make(chan arrival, 100)
	go socket.Serve(func(data []byte, from netip.AddrPort, _ time.Duration) {
		arrivals <- arrival{bytes.Clone(data), netip.AddrPortFrom(from.Addr().Unmap(), from.Port())}
	})
	return socket, address, arrivals
}

func expect(t *testing.T, arrivals chan arrival, want []byte, from netip.AddrPort) {
	t.Helper()
	select {
	case got := <-arrivals:
		if !bytes.Equal(got.data, want) || got.from != from {
			t.Fatalf("got %d bytes from %v, and not the %d from %v", len(got.data), got.from, len(want), from)
		}
	case <-time.After(30 * time.Second):
		t.Fatal("nothing arrived")
	}
}

func listenNative(address netip.AddrPort) (Socket, error) { return Listen(address, 4) }

func listenPortable(address netip.AddrPort) (Socket, error) {
	return listen(net.ListenConfig{}, address)
}

func TestSocketsCarryTheLargestMessagesPackets(t *testing.T) {
	for _, listen := range []func(netip.AddrPort) (Socket, error){listenNative, listenPortable} {
		for _, host := range []string{"127.0.0.1", "0.0.0.0"} {
			sender, from, _ := serve(t, host, listenNative)
			receiver, to, arrivals := serve(t, host, listen)
			data := content(maxShards * MaxPacket)
			for packet := range slices.Chunk(data, MaxPacket) {
				sender.Write(1, to, packet)
			}
			for packet := range slices.Chunk(data, MaxPacket) {
				expect(t, arrivals, packet, from)
			}
			receiver.Write(0, to, []byte("self"))
			expect(t, arrivals, []byte("self"), to)
		}
	}
}

func TestASocketReachesANodeThatJoinedAfterItWasOpened(t *testing.T) {
	sender, from, _ := serve(t, "127.0.0.1", listenNative)
	_, to, arrivals := serve(t, "127.0.0.1", listenNative)
	data := content(100)
	sender.Write(9, to, data)
	expect(t, arrivals, data, from)
}

func TestPacketsThatAreWrittenTogetherArriveApart(t *testing.T) {
	for _, listen := range []func(netip.AddrPort) (Socket, error){listenNative, listenPortable} {
		sender, from, _ := serve(t, "0.0.0.0", listenNative)
		_, to, arrivals := serve(t, "0.0.0.0", listen)
		data := content(20 * 1000)
		WriteSegments(sender, 1, to, data, 1000)
		for packet := range slices.Chunk(data, 1000) {
			expect(t, arrivals, packet, from)
		}
	}
}
