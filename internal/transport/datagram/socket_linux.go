package datagram

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// readBatch is how many buffers one system call may fill, each with a burst that the kernel kept together.
	readBatch = 8
	// maxSegments keeps an offloaded burst within UDP's 64 KB.
	maxSegments = 32
)

// A socketGroup is as many sockets on one port as there are nodes. The kernel spreads the senders
// over them by address, which multiplies the room for packets that arrive while this process is not
// running. Each peer is also written to through a socket of its own, so that packets which wait
// for a dead host's ARP reply cannot fill the send buffer for the others.
//
// Its system calls never block, so they bypass Go's scheduler, for the reason given in package direct.
type socketGroup struct {
	members []*member
	ipv6    bool
	write   writeCall
}

type member struct {
	conn       *net.UDPConn
	raw        syscall.RawConn
	canOffload bool
}

// Listen opens a UDP port for talking to so many nodes.
func Listen(address netip.AddrPort, nodes int) (Socket, error) {
	group := new(socketGroup)
	group.write.run = group.write.send
	for range nodes {
		m, err := listenShared(address)
		if err != nil {
			group.Close()
			return nil, err
		}
		group.members = append(group.members, m)
		address = m.conn.LocalAddr().(*net.UDPAddr).AddrPort()
	}
	group.ipv6 = address.Addr().Is6()
	return group, nil
}

func listenShared(address netip.AddrPort) (*member, error) {
	m := new(member)
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (failure error) {
		if err := raw.Control(func(fd uintptr) {
			failure = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
			// Older kernels lack both kinds of offload, and work without.
			_ = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1)
			m.canOffload = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT, 0) == nil
		}); err != nil {
			return err
		}
		return failure
	}}
	conn, err := config.ListenPacket(context.Background(), "udp", address.String())
	if err != nil {
		return nil, err
	}
	m.conn = conn.(*net.UDPConn)
	_, _ = m.conn.SetReadBuffer(socketBuffer), m.conn.SetWriteBuffer(socketBuffer) // the defaults work too
	if m.raw, err = m.conn.SyscallConn(); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return m, nil
}

func (g *socketGroup) Close() {
	for _, m := range g.members {
		_ = m.conn.Close()
	}
}

func (g *socketGroup) Write(burst Burst) {
	m := g.members[burst.Peer%len(g.members)] // a node that has joined since shares a socket
	offload := burst.Offload && m.canOffload && len(burst.Data) > burst.Size
	if !g.write.prepare(burst, g.ipv6, offload) || m.raw.Control(g.write.run) != nil {
		return
	}
	// These errors mean that the interface, or the path's MTU, does not allow offload. Any other shows as loss.
	if errno := g.write.errno; offload && (errno == unix.EIO || errno == unix.EINVAL || errno == unix.EMSGSIZE) {
		m.canOffload = false
		g.Write(burst)
	}
}

func (g *socketGroup) Serve(handle func([]byte, netip.AddrPort)) {
	var group sync.WaitGroup
	for _, m := range g.members {
		// Returning false waits for the next datagram, and true starts again at once.
		read := func(fd uintptr) (more bool) {
			call := readCalls.Get().(*readCall)
			defer readCalls.Put(call)
			return call.receive(fd, handle)
		}
		group.Go(func() {
			for m.raw.Read(read) == nil {
			}
		})
	}
	group.Wait()
}

// mmsghdr is the kernel's struct of that name, for sendmmsg and recvmmsg.
type mmsghdr struct {
	unix.Msghdr
	size uint32
}

// A segmentOption is the control message that gives the size of each packet in an offloaded burst.
type segmentOption struct {
	unix.Cmsghdr
	value [8]byte
}

// A writeCall holds the arguments and result of sendmmsg.
type writeCall struct {
	name    socketAddress
	option  segmentOption
	vectors []unix.Iovec
	headers []mmsghdr
	errno   syscall.Errno
	run     func(fd uintptr) // send, bound once so that no call allocates
}

func (c *writeCall) prepare(burst Burst, ipv6, offload bool) bool {
	header := unix.Msghdr{Name: &c.name[0], Namelen: c.name.set(burst.To, ipv6), Iovlen: 1}
	step := burst.Size
	if offload {
		step *= maxSegments
		c.option.Level, c.option.Type = unix.SOL_UDP, unix.UDP_SEGMENT
		c.option.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(c.option.value[:], uint16(burst.Size))
		header.Control = (*byte)(unsafe.Pointer(&c.option))
		header.SetControllen(unix.CmsgSpace(2))
	}
	c.vectors, c.headers = c.vectors[:0], c.headers[:0]
	for piece := range slices.Chunk(burst.Data, step) {
		vector := unix.Iovec{Base: &piece[0]}
		vector.SetLen(len(piece))
		c.vectors = append(c.vectors, vector)
	}
	for i := range c.vectors {
		header.Iov = &c.vectors[i]
		c.headers = append(c.headers, mmsghdr{Msghdr: header})
	}
	return header.Namelen > 0 && len(c.headers) > 0
}

func (c *writeCall) send(fd uintptr) {
	_, _, c.errno = unix.RawSyscall6(unix.SYS_SENDMMSG, fd, uintptr(unsafe.Pointer(&c.headers[0])), uintptr(len(c.headers)), 0, 0, 0)
}

// A readCall holds the arguments and results of recvmmsg. It is large, so the sockets share a pool of them.
type readCall struct {
	headers [readBatch]mmsghdr
	vectors [readBatch]unix.Iovec
	options [readBatch]segmentOption
	names   [readBatch]socketAddress
	buffers [readBatch][1 << 16]byte
}

var readCalls = sync.Pool{New: func() any { return new(readCall) }}

// receive handles one batch of datagrams, and reports whether more may be waiting.
func (c *readCall) receive(fd uintptr, handle func([]byte, netip.AddrPort)) (more bool) {
	for i := range c.headers {
		c.vectors[i].Base, c.options[i] = &c.buffers[i][0], segmentOption{}
		c.vectors[i].SetLen(len(c.buffers[i]))
		c.headers[i].Msghdr = unix.Msghdr{
			Name: &c.names[i][0], Namelen: uint32(len(c.names[i])), Iov: &c.vectors[i], Iovlen: 1,
			Control: (*byte)(unsafe.Pointer(&c.options[i])),
		}
		c.headers[i].SetControllen(unix.CmsgSpace(4))
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&c.headers[0])), readBatch, 0, 0, 0)
	if errno != 0 {
		return errno == unix.EINTR
	}
	for i := range int(count) {
		data, from := c.buffers[i][:c.headers[i].size], c.names[i].get()
		size := len(data)
		if option := &c.options[i]; option.Level == unix.SOL_UDP && option.Type == unix.UDP_GRO {
			size = int(binary.NativeEndian.Uint32(option.value[:]))
		}
		for datagram := range slices.Chunk(data, max(size, 1)) {
			handle(datagram, from)
		}
	}
	return count == readBatch
}

// A socketAddress is the kernel's sockaddr_in or sockaddr_in6.
type socketAddress [unix.SizeofSockaddrInet6]byte

// set returns the address's length, or 0 if a socket of this family cannot send there.
func (a *socketAddress) set(to netip.AddrPort, ipv6 bool) uint32 {
	*a = socketAddress{}
	binary.BigEndian.PutUint16(a[2:], to.Port())
	switch ip := to.Addr().Unmap(); {
	case ipv6:
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
		*(*[16]byte)(a[8:]) = ip.As16()
		return unix.SizeofSockaddrInet6
	case ip.Is4():
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[4:]) = ip.As4()
		return unix.SizeofSockaddrInet4
	}
	return 0
}

func (a *socketAddress) get() netip.AddrPort {
	ip := netip.AddrFrom4([4]byte(a[4:]))
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET6 {
		ip = netip.AddrFrom16([16]byte(a[8:])).Unmap()
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(a[2:]))
}
