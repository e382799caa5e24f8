package health

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/env"
)

const (
	// backoffSteps is the Report.Backoff of a validator that wants no sub-blocks at all.
	backoffSteps = 8
	// A validator is behind once its log ends with a partial block that was due behindAfter ago. History alone can keep even a far one within nearlyLevel.
	behindAfter, nearlyLevel = 3 * chain.PartialInterval, 12 * chain.PartialInterval
	// A trial asks for more after each backoffStepTime, which is long enough for the last step's queue to show.
	backoffStepTime = 2 * chain.PartialInterval
	// A pause lasts until the link has had no queue for shortestPause. Other traffic may always queue there, so it ends after longestPause.
	shortestPause, longestPause = 4 * chain.PartialInterval, 15 * time.Second
	// A validator that is further behind than catchingUp is being sent no sub-blocks, and so has no reason to begin a backoff.
	catchingUp = 2 * time.Second
	// We blame our own link only while most others are within calmLink. Their reports lag, so a queue that grows everywhere looks shorter there.
	calmLink = BusyLink / 4
	// newsOfOthers is how long it takes to hear that a delay which we have just met is everybody's.
	newsOfOthers = 2 * HeartbeatInterval
	// neededAfter is how long the others may lock nothing before they are taken to need us. It outlasts a failover.
	neededAfter = 8 * chain.PartialInterval
	// sparseInterval is the least time between two statuses across a thin link. They follow the chain's beat, so every second one goes.
	sparseInterval = 3 * chain.PartialInterval / 2
)

// A backoff is the flow control of a validator whose link is too thin for the sub-blocks, while the chain runs without it.
//
// Such a validator cannot vote in time whatever it is sent, and would only take the link from the read nodes and wallets that share it.
// So it asks its peers for nothing, and then tries now and then whether there is room again:
//
//	off   ──late and behind──▶  paused  ──after a pause──▶  trial: history, then more and more of the sub-blocks  ──▶  off
//	                              ▲─────────late──────────────┘
//
// It ends at once if the chain stands still, or the other links are full too.
type backoff struct {
	// steps is how many eighths of the sub-blocks we do without. The next may be taken back at stepAt.
	steps  uint8
	stepAt time.Duration
	// The latest pause began at pausedAt, and ends at trialAt.
	pausedAt, trialAt time.Duration
	// calmAt is when our link was last no later than the others.
	calmAt time.Duration
	// locked is the furthest lock that we have heard of, which was at lockedAt.
	locked   uint64
	lockedAt time.Duration
}

// A linkReading is what a backoff goes by.
type linkReading struct {
	// late says that our link delays what it brings, unlike most validators'.
	late bool
	// allFull says that the lanes are short of room on all links, or on most. Admission then fits the load to ours too.
	allFull bool
	// queue is how long heartbeats wait for it.
	queue time.Duration
	// headAge is as in Work.
	headAge time.Duration
	// locked is a seq that at least a quarter of the validators have locked.
	locked uint64
}

func (b *backoff) update(now time.Duration, r linkReading) {
	if r.locked > b.locked {
		b.locked, b.lockedAt = r.locked, now
	}
	if !r.late {
		b.calmAt = now
	}
	switch {
	case now-b.lockedAt > neededAfter, r.allFull:
		b.steps, b.trialAt = 0, 0
	case b.steps == 0:
		if r.late && now-b.calmAt > newsOfOthers && r.headAge > behindAfter && r.headAge < catchingUp {
			b.pause(now)
		}
	case now < b.trialAt:
		if r.queue > Jitter {
			b.trialAt = min(now+shortestPause, b.pausedAt+longestPause)
		}
	case r.late, b.steps == backoffSteps && r.queue > congestedQueue:
		b.pause(now)
	case r.headAge > nearlyLevel:
	case now < b.stepAt:
	case r.queue > Jitter:
		b.steps, b.stepAt = b.steps-1, now+backoffStepTime
	default: // as in a slow start: one eighth, three, all
		b.steps, b.stepAt = b.steps-min(max(2*(backoffSteps-b.steps), 1), b.steps), now+backoffStepTime
	}
}

func (b *backoff) pause(now time.Duration) {
	b.steps, b.pausedAt, b.trialAt = backoffSteps, now, now+shortestPause
}

// FlowControl runs our own backoff and shedder on a Monitor's measurements, and says what the peers' ask of us.
type FlowControl struct {
	env     *env.Env
	monitor *Monitor
	backoff backoff
	shedder shedder
}

// review is called after each measurement.
func (f *FlowControl) review(w *Work) {
	before := f.backoff.steps
	f.backoff.update(f.env.Now, f.readLink(w))
	if before == 0 && f.BacksOff() {
		f.env.Logger.Warn("backing off: our link is too thin for the sub-blocks, and the chain runs without us", "lateness", f.monitor.own.Lateness.Round(time.Millisecond))
	} else if before > 0 && !f.BacksOff() {
		f.env.Logger.Info("taking all sub-blocks again")
	}
	f.monitor.StandsAside = f.BacksOff()
	f.monitor.own.Backoff, f.env.News = f.backoff.steps, f.env.News || f.backoff.steps > before
	f.reviewWork(w)
}

// readLink goes by every peer's last word, and not by the live ones: behind a full link those are mostly our neighbours.
func (f *FlowControl) readLink(w *Work) linkReading {
	m := f.monitor
	locks, lateness := append(make([]uint64, 0, chain.MaxValidators), w.Locked), append(make([]time.Duration, 0, chain.MaxValidators), m.own.Lateness)
	for v := range m.Others() {
		if f.env.Network.Has(v) {
			locks, lateness = append(locks, m.progress[v].Locked), append(lateness, m.flows.peers[v].Lateness)
		}
	}
	most := max(len(locks)/2, len(locks)*3/4-1)
	// What has waited for our own processors is late too.
	queued := m.own.Lateness > BusyLink && m.Queueing() && f.env.Now-m.stalledAt > sampleLife && w.Unchecked < idleDelay && !(m.Sheds && m.Limps)
	return linkReading{
		allFull: m.Saturated() && m.LinksBusy() || f.tooManyBackOff(), queue: max(m.queue, m.load.RoundTripRise),
		late: queued && sortedAt(lateness, most) <= calmLink, headAge: w.HeadAge, locked: sortedAt(locks, most),
	}
}

func (f *FlowControl) stepsOf(v chain.Validator) uint8 { return f.monitor.flows.peers[v].Backoff }

// BacksOff reports whether we do without some or all sub-blocks, because our link is too thin for them.
func (f *FlowControl) BacksOff() bool { return f.backoff.steps > 0 }

// SparesLink reports whether we should then fetch no history either.
func (f *FlowControl) SparesLink() bool { return f.env.Now < f.backoff.trialAt }

// PeerBacksOff is BacksOff for a peer.
func (f *FlowControl) PeerBacksOff(v chain.Validator) bool { return f.stepsOf(v) > 0 }

// Wants reports whether to send a peer the sub-block with this number, given our lock.
func (f *FlowControl) Wants(v chain.Validator, number, locked uint64) bool {
	return !f.monitor.away(v, locked) && !f.PeerSheds(v) && uint8((number+uint64(f.env.Self))%backoffSteps) >= f.stepsOf(v)
}

// AcrossThinLink reports whether either we or a peer do without all sub-blocks, but not both. The way between us should then carry as little as it can.
func (f *FlowControl) AcrossThinLink(v chain.Validator) bool {
	return (f.monitor.own.Backoff == backoffSteps) != (f.stepsOf(v) == backoffSteps) && !f.tooManyBackOff()
}

// tooManyBackOff reports whether those that do not are no majority. Each has then blamed its own link for a delay that they share.
func (f *FlowControl) tooManyBackOff() bool {
	rest := 0
	for v := range chain.Validator(len(f.monitor.Peers)) {
		if f.env.Network.Has(v) && !f.PeerBacksOff(v) && (v != f.env.Self || !f.BacksOff()) {
			rest++
		}
	}
	return rest < f.monitor.quorum
}

// SkipsStatus reports whether to spare a thin link the status that the other peers get now.
func (f *FlowControl) SkipsStatus(v chain.Validator) bool {
	return f.AcrossThinLink(v) && !f.BacksOff() && f.env.Now-f.monitor.progress[v].toldAt < sparseInterval
}
