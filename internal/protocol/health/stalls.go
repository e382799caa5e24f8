package health

import (
	"math"
	"slices"
	"time"

	"kestrel/chain"
)

const (
	// stallMemory is the time over which a host's lost share is averaged.
	stallMemory = 2 * time.Second
	// A stall counts as at most longestCounted. One pause makes no host limp, however long.
	longestCounted = 100 * time.Millisecond
	// A validator limps once it loses limpMargin of its time more than limpFactor times what the others do. It has recovered at half of that margin.
	limpFactor, limpMargin = 1.5, 0.06
	// A heartbeat that a peer reads over lateRead late may have met a stall there. Each echo is 1 in echoesKept of the share that have.
	lateRead, echoesKept = 5 * time.Millisecond, 32
	// seenMargin is how much of that share may be chance, beyond twice the usual one.
	seenMargin = 0.1
)

// A Stall is a time in which this process did not run, on its steady clock.
type Stall struct{ From, To time.Duration }

// ownStalls are those of this process.
type ownStalls struct {
	// recent are those of the last EchoLimit, oldest first.
	recent []Stall
	// share is the part of its time that it had lately lost, as of the time at.
	share float64
	at    time.Duration
}

func (o *ownStalls) add(s Stall) {
	o.recent = append(slices.DeleteFunc(o.recent, func(old Stall) bool { return old.To < s.To-EchoLimit }), s)
	o.share, o.at = Approach(o.shareAt(s.From), 1, min(s.To-s.From, longestCounted), stallMemory), s.To
}

func (o *ownStalls) shareAt(now time.Duration) float64 {
	return Approach(o.share, 0, max(now-o.at, 0), stallMemory)
}

// netOf returns how much of a message's lateness is not explained by our own stalls, given when we read it.
func (o *ownStalls) netOf(lateness, read time.Duration) time.Duration {
	due := read - lateness
	for _, s := range slices.Backward(o.recent) {
		if s.To <= due {
			break
		}
		lateness -= max(min(s.To, read)-max(s.From, due), 0)
	}
	return max(lateness, 0)
}

// LostPercent returns how much of its time this process has lately lost.
func (d *Detector) LostPercent() uint8 {
	return uint8(math.Round(100 * d.stalls.shareAt(d.reviewedAt)))
}

// noteRead takes how late the peer says that it read a heartbeat of ours. It leaves out the stalls that it knows of.
func (p *Peer) noteRead(queued time.Duration) {
	if p.lateReads *= 1 - 1.0/echoesKept; queued > lateRead {
		p.lateReads += 1.0 / echoesKept
	}
}

// stalledDuring returns how much of a wait for a majority, which has lasted until now, the stalls of the hosts explain.
func (d *Detector) stalledDuring(wait, now time.Duration) time.Duration {
	own := wait - d.stalls.netOf(wait, now)
	if d.allStall {
		return own + longestCounted
	}
	return own
}

// stallSlack returns how much later than a steady one the peer may answer, by its own word.
func (p *Peer) stallSlack() time.Duration {
	if float64(p.last.LostPercent)/100 > limpMargin {
		return SilenceLimit
	}
	return 0
}

// reviewStalls decides who limps. That is relative, so that some validators are always left to do the work of the others.
func (d *Detector) reviewStalls() {
	usualReads := median(d, 0, func(v chain.Validator) float64 { return d.Peers[v].lateReads })
	lostBy := func(p *Peer) float64 {
		return float64(p.last.LostPercent)/100 + max(p.lateReads-2*usualReads-seenMargin, 0)
	}
	own := float64(d.LostPercent()) / 100
	all := append(make([]float64, 0, chain.MaxValidators), own)
	for _, p := range d.Living() {
		all = append(all, lostBy(p))
	}
	best := sortedAt(all, len(all)/4)
	for _, p := range d.Living() {
		p.Limps = limps(p.Limps, lostBy(p), best)
	}
	d.Limps, d.LimpsMoreThanMost = limps(d.Limps, own, best), limps(d.LimpsMoreThanMost, own, all[(len(all)-1)/2])
	d.allStall = limps(d.allStall, best, 0)
}

func limps(did bool, lost, others float64) bool {
	if did {
		return lost > limpFactor*others+limpMargin/2
	}
	return lost > limpFactor*others+limpMargin
}
