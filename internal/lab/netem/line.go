package netem

import (
	"bytes"
	"io"
	"net"
	"sync"
	"time"
)

// lineRoom is how many bytes a delay line holds before its writer must wait, as for a socket's buffer.
const lineRoom = 4 << 20

// A delayLine passes data on when it is due, in order. It serves where the other
// end knows nothing of the emulation, so that the due time cannot travel with the data.
// It has a goroutine only while it holds something.
type delayLine struct {
	to io.WriteCloser

	mutex   sync.Mutex
	changed sync.Cond
	pieces  []piece // the first is being delivered
	size    int
	closed  bool
	err     error
}

// A piece without data closes the line's destination.
type piece struct {
	data []byte
	due  time.Time
}

func newDelayLine(to io.WriteCloser) *delayLine {
	l := &delayLine{to: to}
	l.changed.L = &l.mutex
	return l
}

func (l *delayLine) empty() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.pieces) == 0
}

// put copies the data into the line. It fails once the line is closed, or an earlier piece could not be delivered.
func (l *delayLine) put(data []byte, due time.Time) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.size >= lineRoom && l.err == nil {
		l.changed.Wait()
	}
	if l.err == nil && len(data) > 0 {
		l.add(piece{bytes.Clone(data), due})
	}
	return l.err
}

// close closes the destination at its time, and after all that the line holds.
func (l *delayLine) close(due time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.closed {
		l.closed, l.err = true, net.ErrClosed
		l.add(piece{due: due})
		l.changed.Broadcast()
	}
}

func (l *delayLine) add(p piece) {
	l.size += len(p.data)
	if l.pieces = append(l.pieces, p); len(l.pieces) == 1 {
		go l.deliver()
	}
}

func (l *delayLine) deliver() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.pieces) > 0 {
		first := l.pieces[0]
		l.mutex.Unlock()
		err := first.deliver(l.to)
		l.mutex.Lock()
		if l.err == nil {
			l.err = err
		}
		l.pieces[0] = piece{}
		l.pieces, l.size = l.pieces[1:], l.size-len(first.data)
		l.changed.Broadcast()
	}
}

func (p piece) deliver(to io.WriteCloser) error {
	if time.Sleep(time.Until(p.due)); p.data == nil {
		return to.Close()
	}
	_, err := to.Write(p.data)
	return err
}
