package datagram

import "time"

const (
	// A path is Faulty once it has lost faultyDoubt more full-sized probes than it has delivered, and until it has made up for them all.
	faultyDoubt, mostDoubt = 3, 6
	// These follow a probe: while the verdict is open, on a path that keeps losing them, and on one that has passed.
	probePause, faultyPause, passedPause = 50 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second
	// queueMemory is how long losses are blamed on a queue that has been seen. It may have drained before they are reported.
	queueMemory = time.Second
)

// A prober finds out whether full-sized packets get through, as in the black-hole detection of RFC 8899. Small ones prove
// too little: they also pass a tunnel with a low MTU, and some pass a firewall that rations UDP.
//
// It probes when a session begins, and after any loss. Only one probe is out at a time, so an outage costs just one.
// A probe can be lucky, as when it takes the token that the next packet needed, so heavy loss of the other packets overrules it.
type prober struct {
	// passed says that no packet has been lost since the path last passed.
	passed, faulty bool
	doubt          int
	// out says that the probe with this sequence number has no verdict yet. Otherwise the next may leave at nextAt.
	out      bool
	sequence uint64
	nextAt   time.Time
	// queuedAt is when the peer last reported a long queue.
	queuedAt time.Time
}

func (p *prober) due(now time.Time) bool { return !p.passed && !p.out && !now.Before(p.nextAt) }

func (p *prober) sent(sequence uint64) { p.out, p.sequence = true, sequence }

// acknowledge takes the peer's word on all packets up to the highest that it has.
func (p *prober) acknowledge(now time.Time, highest uint64, a acknowledgement) {
	if a.queued >= congestedDelay {
		p.queuedAt = now
	}
	if a.keepsLosing() && now.Sub(p.queuedAt) >= queueMemory {
		*p = prober{faulty: true, doubt: mostDoubt, nextAt: now.Add(faultyPause)}
	}
	if !p.out || highest < p.sequence {
		return
	}
	p.out, p.nextAt = false, now.Add(probePause)
	switch lost := a.lacks(highest - p.sequence); {
	case lost && a.queued >= congestedDelay: // TCP would fare no better in a full queue.
		p.nextAt = now.Add(faultyPause)
	case lost:
		p.doubt = min(p.doubt+1, mostDoubt)
		p.faulty = p.faulty || p.doubt >= faultyDoubt
		if p.doubt == mostDoubt {
			p.nextAt = now.Add(faultyPause)
		}
	case p.doubt > 1:
		p.doubt--
	default:
		*p = prober{passed: true, nextAt: now.Add(passedPause), queuedAt: p.queuedAt}
	}
}
