package health

import (
	"time"

	"kestrel/chain"
)

const (
	// A validator sheds once a majority's lock has been shedLead partial blocks beyond its head for shedAfter. It tries again only from within nearLead.
	shedLead, nearLead, shedAfter = 3, 1, chain.PartialInterval
	// It also sheds once that lock has been beyond its head at all for trailsAfter. None of its votes has then counted.
	trailsAfter = chain.SlotDuration
	// Below leastShedRate payments a second, signatures are not what holds a host back.
	leastShedRate = 5_000
	// It sheds for at least shortestShed. That doubles, up to longestShed, whenever it begins again within relapseTime.
	shortestShed, longestShed, relapseTime = chain.SlotDuration, 32 * chain.SlotDuration, 10 * time.Second
	// The wait ends early once the strain has fallen to eased times that at which it last began.
	eased = 0.7
	// strainMemory is the time over which the strain is averaged, so that a lull between two bursts does not end the wait.
	strainMemory = 2 * time.Second
	// resumeTime is how long it takes until a partial block names only sub-blocks that the peers have sent us again.
	resumeTime = 4 * chain.PartialInterval
	// haltedAfter is how long a majority may lock nothing before it is taken to need us, whoever seems to be in touch.
	haltedAfter = chain.SlotDuration
	// shedBacklog is the least that a validator reports meanwhile, so that admission counts it among those that cannot keep up.
	shedBacklog = 2 * TargetDelay
)

// An intake says how a validator gets the chain's payments.
type intake uint8

const (
	// inFull is by sub-blocks, whose signatures it checks, so that it can vote.
	inFull intake = iota
	// byReceipts is by certified history in brief, as soon as its source has locked that.
	byReceipts
	// resuming is by both.
	resuming
)

// A shedder decides when a validator whose processors are too slow for the load does without sub-blocks.
//
// Its votes would come too late to count, and the signatures that it checks for them only leave it further behind.
// Receipts cost much less, and keep it within a lock of the others, where it can answer, seal, and soon vote again:
//
//	inFull ──behind, and busy──▶ byReceipts ──near the head, after a wait──▶ resuming ──▶ inFull
//	                                 ▲──────────────behind, and busy────────────┘
//
// It is inFull at once if the chain needs it.
type shedder struct {
	intake intake
	// since is when that began. We last had no reason to shed at keptUpAt by shedLead, and at levelAt by trailsAfter.
	since, keptUpAt, levelAt time.Duration
	// wait is the least length of the present or latest spell, and strainThen the strain as it began.
	wait       time.Duration
	strainThen float64
	// strain is the average of the readings' load, as of readAt.
	strain float64
	readAt time.Duration
	// locked is the furthest lock of a majority, which we heard of at lockedAt.
	locked   uint64
	lockedAt time.Duration
}

// A workReading is what a shedder goes by.
type workReading struct {
	// locked is a seq that a majority has locked without us or others that shed, or 0 if so many are not in touch. head ends our own log.
	locked, head uint64
	// busy says that it is our processors that we wait for.
	busy bool
	// rate is the chain's payments a second, and lost the share of our time in which we do not run.
	rate, lost float64
}

func (s *shedder) update(now time.Duration, r workReading) {
	if r.locked > s.locked {
		s.locked, s.lockedAt = r.locked, now
	}
	load := r.rate / (1 - min(r.lost, 0.9))
	s.strain, s.readAt = Approach(s.strain, load, now-s.readAt, strainMemory), now
	needed := r.locked == 0 || now-s.lockedAt > haltedAfter
	pointless := needed || !r.busy || r.rate < leastShedRate
	if pointless || r.locked < r.head+shedLead {
		s.keptUpAt = now
	}
	if pointless || r.locked <= r.head || s.intake != inFull {
		s.levelAt = now
	}
	switch spent := now - s.since; {
	case s.intake != byReceipts && (now-s.keptUpAt >= shedAfter || now-s.levelAt >= trailsAfter):
		if spent > relapseTime {
			s.wait = 0
		}
		s.intake, s.since, s.wait, s.strainThen = byReceipts, now, min(max(2*s.wait, shortestShed), longestShed), s.strain
	case s.intake != inFull && needed, s.intake == resuming && spent >= resumeTime:
		s.intake, s.since = inFull, now
	case s.intake == byReceipts && r.locked <= r.head+nearLead && (spent >= s.wait || spent >= shortestShed && s.strain < eased*s.strainThen):
		s.intake, s.since = resuming, now
	}
}

// reviewWork is called after each measurement, and after the backoff's review.
func (f *FlowControl) reviewWork(w *Work) {
	m, before := f.monitor, f.Sheds()
	// A sound host that has been away has a backlog too, but soon works it off.
	backlogged := !m.own.Recovering && max(w.Unchecked, w.Loop.Time(w.Unexecuted)) > idleDelay
	f.shedder.update(f.env.Now, workReading{
		locked: f.lockWithoutUs(), head: w.Head, busy: m.Limps || backlogged, rate: m.load.Throughput, lost: float64(m.LostPercent()) / 100,
	})
	if m.own.Sheds, m.Sheds = f.Sheds(), f.Sheds(); m.Sheds {
		m.StandsAside, m.own.Backlog = true, max(m.own.Backlog, shedBacklog)
	}
	f.env.News = f.env.News || f.Sheds() != before
}

// lockWithoutUs is as in workReading. One that backs off must spare its link, and so never sheds.
func (f *FlowControl) lockWithoutUs() uint64 {
	m, locks := f.monitor, make([]uint64, 0, chain.MaxValidators)
	for v, p := range m.Others() {
		// Our own stalls make peers seem silent, but a link that has closed is news at once.
		if f.env.Network.Has(v) && p.linked && f.env.Now-p.HeardAt < haltedAfter && !p.StandsAside {
			locks = append(locks, m.progress[v].Locked)
		}
	}
	if len(locks) < m.quorum || f.BacksOff() {
		return 0
	}
	return sortedAt(locks, len(locks)-m.quorum)
}

// Sheds reports whether we do without sub-blocks, because our processors are too slow for them.
func (f *FlowControl) Sheds() bool { return f.shedder.intake == byReceipts }

// FollowsReceipts reports whether every partial block should come to us as history. That lasts a little longer.
func (f *FlowControl) FollowsReceipts() bool { return f.shedder.intake != inFull }

// shedLately reports whether we shed, or have yet to show that we can do without. Our backlog is then too young to tell.
func (f *FlowControl) shedLately() bool {
	return f.FollowsReceipts() || f.shedder.wait > 0 && f.env.Now-f.shedder.since < relapseTime
}

// PeerSheds is Sheds for a peer.
func (f *FlowControl) PeerSheds(v chain.Validator) bool { return f.monitor.flows.peers[v].Sheds }

// readsLate reports whether messages wait for a peer's processors, which looks like a queue on the way there.
func (f *FlowControl) readsLate(v chain.Validator) bool {
	return (f.monitor.Peers[v].Limps || f.PeerSheds(v)) && !f.PeerBacksOff(v)
}
