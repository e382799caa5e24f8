package datagram

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A socketGroup is as many sockets on one port as there are nodes. The kernel spreads the senders
// over them by address, which multiplies the room for packets that arrive while this process is not
// running. Each peer is also written to through a socket of its own, so that packets which wait
// for a dead host's ARP reply cannot fill the send buffer for the others.
type socketGroup []portableSocket

// Listen opens a UDP port for talking to so many nodes.
func Listen(address netip.AddrPort, nodes int) (Socket, error) {
	var group socketGroup
	for range nodes {
		member, err := listen(net.ListenConfig{Control: sharePort}, address)
		if err != nil {
			group.Close()
			return nil, err
		}
		_ = member.control(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1) }) // or our stalls look like queues
		group = append(group, member)
		address = member.conn.LocalAddr().(*net.UDPAddr).AddrPort()
	}
	return group, nil
}

func sharePort(_, _ string, raw syscall.RawConn) (failure error) {
	if err := raw.Control(func(fd uintptr) { failure = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }); err != nil {
		return err
	}
	return failure
}

func (g socketGroup) Write(peer int, to netip.AddrPort, packet []byte) {
	_ = g.send(peer, to, packet, nil) // a failure shows as loss
}

// WriteSegments has the kernel, or the network card, cut the packets apart.
func (g socketGroup) WriteSegments(peer int, to netip.AddrPort, packets []byte, size int) {
	header := unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}
	header.SetLen(unix.CmsgLen(2))
	control := make([]byte, unix.CmsgSpace(2))
	_, _ = binary.Encode(control, binary.NativeEndian, header) // It has room.
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], uint16(size))
	// Some routes refuse that, as through IPsec or with a low MTU.
	if !cutsSegments() || g.send(peer, to, packets, control) != nil {
		writeEach(g, peer, to, packets, size)
	}
}

// cutsSegments reports whether the kernel knows of segmentation offload. One that does not would send one long datagram.
var cutsSegments = sync.OnceValue(func() bool {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	_, err = unix.GetsockoptInt(fd, unix.SOL_UDP, unix.UDP_SEGMENT)
	return err == nil
})

// send makes its own system call, because the net package would wait for room in a full send buffer.
func (g socketGroup) send(peer int, to netip.AddrPort, data, control []byte) error {
	return g[peer%len(g)].control(func(fd int) error { // a node that has joined since shares a socket
		return unix.Sendmsg(fd, data, control, socketAddress(to), 0)
	})
}

func (s portableSocket) control(call func(fd int) error) (failure error) {
	raw, err := s.conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { failure = call(int(fd)) })
	}
	return cmp.Or(err, failure)
}

// MTU implements RouteSocket.
func (socketGroup) MTU(to netip.AddrPort) int { return RouteMTU(to) }

// RouteMTU returns the MTU of the route to an address, or 0. The kernel's figure includes what routers have reported.
func RouteMTU(to netip.AddrPort) (mtu int) {
	family, level, option := unix.AF_INET6, unix.IPPROTO_IPV6, unix.IPV6_MTU
	if to.Addr().Unmap().Is4() {
		family, level, option = unix.AF_INET, unix.IPPROTO_IP, unix.IP_MTU
	}
	fd, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)
	if unix.Connect(fd, socketAddress(to)) == nil { // which sends nothing
		mtu, _ = unix.GetsockoptInt(fd, level, option)
	}
	return mtu
}

// socketAddress need not know the socket's family: Linux lets one that listens on both take an IPv4 address as it is.
func socketAddress(to netip.AddrPort) unix.Sockaddr {
	if ip := to.Addr().Unmap(); ip.Is4() {
		return &unix.SockaddrInet4{Addr: ip.As4(), Port: int(to.Port())}
	}
	return &unix.SockaddrInet6{Addr: to.Addr().As16(), Port: int(to.Port())}
}

func (g socketGroup) Serve(handle Handler) {
	var serving sync.WaitGroup
	for _, member := range g {
		serving.Go(func() { member.serveJoined(handle) })
	}
	serving.Wait()
}

// serveJoined is Serve, but lets the kernel pass on in one piece the packets that came together.
func (s portableSocket) serveJoined(handle Handler) {
	_ = s.control(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1) }) // or they come one by one
	buffer, control := make([]byte, 1<<16), make([]byte, unix.CmsgSpace(4)+unix.CmsgSpace(stampSize))
	for {
		size, controlSize, _, from, err := s.conn.ReadMsgUDPAddrPort(buffer, control)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		each, unread := readControl(control[:controlSize])
		for packet := range slices.Chunk(buffer[:size], max(cmp.Or(each, size), 1)) {
			handle(packet, from, unread)
		}
	}
}

// A stamp is the kernel's time of an arrival, as seconds and nanoseconds of 64 bits. It is by the wall
// clock, so one that seems older than oldestStamp more likely shows that the clock has been set.
const stampSize, oldestStamp = 16, 2 * time.Second

// readControl returns the size of the packets that the kernel has joined, and how long ago they arrived. Each is 0 if it does not say.
func readControl(control []byte) (each int, unread time.Duration) {
	for len(control) > 0 {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		switch control = rest; {
		case err != nil:
			return each, unread
		case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO && len(data) >= 4:
			each = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_TIMESTAMPNS_NEW && len(data) == stampSize:
			arrived := time.Unix(int64(binary.NativeEndian.Uint64(data)), int64(binary.NativeEndian.Uint64(data[8:])))
			if age := time.Since(arrived); age > 0 && age < oldestStamp {
				unread = age
			}
		}
	}
	return each, unread
}

func (g socketGroup) Close() {
	for _, member := range g {
		member.Close()
	}
}
