package datagram

import "time"

const (
	// A path is Faulty once it has lost faultyDoubt more full-sized probes than it has delivered, and until it has made up for them all.
	faultyDoubt, mostDoubt = 3, 6
	// It is narrow once it has lost narrowAfter of them in a row.
	narrowAfter = 2
	// These follow a probe: while the verdict is open, on a path that keeps losing them, and on one that has passed.
	probePause, faultyPause, passedPause = 50 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second
	// queuePause follows a report of a long queue. A probe that is lost there proves nothing, and takes the room of a sub-block.
	queuePause = 150 * time.Millisecond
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
	// lostInARow counts the probes since the last that passed, up to narrowAfter.
	lostInARow int
	// out says that the probe with this sequence number has no verdict yet. Otherwise the next may leave at nextAt.
	out      bool
	sequence uint64
	nextAt   time.Time
	// queuedAt is when the peer last reported a long queue.
	queuedAt time.Time
}

func (p *prober) due(now time.Time) bool { return !p.passed && !p.out && !now.Before(p.nextAt) }

func (p *prober) sent(sequence uint64) { p.out, p.sequence = true, sequence }

// calm reports whether no recent queue explains a loss.
func (p *prober) calm(now time.Time) bool { return now.Sub(p.queuedAt) >= queueMemory }

// noteQueue takes the queueing delay that the peer reports. A faulty path goes on probing, since its own copies by TCP may be the queue.
func (p *prober) noteQueue(now time.Time, queued time.Duration) {
	if queued < congestedDelay {
		return
	}
	if p.queuedAt = now; !p.faulty && p.nextAt.Before(now.Add(queuePause)) {
		p.nextAt = now.Add(queuePause)
	}
}

// suspect ends the rest of a path that has passed, because one message keeps losing packets. One that has lost them all shows that the path is narrow.
func (p *prober) suspect(now time.Time, lostAll bool) {
	if p.doubt == 0 && p.calm(now) {
		p.passed, p.nextAt = false, now
	}
	if lostAll && p.calm(now) {
		p.lostInARow = narrowAfter
	}
}

// acknowledge takes the peer's word on all packets up to the highest that it has.
func (p *prober) acknowledge(now time.Time, highest uint64, a acknowledgement) {
	if a.keepsLosing() && p.calm(now) {
		*p = prober{faulty: true, doubt: mostDoubt, lostInARow: p.lostInARow, nextAt: now.Add(faultyPause)}
	}
	if !p.out || highest < p.sequence {
		return
	}
	p.out, p.nextAt = false, now.Add(probePause)
	switch lost := a.lacks(highest - p.sequence); {
	case lost && a.queued >= congestedDelay: // TCP would fare no better in a full queue.
		p.nextAt = now.Add(faultyPause)
	case lost:
		p.doubt, p.lostInARow = min(p.doubt+1, mostDoubt), min(p.lostInARow+1, narrowAfter)
		p.faulty = p.faulty || p.doubt >= faultyDoubt
		if p.doubt == mostDoubt {
			p.nextAt = now.Add(faultyPause)
		} else if !p.faulty && p.calm(now) {
			p.nextAt = now // sub-blocks may be waiting for the verdict
		}
	case p.doubt > 1:
		p.doubt, p.lostInARow = p.doubt-1, 0
	default:
		*p = prober{passed: true, nextAt: now.Add(passedPause), queuedAt: p.queuedAt}
	}
}
