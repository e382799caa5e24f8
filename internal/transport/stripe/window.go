package stripe

import "time"

const (
	// queueTarget is the queueing delay that bulk data may cause on the path.
	queueTarget = 15 * time.Millisecond
	minWindow   = 8 << 10
	// MaxWindow is how many bytes may be undelivered before AwaitRoom waits.
	MaxWindow = 2 << 20
	// On a path without spare capacity, at most maxUrgent urgent messages are undelivered. That is 0.8 s of partial blocks and their
	// certificates. More would only wait in the socket, and still cross the link after the receiver had turned to another sender.
	maxUrgent = 16
)

// A Window is how many bytes of bulk data may be on their way. Like LEDBAT's (RFC 6817), it goes by
// delay and not by loss: it shrinks as soon as a queue builds up, whoever's traffic is in it.
type Window struct {
	bytes int
	// roundTrip is the shortest seen, or zero.
	roundTrip time.Duration
}

// NewWindow returns that of a new link. A Sender has its own, and the simulator has one for each link that it models.
func NewWindow() Window { return Window{bytes: minWindow} }

// HasRoom reports whether anything may be sent, beside so many undelivered bytes, which hold so many urgent messages.
func (w *Window) HasRoom(undelivered, urgent int) bool {
	return w.HasSpare(undelivered) || undelivered <= MaxWindow && urgent < maxUrgent
}

// HasSpare reports whether bulk data may.
func (w *Window) HasSpare(undelivered int) bool { return undelivered < w.bytes }

// Acknowledged takes the size of a message, the bytes that were undelivered with it, and how long its acknowledgement took.
func (w *Window) Acknowledged(size, undelivered int, took time.Duration) {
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
