package netem

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"time"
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
	now, overhead, written := time.Now(), recordHeader, 0
	for taken := 0; taken < len(data); {
		piece, limits := data[taken:min(taken+maxWrite, len(data))], d.out.limits()
		if d.out.impaired() {
			piece = piece[:min(len(piece), maxSegment)]
		}
		takes, blocks := d.out.sendSegment(now, len(piece)+overhead)
		due := now.Add(takes)
		if blocks > 0 || len(d.scratch) >= maxWrite {
			if err := d.flush(); err != nil {
				return written, err
			}
			written = taken
			admitted := awaitRoom(d.closed, now.Add(blocks), func() bool { return d.out.limits() != limits })
			if now = time.Now(); d.closed.Err() != nil {
				return written, net.ErrClosed
			} else if !admitted {
				continue
			}
		}
		d.scratch = binary.BigEndian.AppendUint64(d.scratch, uint64(due.UnixNano()))
		d.scratch = append(binary.BigEndian.AppendUint32(d.scratch, uint32(len(piece))), piece...)
		taken, overhead = taken+len(piece), 0
	}
	if err := d.flush(); err != nil {
		return written, err
	}
	return len(data), nil
}

// flush writes the pieces that have been stamped.
func (d *distant) flush() error {
	if len(d.scratch) == 0 {
		return nil
	}
	_, err := d.stream.Write(d.scratch)
	if d.scratch = d.scratch[:0]; err != nil {
		awaitTrue(d.closed, d.in.open) // the news of a close cannot cross a cut
	}
	return err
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
