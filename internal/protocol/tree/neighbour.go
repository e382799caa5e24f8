package tree

import (
	"slices"
	"time"
)

const (
	pingInterval = 500 * time.Millisecond
	// A neighbour is silent after one missed heartbeat, and unsound once its path
	// has vouched for nothing over several partial blocks.
	silentAfter  = Heartbeat + 70*time.Millisecond
	unsoundAfter = 300 * time.Millisecond

	// hopCost stands for verifying and executing a partial block once more on the way.
	hopCost = 8 * time.Millisecond
	// Lateness under lateNoise comes from where the proposer happens to be.
	lateNoise = 25 * time.Millisecond
	maxLate   = 200 * time.Millisecond

	maxClaims    = 16
	recentEchoes = 4
)

// A Link names one connection to a neighbour. No two of a Node's are the same, and none is zero.
type Link uint64

// A neighbour is a node that we have dialled: the upstream, a standby, or one on trial.
type neighbour struct {
	link      Link
	candidate *candidate
	connected bool
	dialled   time.Duration
	pinged    time.Duration
	heard     time.Duration
	refused   time.Duration

	// status is set from the first echo on, when its times can be translated.
	status  Status
	vouched time.Duration
	// queued is how much longer its latest status took than the round trip explains.
	queued time.Duration
	// crossings are the same for the latest statuses with a new head. A parent's come behind the partial block.
	crossings [3]time.Duration
	echoes    [16]echo // the latest first
	echoed    int
	// best is the tightest of the recent echoes, which a busy moment at either end cannot spoil.
	best echo
	// remoteness is the round trip by which places in the tree are compared.
	remoteness time.Duration
	// work is how long a partial block took us when it was last heard.
	work time.Duration
	// delivered is the last partial block that it sent as a parent. Since waitingSince, some of those have always been waiting for us.
	delivered    Tip
	waitingSince time.Duration
	// claims are the heads that it announced and we lack, the oldest first.
	claims []claim
	// late averages how long after the first news of each partial block this neighbour had it for us.
	late time.Duration
}

// An echo bounds the neighbour's clock: when it read c, ours read at least c+offset.
type echo struct{ roundTrip, offset time.Duration }

type claim struct {
	tip            Tip
	heard, vouched time.Duration
}

func (n *neighbour) measured() bool { return n.echoed > 0 }

// hear takes a status, and reports whether its times could be translated.
func (n *neighbour) hear(now time.Duration, status Status) bool {
	if status.Echo > 0 && status.Echo <= now {
		copy(n.echoes[1:], n.echoes[:])
		n.echoes[0] = echo{roundTrip: now - status.Echo, offset: status.Echo - status.Clock}
		n.echoed = min(n.echoed+1, len(n.echoes))
	}
	if !n.measured() {
		return false
	}
	n.weighEchoes()
	// However long the status lay in a queue or a socket, this dates it no later than it was sent.
	sent := min(status.Clock+n.best.offset, now)
	if n.queued = now - sent - n.best.roundTrip; status.Head != n.status.Head {
		copy(n.crossings[1:], n.crossings[:])
		n.crossings[0] = n.queued
	}
	n.status, n.heard, n.vouched = status, now, sent-status.Age
	return true
}

// weighEchoes looks further back for remoteness than for best: under load many echoes wait behind a partial block, so the recent ones
// would now and then all make a near neighbour look far. A rise that the work on a partial block at both ends cannot explain is believed at once.
func (n *neighbour) weighEchoes() {
	n.best, n.remoteness = n.echoes[0], n.echoes[0].roundTrip
	for i, e := range n.echoes[:n.echoed] {
		if n.remoteness = min(n.remoteness, e.roundTrip); i < recentEchoes {
			n.best = echo{roundTrip: min(n.best.roundTrip, e.roundTrip), offset: max(n.best.offset, e.offset)}
		}
	}
	n.remoteness = max(n.remoteness, n.best.roundTrip-2*n.work)
}

// crossing is how long the way from the neighbour is full at each beat. One stall or burst does not count.
func (n *neighbour) crossing() time.Duration { return slices.Min(n.crossings[:]) }

// slowness is added to the delay of a neighbour that says that it is slow.
func (n *neighbour) slowness() time.Duration {
	if n.status.Slow {
		return slowPenalty
	}
	return 0
}

func (n *neighbour) remember(c claim) {
	if len(n.claims) == maxClaims {
		n.claims = n.claims[:maxClaims-1]
	}
	n.claims = append(n.claims, c)
}

// settle forgets the claims that our chain now meets, and returns the latest of them.
func (n *neighbour) settle(progress Progress) (met claim, ok bool) {
	n.claims = slices.DeleteFunc(n.claims, func(c claim) bool {
		if progress.Lacks(c.tip) {
			return false
		}
		met, ok = c, true
		return true
	})
	return met, ok
}

func (n *neighbour) ahead() bool { return len(n.claims) > 0 }

func (n *neighbour) silent(now time.Duration) bool { return now-n.heard > silentAfter }

// sound reports whether a current validator has lately been heard through this neighbour.
func (n *neighbour) sound(now time.Duration) bool {
	return n.measured() && !n.silent(now) && now-n.vouched <= unsoundAfter
}

// lapsed reports whether the neighbour's word is too old to keep a follower current.
func (n *neighbour) lapsed(now time.Duration) bool { return now-n.vouched > staleUnvouched }

// outranks reports whether this neighbour would keep us current, and the other would not.
func (n *neighbour) outranks(now time.Duration, other *neighbour) bool {
	return n.sound(now) && other.lapsed(now)
}

// keepsUp reports whether the neighbour has about as much of the chain as we have.
func (n *neighbour) keepsUp(now time.Duration, progress Progress) bool {
	return !n.silent(now) && n.status.Head.Seq+1 >= progress.Head.Seq
}

// leadsThrough reports whether following the neighbour would make a loop, or too long a path.
func (n *neighbour) leadsThrough(self ID) bool {
	return len(n.status.Path) >= MaxDepth || slices.Contains(n.status.Path, self)
}

// wouldTake reports whether the neighbour could become a parent.
func (n *neighbour) wouldTake(now time.Duration, self ID, need Need) bool {
	return n.measured() && !n.silent(now) && !n.leadsThrough(self) && admits(n.status.Room, n.status.Spare, need) && now-n.refused >= refusalRest
}

// overlap is the penalty for the nodes that the neighbour's path shares with another.
func (n *neighbour) overlap(path []ID) (cost time.Duration) {
	for _, id := range n.status.Path {
		if slices.Contains(path, id) {
			cost += sharedPenalty
		}
	}
	return cost
}

// delay is that of the path through the neighbour. Its own part is only its
// word; the lateness that we saw for ourselves keeps that honest.
func (n *neighbour) delay() time.Duration {
	return n.status.Cost + n.remoteness + hopCost + max(n.late-lateNoise, 0)
}

// toll is added to the delay of a neighbour in another region. So a region's nodes share one stream across the distance, at the price of a hop.
func (n *neighbour) toll() time.Duration {
	if n.remoteness < regionGap {
		return 0
	}
	return crossingPenalty
}

func (n *neighbour) nearReader() bool { return n.toll() == 0 && len(n.status.Path) > 1 }

// fedFromAfar reports whether the neighbour is in our region, and its stream comes from another.
func (n *neighbour) fedFromAfar(now time.Duration) bool {
	return n.toll() == 0 && n.distance() >= regionGap && !n.silent(now)
}

// distance estimates the round trip to the validator at the root of the neighbour's path.
func (n *neighbour) distance() time.Duration {
	return max(n.status.Cost-time.Duration(len(n.status.Path)-1)*hopCost, 0) + n.remoteness
}

// sightings remember when we first heard of each recent seq, from anyone.
type sightings [32]struct {
	seq   uint64
	first time.Duration
}

// record notes that the neighbour has just offered a seq.
func (s *sightings) record(now time.Duration, n *neighbour, seq uint64) {
	slot := &s[seq%uint64(len(s))]
	late := maxLate
	if seq > slot.seq {
		slot.seq, slot.first = seq, now
	}
	if seq == slot.seq {
		late = min(max(now-slot.first, 0), maxLate)
	}
	n.late += (late - n.late) / 4
}
