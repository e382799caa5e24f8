package netem

import (
	"context"
	"io"
	"net/netip"
	"time"

	"kestrel/internal/transport"
	"kestrel/internal/transport/datagram"
	"kestrel/internal/wait"
)

// healPoll is how often a cut link looks whether it has healed.
const healPoll = 10 * time.Millisecond

// An Emulator is one node's view of an emulated network. It is a transport.Net on top of another.
type Emulator struct {
	transport.Net
	table *table
	name  string
	self  *row
}

// Open joins the emulated network in the file, and carries its traffic over inner.
func Open(inner transport.Net, path, self string) (*Emulator, error) {
	table, err := mapTable(path)
	if err != nil {
		return nil, err
	}
	row, err := table.row(self)
	if err != nil {
		return nil, err
	}
	return &Emulator{Net: inner, table: table, name: self, self: row}, nil
}

// Name returns this node's name.
func (e *Emulator) Name() string { return e.name }

// WallClock returns the time on this node's wall clock. The result has no monotonic reading.
func (e *Emulator) WallClock() time.Time {
	return time.Now().Round(0).Add(time.Duration(e.self.clockOffset.Load()))
}

// Omits reports whether this node is to lie to its sliced children.
func (e *Emulator) Omits() bool { return e.self.omits.Load() > 0 }

// ListenUDP opens a port whose packets cross the emulated network.
func (e *Emulator) ListenUDP(address netip.AddrPort, validators int) (datagram.Socket, error) {
	socket, err := e.Net.ListenUDP(address, validators)
	if err != nil {
		return nil, err
	}
	return emulate(socket, func(peer, size int) (time.Time, bool) { return e.Datagram(Validator(peer), size) }), nil
}

// Handshake waits as long as a dial of so many round trips to the named node
// would have taken, which across a cut in either direction is until it heals.
func (e *Emulator) Handshake(ctx context.Context, remote string, roundTrips int) error {
	if remote == "" {
		return nil
	}
	other, err := e.table.row(remote)
	if err != nil {
		return err
	}
	there := e.table.route(e.self, other)
	// A slow node's answer to the dial has been held back already, by its Listener.
	if !wait.For(ctx, time.Duration(roundTrips)*there.roundTrip()-other.slowness()) ||
		!awaitTrue(ctx, func() bool { return there.open() && there.reverse().open() }) {
		return ctx.Err()
	}
	return nil
}

// Datagram sends a packet with size bytes of payload to the named node across the
// emulated network. It returns when the packet is due there, or false if it is lost.
// The sender calls it once for each packet and carries the time to the receiver, which
// holds the packet until then. It never blocks, and is safe for concurrent use.
//
// With an empty name the packet is due at once. A packet to an unknown node is lost.
func (e *Emulator) Datagram(remote string, size int) (due time.Time, ok bool) {
	if remote == "" {
		return time.Now(), true
	}
	other, err := e.table.row(remote)
	if err != nil {
		return time.Time{}, false
	}
	now := time.Now()
	takes, ok := e.table.route(e.self, other).sendDatagram(now, size)
	return now.Add(takes), ok
}

// Wrap puts the distance to the named node into a stream. Both ends must wrap
// it, or neither: with an empty name it is returned as it is. The result
// takes one reader and one writer at a time.
func (e *Emulator) Wrap(stream io.ReadWriteCloser, remote string) (io.ReadWriteCloser, error) {
	if remote == "" {
		return stream, nil
	}
	other, err := e.table.row(remote)
	if err != nil {
		return nil, err
	}
	return newDistant(stream, e.table.route(e.self, other)), nil
}

// awaitTrue waits for a fault to end. It reports false if the context ended first.
func awaitTrue(ctx context.Context, healed func() bool) bool {
	for !healed() {
		if !wait.For(ctx, healPoll) {
			return false
		}
	}
	return true
}
