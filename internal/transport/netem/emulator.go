package netem

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"net"
	"time"

	"kestrel/internal/wait"

	"golang.org/x/sys/unix"
)

// healPoll is how often a cut link looks whether it has healed.
const healPoll = 10 * time.Millisecond

// An Emulator is one node's view of an emulated network. A nil Emulator is the real network.
type Emulator struct {
	table *table
	name  string
	self  *row
}

// Open joins the emulated network in the file. Without a path it returns nil.
func Open(path, self string) (*Emulator, error) {
	if path == "" {
		return nil, nil
	}
	table, err := mapTable(path, unix.PROT_READ)
	if err != nil {
		return nil, err
	}
	row, err := table.row(self)
	if err != nil {
		return nil, err
	}
	return &Emulator{table: table, name: self, self: row}, nil
}

// Name returns this node's name, which is empty on the real network.
func (e *Emulator) Name() string {
	if e == nil {
		return ""
	}
	return e.name
}

// WallClock returns the time on this node's wall clock. The result has no monotonic reading.
func (e *Emulator) WallClock() time.Time {
	now := time.Now().Round(0)
	if e == nil {
		return now
	}
	return now.Add(time.Duration(e.self.clockOffset.Load()))
}

// Handshake waits as long as a dial of so many round trips to the named node
// would have taken, which across a cut is until it heals.
func (e *Emulator) Handshake(ctx context.Context, remote string, roundTrips int) error {
	if e == nil || remote == "" {
		return nil
	}
	other, err := e.table.row(remote)
	if err != nil {
		return err
	}
	delay := time.Duration(roundTrips) * (e.self.oneWay(other) + other.oneWay(e.self))
	for ; delay > 0 || !e.self.reaches(other); delay = 0 {
		if !wait.For(ctx, cmp.Or(delay, healPoll)) {
			return ctx.Err()
		}
	}
	return nil
}

// Datagram sends a packet with size bytes of payload to the named node across the
// emulated network. It returns when the packet is due there, or false if it is lost.
// The sender calls it once for each packet and carries the time to the receiver, which
// holds the packet until then. It never blocks, and is safe for concurrent use.
//
// With either name empty the packet is due at once. A packet to an unknown node is lost.
func (e *Emulator) Datagram(remote string, size int) (due time.Time, ok bool) {
	if e == nil || remote == "" {
		return time.Now(), true
	}
	other, err := e.table.row(remote)
	if err != nil || !e.self.reaches(other) {
		return time.Time{}, false
	}
	return time.Now().Add(e.self.oneWay(other)), true
}

// Wrap puts the distance to the named node into a stream. Both ends must wrap
// it, or neither: with either name empty it is returned as it is. The result
// takes one reader and one writer at a time.
func (e *Emulator) Wrap(stream io.ReadWriteCloser, remote string) (io.ReadWriteCloser, error) {
	if e == nil || remote == "" {
		return stream, nil
	}
	other, err := e.table.row(remote)
	if err != nil {
		return nil, err
	}
	closed, cancel := context.WithCancel(context.Background())
	return &distant{
		stream: stream, reader: bufio.NewReader(stream), self: e.self, other: other,
		closed: closed, cancel: cancel, timer: time.NewTimer(0),
	}, nil
}

// A distant stream stamps each write with the time at which it is due, and the
// reader waits for that time. What is in flight thus lies in the receiver's socket:
// it outlives a killed sender, and needs no queue or goroutine of its own.
// A cut holds data back and says nothing, as it does to TCP.
type distant struct {
	stream      io.ReadWriteCloser
	self, other *row
	closed      context.Context
	cancel      context.CancelFunc

	reader *bufio.Reader
	stamp  [stampSize]byte
	unread int // of the current write
	timer  *time.Timer

	scratch []byte
}

const (
	stampSize = 8 + 4
	maxWrite  = 64 << 10
)

func (d *distant) Write(data []byte) (int, error) {
	due := uint64(time.Now().Add(d.self.oneWay(d.other)).UnixNano())
	for written := 0; written < len(data); {
		piece := data[written:min(written+maxWrite, len(data))]
		d.scratch = binary.BigEndian.AppendUint64(d.scratch[:0], due)
		d.scratch = append(binary.BigEndian.AppendUint32(d.scratch, uint32(len(piece))), piece...)
		if _, err := d.stream.Write(d.scratch); err != nil {
			return written, err
		}
		written += len(piece)
	}
	return len(data), nil
}

func (d *distant) Read(data []byte) (int, error) {
	for d.unread == 0 {
		if _, err := io.ReadFull(d.reader, d.stamp[:]); err != nil {
			d.await(d.other.oneWay(d.self)) // the news of a close travels too
			return 0, err
		}
		d.unread = int(binary.BigEndian.Uint32(d.stamp[8:]))
		if !d.await(time.Until(time.Unix(0, int64(binary.BigEndian.Uint64(d.stamp[:]))))) {
			return 0, net.ErrClosed
		}
	}
	n, err := d.reader.Read(data[:min(len(data), d.unread)])
	d.unread -= n
	return n, err
}

// await waits, and then for as long as the link is cut. It reports false if the stream was closed.
func (d *distant) await(delay time.Duration) bool {
	for ; delay > 0 || !d.self.reaches(d.other); delay = 0 {
		d.timer.Reset(cmp.Or(max(delay, 0), healPoll))
		select {
		case <-d.timer.C:
		case <-d.closed.Done():
			return false
		}
	}
	return true
}

func (d *distant) Close() error {
	d.cancel()
	return d.stream.Close()
}
