package netem

import (
	"math/rand/v2"
	"time"
)

// A path is the way from one site to another, or within one. Nodes and clients share it.
type path struct {
	from, to         *site
	distance, jitter time.Duration // one way
}

func (p path) reverse() path { return path{p.to, p.from, p.distance, p.jitter} }

// delay returns how long a packet takes, queues aside. Each call draws the jitter anew.
func (p path) delay() time.Duration {
	if p.jitter == 0 {
		return p.distance
	}
	return p.distance + rand.N(p.jitter+1)
}

// squeezed reports whether the path crosses a link with a limit. Traffic within a site crosses none.
func (p path) squeezed() bool { return p.limits() != [2]int64{} }

func (p path) limits() [2]int64 {
	if p.from == p.to {
		return [2]int64{}
	}
	return [2]int64{p.from.out.bitsPerSecond.Load(), p.to.in.bitsPerSecond.Load()}
}

// queueDatagram is as a queue's addDatagram, for the links on the path.
func (p path) queueDatagram(now time.Time, size int) (time.Duration, bool) {
	if !p.squeezed() {
		return 0, true
	}
	leaving, ok := p.from.out.addDatagram(now, size)
	if !ok {
		return 0, false
	}
	arriving, ok := p.to.in.addDatagram(now, size)
	return max(leaving, arriving), ok
}

// queueSegment is as a queue's addSegment, for the links on the path. It also queues the acknowledgement.
func (p path) queueSegment(now time.Time, size int) time.Duration {
	if p.from == p.to {
		return 0
	}
	p.to.out.addSegment(now, acknowledgement)
	p.from.in.addSegment(now, acknowledgement)
	return max(p.from.out.addSegment(now, size), p.to.in.addSegment(now, size))
}
