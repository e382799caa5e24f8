// Package transport defines the network that a node is given as an argument.
// The packages below it carry the nodes' messages over that network.
package transport

import (
	"context"
	"io"
	"net"
	"net/netip"
	"strconv"
	"syscall"

	"kestrel/internal/dial"
	"kestrel/internal/transport/datagram"
)

// A DialFunc opens a TCP connection, as a net.Dialer's DialContext does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// A Net is how a node reaches other nodes. OS is the real one. A test gives
// its nodes a network in memory, and a devnet one that emulates distance and faults.
type Net interface {
	// Listen opens a TCP port.
	Listen(address string) (net.Listener, error)
	// ListenUDP opens a UDP port for talking to so many validators.
	ListenUDP(address netip.AddrPort, validators int) (datagram.Socket, error)
	// Dialer returns a way to connect. Unless allow is nil, it may refuse the IP address and port that a name resolved to.
	Dialer(allow func(address string) error) DialFunc

	// The rest lets a network treat each pair of nodes differently, once a link's ends have said who they are.

	// Name returns this node's name on the network, which is empty if the network has no use for names.
	Name() string
	// Handshake waits for what the network adds to so many round trips to the named node.
	Handshake(ctx context.Context, remote string, roundTrips int) error
	// Wrap returns the stream to use for a link to the named node. Both ends of the link call it.
	Wrap(stream io.ReadWriteCloser, remote string) (io.ReadWriteCloser, error)
}

// ValidatorName returns the name that a Net knows validator i by.
func ValidatorName(i int) string { return "v" + strconv.Itoa(i) }

// OrOS returns its argument, or OS in place of nil.
func OrOS(n Net) Net {
	if n == nil {
		return OS{}
	}
	return n
}

// A segmentSize is the value of segmentKey in a dial's context.
type segmentSize uint8

const (
	jumboSegments segmentSize = iota + 1
	smallSegments
)

type segmentKey struct{}

// WithJumbo lets a dial use jumbo frames if its route has them. The caller must do without them after a connection has stalled.
func WithJumbo(ctx context.Context) context.Context {
	return context.WithValue(ctx, segmentKey{}, jumboSegments)
}

// WithSmallSegments makes a dial use packets that every network carries, for a path that loses larger ones.
func WithSmallSegments(ctx context.Context) context.Context {
	return context.WithValue(ctx, segmentKey{}, smallSegments)
}

// HasSmallSegments reports whether a dial's context comes from WithSmallSegments.
func HasSmallSegments(ctx context.Context) bool { return ctx.Value(segmentKey{}) == smallSegments }

// OS is the operating system's network.
type OS struct{ Nameless }

// Listen implements Net.
func (OS) Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		avoidBBR(socket) // Its connections inherit that.
		return nil
	}}
	return config.Listen(context.Background(), "tcp", address)
}

// ListenUDP implements Net.
func (OS) ListenUDP(address netip.AddrPort, validators int) (datagram.Socket, error) {
	return datagram.Listen(address, validators)
}

// Dialer implements Net.
func (OS) Dialer(allow func(address string) error) DialFunc {
	dialer := &net.Dialer{ControlContext: func(ctx context.Context, _, address string, socket syscall.RawConn) error {
		avoidBBR(socket)
		if clampSegments(ctx, address, socket); allow == nil {
			return nil
		}
		return allow(address)
	}}
	return dial.With(dialer)
}

// Nameless is the part of a Net that treats all nodes alike.
type Nameless struct{}

// Name implements Net.
func (Nameless) Name() string { return "" }

// Handshake implements Net.
func (Nameless) Handshake(context.Context, string, int) error { return nil }

// Wrap implements Net.
func (Nameless) Wrap(stream io.ReadWriteCloser, _ string) (io.ReadWriteCloser, error) {
	return stream, nil
}
