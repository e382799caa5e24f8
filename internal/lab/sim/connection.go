package sim

import (
	"slices"
	"time"
)

const (
	// connectionReview is how often connections are looked at for silence.
	connectionReview = 50 * ms
	// A dial is repeated every knockInterval until it is answered, for up to dialTimeout. TCP and TLS then take handshakeTrips round trips.
	knockInterval, dialTimeout, handshakeTrips = 150 * ms, 3 * time.Second, 3
	// redialPause is how long after a connection has ended the next is dialled.
	redialPause = 80 * ms
)

// A connection is a TCP connection between two processes. Both ends learn at the same moment that it has opened or ended.
type connection struct {
	*wires
	// ends holds the host that dialled and the other, and lives says which of their processes.
	ends  [2]*host
	lives [2]int
	// streams lead from each end. They are nil until the connection has opened.
	streams [2]*stream
	// It is given up when packets have not passed both ways for silence. passedAt is when they last did.
	silence, passedAt time.Duration
	openedAt          time.Duration
	closing, over     bool

	opened func()
	// ended is called once, even if it never opened. It is told whether an end closed the connection, or it fell silent.
	ended func(closed bool)
}

// dial begins a connection. Neither function is called before it returns.
func (n *wires) dial(from, to *host, silence time.Duration, opened func(), ended func(closed bool)) *connection {
	c := &connection{wires: n, ends: [2]*host{from, to}, lives: [2]int{from.life}, silence: silence, opened: opened, ended: ended}
	deadline := n.w.now + dialTimeout
	n.w.after(0, func() { c.knock(deadline) })
	return c
}

func (c *connection) knock(deadline time.Duration) {
	w, from, to := c.w, c.ends[0], c.ends[1]
	switch {
	case c.over:
	case from.life == 0 || from.life != c.lives[0] || w.now > deadline:
		c.end(false)
	case !c.passable():
		w.after(knockInterval, func() { c.knock(deadline) })
	case to.life == 0:
		w.after(c.roundTrip(from, to), func() { c.end(true) })
	default:
		c.lives[1] = to.life
		w.after(handshakeTrips*c.roundTrip(from, to), c.open)
	}
}

func (c *connection) open() {
	if c.over || !c.intact() || !c.passable() {
		c.end(false)
		return
	}
	c.streams = [2]*stream{newStream(c.wires, c.ends[0], c.ends[1]), newStream(c.wires, c.ends[1], c.ends[0])}
	c.openedAt, c.passedAt, c.connections = c.w.now, c.w.now, append(c.connections, c)
	c.opened()
}

func (c *connection) isOpen() bool { return c != nil && c.streams[0] != nil && !c.over }

// intact reports whether both processes still run.
func (c *connection) intact() bool {
	return c.ends[0].life == c.lives[0] && c.ends[1].life == c.lives[1]
}

func (c *connection) passable() bool {
	a, b := c.ends[0], c.ends[1]
	return a.reaches(b) && b.reaches(a) && !a.paused() && !b.paused()
}

// streamFrom returns the stream that leads from one of the ends.
func (c *connection) streamFrom(end *host) *stream {
	if end == c.ends[0] {
		return c.streams[0]
	}
	return c.streams[1]
}

// send has the process at the other end call deliver when a message of this size has arrived.
func (c *connection) send(from *host, size int, deliver func()) {
	if c.isOpen() {
		c.streamFrom(from).send(size, deliver)
	}
}

// close ends the connection once the other end has heard of that, after what is already on its way.
func (c *connection) close(by *host) { c.closeAfter(0, by) }

func (c *connection) closeAfter(wait time.Duration, by *host) {
	if !c.isOpen() {
		c.end(true)
	} else if s := c.streamFrom(by); by.reaches(s.to) && !c.closing {
		c.closing = true
		c.w.after(wait+c.latency(by, s.to)+c.places.Jitter()+ms, func() { c.end(true) })
	}
}

func (c *connection) end(closed bool) {
	if c.over {
		return
	}
	if c.isOpen() {
		c.streams[0].closed, c.streams[1].closed = true, true
	}
	c.over = true
	c.ended(closed)
}

// reviewConnections ends those that have been silent for too long, and those whose process died while nobody could hear of it.
func (n *wires) reviewConnections() {
	for _, c := range n.connections {
		switch {
		case c.over || c.closing:
		case !c.passable():
			if n.w.now-c.passedAt > c.silence {
				c.end(false)
			}
		case c.intact():
			c.passedAt = n.w.now
		default:
			c.end(true)
		}
	}
	n.connections = slices.DeleteFunc(n.connections, func(c *connection) bool { return c.over })
}

// kill ends a host's process. Its kernel closes the connections, once it has freed the process's memory.
func (n *wires) kill(h *host) {
	h.life, h.pausedUntil = 0, 0
	for _, c := range n.connections {
		if c.isOpen() && slices.Contains(c.ends[:], h) {
			c.closeAfter(n.w.scenario.exit, h)
		}
	}
}

// keepDialling keeps a connection between two hosts in slot, for the whole run. It calls ended only for one that had opened.
func (n *wires) keepDialling(slot **connection, from, to *host, silence time.Duration, opened func(), ended func(closed bool)) {
	*slot = n.dial(from, to, silence, opened, func(closed bool) {
		if (*slot).streams[0] != nil {
			ended(closed)
		}
		n.w.after(redialPause, func() { n.keepDialling(slot, from, to, silence, opened, ended) })
	})
}
