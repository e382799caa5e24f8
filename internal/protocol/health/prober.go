package health

import (
	"math"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
)

const (
	// probeInterval is the time between two trains. It is thinProbeInterval on a link that is too thin to be trusted with a burst.
	probeInterval, thinProbeInterval = 250 * time.Millisecond, 2 * time.Second
	// longInterval is the time between two long trains, once their length has settled. They take at most longShare of the link.
	longInterval, longShare = 4 * time.Second, 0.03
	// A train's tail takes tailTime of the link, and the filler of a long one fillerTime.
	tailTime, fillerTime = 3 * time.Millisecond, 10 * time.Millisecond
	// A tail that passes in under leastTail counts as having taken that long. So one lucky timing raises the speed only a few times.
	leastTail = 500 * time.Microsecond
	// No busy host explains a tail that takes slowTail, or an answer that is lateAnswer later than the round trip.
	slowTail, lateAnswer = 25 * time.Millisecond, 80 * time.Millisecond
	// An answer that is lostAnswer later still is waited for no longer, and its tail counts as having taken that long.
	lostAnswer = 500 * time.Millisecond
	// spareTime is how long the peer of a slow train is sent no other. The thin link may be its own.
	spareTime = 15 * time.Second

	// mostHurried is enough to grow from the least padding to the largest.
	mostHurried = 5

	// These are in bytes.
	leastPadding, mostFiller = 1200, 8 * largestPadding
	// thinLink is in bytes a second. Below it, a lane's window opens by itself as fast as the link can empty it.
	thinLink = 3e6
)

// A prober finds the speed of our link, by sending trains of probes to the peers in turn.
//
// Short trains are frequent, and show that a link has shrunk. But they pass a shaper that allows bursts at the speed of its port.
// So now and then a long train first uses that allowance up. The link's speed is the lesser of what the two kinds show.
type prober struct {
	sender      wire.Sender
	short, long speedSamples
	// filler is how many bytes the next long train has before its tail.
	filler int
	// calibrated says that one has been long enough. A shorter one can then no longer raise the speed.
	calibrated bool

	// last is the latest train.
	last             train
	dueAt, longDueAt time.Duration
	sparedUntil      [chain.MaxValidators]time.Duration
	// hurried counts the latest short trains that were sent at once, to settle a doubt.
	hurried int
	// alarmed says that the latest train is late, or was far too slow. That counts at once, until the next result.
	alarmed bool
}

// newProber returns one that begins with the peer after us, so that not all validators probe the same one.
func newProber(sender wire.Sender, self chain.Validator) prober {
	return prober{sender: sender, short: speedSamples{peer: self}, long: speedSamples{peer: self}}
}

type train struct {
	number          uint64
	to              chain.Validator
	long            bool
	filler, padding int
	// Its answer is overdue from lateAt on, if it is still awaited.
	sentAt, lateAt time.Duration
	awaited        bool
}

// speedSamples are the latest speeds of one kind of train, each to another peer. No one peer can move their median.
type speedSamples struct {
	// latest has the newest first. One that is missing counts as 0.
	latest [3]float64
	count  int
	// peer is that of the newest.
	peer chain.Validator
}

func (s *speedSamples) complete() bool { return s.count >= len(s.latest) }

func (s *speedSamples) isThin() bool { return s.complete() && s.median() < thinLink }

func (s *speedSamples) forget() { *s = speedSamples{peer: s.peer} }

func (s *speedSamples) median() float64 {
	speeds := s.latest
	return sortedAt(speeds[:], 1)
}

// best returns the highest speed, as far as the median bears it out. A busy host at either end makes a train slower far more often than faster.
func (s *speedSamples) best() float64 { return min(slices.Max(s.latest[:]), 3*s.median()) }

// add reports whether the speed is so far from the others that another sample must settle the matter.
func (s *speedSamples) add(peer chain.Validator, speed float64) (surprising bool) {
	*s = speedSamples{[3]float64{speed, s.latest[0], s.latest[1]}, s.count + 1, peer}
	return speed > 2*s.median() || 2*speed < s.best()
}

// speed returns the bytes a second that our link is known to carry, or 0.
func (p *prober) speed() float64 {
	if p.isThin() || p.alarmed || !p.long.complete() {
		return 0
	}
	return min(p.short.best(), p.lasting())
}

func (p *prober) isThin() bool { return p.short.median() < thinLink || p.long.isThin() }

// lasting returns the speed that long trains show, or +Inf before there are enough.
func (p *prober) lasting() float64 {
	if !p.long.complete() {
		return math.Inf(1)
	}
	return p.long.best()
}

// doubt is called while the traffic itself shows a full link. The speed must then be found afresh, beginning with a harmless train.
func (p *prober) doubt(now time.Duration) {
	if p.short.median() >= thinLink {
		p.dueAt = now
	}
	p.short.forget()
	p.last.awaited = false
}

// step sends a train to one of the peers, if that is due. They are in order, and delay says how soon each can answer.
func (p *prober) step(now time.Duration, peers []chain.Validator, delay func(chain.Validator) time.Duration) {
	if p.last.awaited && now >= p.last.lateAt {
		if p.alarmed = true; now >= p.last.lateAt+lostAnswer {
			p.conclude(now, lostAnswer, lostAnswer)
			p.filler /= 2
		}
	}
	if p.last.awaited || now < p.dueAt {
		return
	}
	if peers = slices.DeleteFunc(peers, func(v chain.Validator) bool { return now < p.sparedUntil[v] }); len(peers) == 0 {
		p.short.forget()
		return
	}
	long, previous := now >= p.longDueAt && !p.last.long && !p.alarmed && p.short.median() >= thinLink, p.short.peer
	if long {
		previous = p.long.peer
	}
	turn, _ := slices.BinarySearch(peers, previous+1)
	to := peers[turn%len(peers)]
	p.last = train{number: p.last.number + 1, to: to, long: long, sentAt: now, awaited: true, lateAt: now + delay(to) + lateAnswer}
	p.send(peers)
}

func (p *prober) send(peers []chain.Validator) {
	t, speed := &p.last, max(p.short.median(), p.short.latest[0])
	send := func(to chain.Validator, role probeRole, padding int) {
		p.sender.Send(to, wire.Push, Probe{role: role, train: t.number, padding: padding}.encode())
	}
	if t.long {
		speed = min(speed, max(p.lasting(), p.long.latest[0]))
		send(t.to, probeStart, 0)
		// With more than two for one peer, the train could wait for that path's congestion window.
		for i := 0; t.filler < p.filler && i < 2*len(peers); i++ {
			size := min(p.filler-t.filler, largestPadding)
			send(peers[(int(t.number)+i)%len(peers)], probeFiller, size)
			t.filler += size
		}
	}
	t.padding = int(min(max(speed*tailTime.Seconds(), leastPadding), largestPadding))
	send(t.to, probeMark, 0)
	send(t.to, probeEnd, t.padding)
}

// hear takes a peer's answer.
func (p *prober) hear(now time.Duration, from chain.Validator, answer *Probe) {
	if t := &p.last; t.awaited && from == t.to && answer.train == t.number {
		p.conclude(now, answer.whole, answer.tail)
	}
}

// conclude takes the times of the last train.
func (p *prober) conclude(now, whole, tail time.Duration) {
	t := &p.last
	if t.awaited, p.alarmed = false, tail > slowTail; p.alarmed {
		p.sparedUntil[t.to] = now + spareTime
	}
	speed := float64(t.padding) / max(tail, leastTail).Seconds()
	if t.long {
		p.concludeLong(now, speed, whole, tail)
		return
	}
	if p.alarmed { // a new shaper must be measured soon, and not be flooded
		p.longDueAt, p.filler = now, min(p.filler, largestPadding)
	}
	// Behind a shaper, trains in quick succession never agree, and would fill the link.
	switch unsettled := p.short.add(t.to, speed) || p.alarmed; {
	case unsettled && p.hurried < mostHurried && !p.long.isThin():
		p.dueAt, p.hurried = now, p.hurried+1
	case p.isThin():
		p.dueAt, p.hurried = now+thinProbeInterval, 0
	default:
		p.dueAt, p.hurried = t.sentAt+probeInterval, 0
	}
}

func (p *prober) concludeLong(now time.Duration, speed float64, whole, tail time.Duration) {
	t, pause := &p.last, probeInterval
	size := float64(t.filler + t.padding)
	// Unless the filler met a queue, or could be no longer, the tail may have passed on a shaper's allowance.
	valid := whole-tail >= fillerTime/2 || t.filler == mostFiller || t.filler < p.filler
	if p.calibrated = p.calibrated || valid; p.calibrated && !valid {
		speed = min(speed, p.lasting())
	}
	if !p.long.add(t.to, speed) && valid {
		pause = longInterval
	}
	lasting := p.lasting()
	if p.long.isThin() {
		lasting = p.long.median()
	}
	p.longDueAt = now + min(max(pause, time.Duration(size/(longShare*lasting)*float64(time.Second))), 4*longInterval)
	if excess := whole - fillerTime; excess > 0 {
		size -= excess.Seconds() * speed
	} else {
		size += min(float64(t.filler)/2, lasting*slowTail.Seconds())
	}
	p.filler = int(min(max(size, 0), mostFiller))
}
