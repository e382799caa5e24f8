package stripe

import "time"

const (
	// queueTarget is the queueing delay that bulk data may cause on the path.
	queueTarget = 15 * time.Millisecond
	minWindow   = 8 << 10
	// MaxWindow is how many bytes may be undelivered before AwaitRoom waits.
	MaxWindow = 2 << 20
)

// A window is how many bytes of bulk data may be on their way. Like LEDBAT's (RFC 6817), it goes by
// delay and not by loss: it shrinks as soon as a queue builds up, whoever's traffic is in it.
type window struct {
	bytes int
	// roundTrip is the shortest seen, or zero.
	roundTrip time.Duration
}

func newWindow() window { return window{bytes: minWindow} }

// acknowledged takes the size of a message, the bytes that were undelivered with it, and how long its acknowledgement took.
func (w *window) acknowledged(size, undelivered int, took time.Duration) {
	if w.roundTrip == 0 || took < w.roundTrip {
		w.roundTrip = took
	}
	switch {
	case took > w.roundTrip+queueTarget:
		w.bytes = max(w.bytes-size/2, minWindow)
	case 2*undelivered >= w.bytes: // a window that is not used proves nothing
		w.bytes = min(w.bytes+size/2, MaxWindow)
	}
}
