package datagram

import (
	"errors"
	"net"
	"net/netip"
	"slices"
)

// socketBuffer is what each socket asks for, each way. Linux grants at most twice its
// rmem_max, which by default holds about 180 full packets.
const socketBuffer = 1 << 20

// A portableSocket is one UDP socket, used through the net package alone.
type portableSocket struct{ conn *net.UDPConn }

func listenPortable(address netip.AddrPort) (Socket, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	_, _ = conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer) // the defaults work too
	return portableSocket{conn}, nil
}

func (s portableSocket) Write(burst Burst) {
	for packet := range slices.Chunk(burst.Data, burst.Size) {
		_, _ = s.conn.WriteToUDPAddrPort(packet, burst.To) // a failure shows as loss
	}
}

func (s portableSocket) Serve(handle func([]byte, netip.AddrPort)) {
	buffer := make([]byte, 2*MaxPacket)
	for {
		size, from, err := s.conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil {
			handle(buffer[:size], from)
		}
	}
}

func (s portableSocket) Close() { _ = s.conn.Close() }

// NoSocket returns a socket that sends and receives nothing, for a node that must do without UDP.
func NoSocket() Socket { return &noSocket{} }

type noSocket struct{}

func (*noSocket) Write(Burst)                        {}
func (*noSocket) Serve(func([]byte, netip.AddrPort)) {}
func (*noSocket) Close()                             {}
