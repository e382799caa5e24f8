package datagram

import (
	"context"
	"errors"
	"net"
	"net/netip"
)

// These are what each socket asks for. Linux grants at most twice its rmem_max and wmem_max, which by default hold about 180 full packets.
const readBuffer, writeBuffer = 4 << 20, 1 << 20

// A portableSocket is one UDP socket, used through the net package alone.
type portableSocket struct{ conn *net.UDPConn }

func listen(config net.ListenConfig, address netip.AddrPort) (portableSocket, error) {
	opened, err := config.ListenPacket(context.Background(), "udp", address.String())
	if err != nil {
		return portableSocket{}, err
	}
	conn := opened.(*net.UDPConn)
	_, _ = conn.SetReadBuffer(readBuffer), conn.SetWriteBuffer(writeBuffer) // the defaults work too
	return portableSocket{conn}, nil
}

func (s portableSocket) Write(_ int, to netip.AddrPort, packet []byte) {
	_, _ = s.conn.WriteToUDPAddrPort(packet, to) // a failure shows as loss
}

func (s portableSocket) Serve(handle Handler) {
	buffer := make([]byte, 2*largePacket)
	for {
		size, from, err := s.conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil {
			handle(buffer[:size], from, 0)
		}
	}
}

func (s portableSocket) Close() { _ = s.conn.Close() }

// NoSocket returns a socket that sends and receives nothing, for a node that must do without UDP.
func NoSocket() Socket { return &noSocket{} }

type noSocket struct{}

func (*noSocket) Write(int, netip.AddrPort, []byte) {}
func (*noSocket) Serve(Handler)                     {}
func (*noSocket) Close()                            {}
