// Package link carries whole messages over a byte stream between two nodes.
//
// It owns the framing, a bounded sending queue whose writes are coalesced,
// and noticing that a silent link is dead. It touches only the stream that it is given.
package link

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// ErrSilent ends a link on which nothing arrived for Limits.Silence.
var ErrSilent = errors.New("the other end fell silent")

const (
	// Silence is counted in beats, not read from a clock, so that a node that
	// was paused does not blame its links when it wakes.
	beatsOfSilence = 6
	// messageCost is charged for each queued message, so that tiny ones are bounded too.
	messageCost = 64
	bufferSize  = 16 << 10
	// After a write of manyMessages small ones, the next ones gather for linger. Otherwise a stream of payments would make a system call for every few.
	manyMessages, linger = 4, 250 * time.Microsecond
)

// Limits bound what a link costs. Both ends must agree on Silence.
type Limits struct {
	Message int // the largest that may arrive, in bytes
	Queue   int // bytes waiting to be written
	Silence time.Duration
}

// A Link is one end of a stream of messages. Its methods are safe for concurrent use.
type Link struct {
	stream io.ReadWriteCloser
	limits Limits
	ended  context.Context
	end    context.CancelCauseFunc

	mutex  sync.Mutex
	queue  [][]byte
	queued int           // bytes in the queue, and those being written
	filled chan struct{} // wakes the writer

	wrote   atomic.Bool  // since the last beat
	waiting atomic.Int32 // beats that the current read has waited, plus one; 0 between reads
}

// New returns a link that moves nothing until Run. Closing the stream must not block.
func New(stream io.ReadWriteCloser, limits Limits) *Link {
	l := &Link{stream: stream, limits: limits, filled: make(chan struct{}, 1)}
	l.ended, l.end = context.WithCancelCause(context.Background())
	return l
}

// Send queues a message, which must not be empty or change afterwards. It
// never blocks, and reports false if the queue is full or the link has ended.
func (l *Link) Send(message []byte) bool {
	l.mutex.Lock()
	fits := l.queued+cost(message) <= l.limits.Queue && l.ended.Err() == nil
	if fits {
		l.queue = append(l.queue, message)
		l.queued += cost(message)
	}
	l.mutex.Unlock()
	signal(l.filled)
	return fits
}

// Queued returns how many bytes wait to be written.
func (l *Link) Queued() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queued
}

// Close ends the link, and drops what was queued.
func (l *Link) Close() { l.end(net.ErrClosed) }

// Done is closed when the link has ended.
func (l *Link) Done() <-chan struct{} { return l.ended.Done() }

// Run hands each message that arrives to receive, which then owns it, until
// the link or ctx ends or receive fails. It closes the stream and says why.
func (l *Link) Run(ctx context.Context, receive func(message []byte) error) error {
	var group sync.WaitGroup
	group.Go(func() { l.end(l.write()) })
	group.Go(func() {
		l.end(l.watch(ctx))
		_ = l.stream.Close() // the cause of the end is already known
	})
	l.end(l.read(receive))
	group.Wait()
	return context.Cause(l.ended)
}

func (l *Link) read(receive func([]byte) error) error {
	reader := bufio.NewReaderSize(watched{l}, bufferSize)
	for l.ended.Err() == nil {
		size, err := binary.ReadUvarint(reader)
		if err != nil {
			return err
		}
		if size > uint64(l.limits.Message) {
			return fmt.Errorf("a message of %d bytes is over the limit of %d", size, l.limits.Message)
		}
		if size == 0 {
			continue // a beat
		}
		message := make([]byte, size)
		if _, err := io.ReadFull(reader, message); err != nil {
			return err
		}
		if err := receive(message); err != nil {
			return err
		}
	}
	return nil
}

// watched marks the time spent waiting for the stream, so that neither a slow
// receiver nor a long message counts as silence.
type watched struct{ *Link }

func (w watched) Read(data []byte) (int, error) {
	w.waiting.Store(1)
	defer w.waiting.Store(0)
	return w.stream.Read(data)
}

func (l *Link) write() error {
	writer := bufio.NewWriterSize(l.stream, bufferSize)
	var batch [][]byte
	for {
		select {
		case <-l.filled:
		case <-l.ended.Done():
			return nil
		}
		l.mutex.Lock()
		batch, l.queue = l.queue, batch[:0]
		l.mutex.Unlock()
		taken := 0
		for _, message := range batch {
			taken += cost(message)
			// A bufio.Writer keeps its first error for Flush.
			_, _ = writer.Write(binary.AppendUvarint(writer.AvailableBuffer(), uint64(len(message))))
			_, _ = writer.Write(message)
		}
		if err := writer.Flush(); err != nil {
			return err
		}
		clear(batch)
		l.wrote.Store(true)
		l.mutex.Lock()
		l.queued -= taken
		l.mutex.Unlock()
		if len(batch) >= manyMessages && taken+l.Queued() < bufferSize {
			time.Sleep(linger)
		}
	}
}

func cost(message []byte) int { return len(message) + messageCost }

func (l *Link) watch(ctx context.Context) error {
	beat := time.NewTicker(l.limits.Silence / beatsOfSilence)
	defer beat.Stop()
	for {
		select {
		case <-beat.C:
		case <-ctx.Done():
			return ctx.Err()
		case <-l.ended.Done():
			return nil
		}
		if !l.wrote.Swap(false) {
			l.Send(nil)
		}
		if beats := l.waiting.Load(); beats > beatsOfSilence {
			return ErrSilent
		} else if beats > 0 {
			l.waiting.CompareAndSwap(beats, beats+1)
		}
	}
}

func signal(waiter chan struct{}) {
	select {
	case waiter <- struct{}{}:
	default:
	}
}
