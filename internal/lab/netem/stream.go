package netem

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"time"

	"kestrel/internal/wait"
)

const (
	stampSize = 8 + 4
	maxWrite  = 64 << 10
)

// A distant stream stamps each piece that is written with the time at which it is due, and
// the reader waits for that time. What is in flight thus lies in the receiver's socket:
// it outlives a killed sender, and needs no queue or goroutine of its own.
// A cut holds data back and says nothing, as it does to TCP.
type distant struct {
	stream  io.ReadWriteCloser
	out, in route
	closed  context.Context
	cancel  context.CancelFunc

	reader *bufio.Reader
	stamp  [stampSize]byte
	unread int // of the current piece
	timer  *time.Timer

	scratch []byte
}

func newDistant(stream io.ReadWriteCloser, out route) *distant {
	closed, cancel := context.WithCancel(context.Background())
	return &distant{
		stream: stream, out: out, in: out.reverse(), closed: closed, cancel: cancel,
		reader: bufio.NewReader(stream), timer: time.NewTimer(0),
	}
}

func (d *distant) Write(data []byte) (int, error) {
	for written := 0; written < len(data); {
		taken, resume := d.stampPieces(data[written:min(written+maxWrite, len(data))], written == 0)
		if _, err := d.stream.Write(d.scratch); err != nil {
			awaitTrue(d.closed, d.in.open) // the news of a close cannot cross a cut
			return written, err
		}
		written += taken
		if !resume.IsZero() && !wait.Until(d.closed, resume) {
			return written, net.ErrClosed
		}
	}
	return len(data), nil
}

// stampPieces fills scratch with as much of the data as the link takes now. If
// the link is then full, it also returns when the sender may carry on.
func (d *distant) stampPieces(data []byte, startsWrite bool) (taken int, resume time.Time) {
	now, pieceSize, overhead := time.Now(), maxWrite, 0
	if d.out.impaired() {
		pieceSize = maxSegment
	}
	if startsWrite {
		overhead = recordHeader
	}
	d.scratch = d.scratch[:0]
	for ; taken < len(data); overhead = 0 {
		piece := data[taken:min(taken+pieceSize, len(data))]
		takes, blocks := d.out.sendSegment(now, len(piece)+overhead)
		d.scratch = binary.BigEndian.AppendUint64(d.scratch, uint64(now.Add(takes).UnixNano()))
		d.scratch = append(binary.BigEndian.AppendUint32(d.scratch, uint32(len(piece))), piece...)
		if taken += len(piece); blocks > 0 {
			return taken, now.Add(blocks)
		}
	}
	return taken, time.Time{}
}

func (d *distant) Read(data []byte) (int, error) {
	for d.unread == 0 {
		if _, err := io.ReadFull(d.reader, d.stamp[:]); err != nil {
			d.await(d.in.delay()) // the news of a close travels too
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

// await waits, and then for as long as the way here is cut. It reports false if the stream was closed.
func (d *distant) await(delay time.Duration) bool {
	if delay > 0 {
		d.timer.Reset(delay)
		select {
		case <-d.timer.C:
		case <-d.closed.Done():
			return false
		}
	}
	return awaitTrue(d.closed, d.in.open)
}

func (d *distant) Close() error {
	d.cancel()
	return d.stream.Close()
}
