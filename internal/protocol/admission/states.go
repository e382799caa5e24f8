package admission

import (
	"time"

	"kestrel/chain"
)

// A mode says what becomes of a payment that finds no room.
//
//	holding ──one has waited too long, or the checks are full──▶ refusing ──refusals become rare──▶ holding
type mode uint8

const (
	holding mode = iota
	refusing
)

// A cause is what a shortage of room is put down to, and so what wallets are told. Each lapses into the one before, a second after its last sign.
type cause uint8

const (
	// fault sends them to another lane.
	fault cause = iota
	// crowd tells them to wait, because the load has filled this lane or its link.
	crowd
	// fullChain adds that no other lane has room, because the load has filled the validators' machines, or all links.
	fullChain
)

// A shortage has the lane's mode and its cause. The zero value is holding, and blames a fault.
type shortage struct {
	refusingUntil time.Duration
	// blamedUntil is by cause.
	blamedUntil [fullChain + 1]time.Duration
}

func (s *shortage) mode(now time.Duration) mode {
	if now < s.refusingUntil {
		return refusing
	}
	return holding
}

// refuse enters the mode refusing, or prolongs it, by a refusal's weight. It does so for at most so long from now.
func (s *shortage) refuse(now, weight, most time.Duration) {
	s.refusingUntil = max(s.refusingUntil, min(max(s.refusingUntil, now)+weight, now+most))
}

func (s *shortage) cause(now time.Duration) cause {
	c := fullChain
	for c > fault && now >= s.blamedUntil[c] {
		c--
	}
	return c
}

// blame notes a sign of a cause, which is one of the lesser causes too.
func (s *shortage) blame(now time.Duration, c cause) {
	for ; c > fault; c-- {
		s.blamedUntil[c] = now + memory
	}
}

// isOverload reports whether the lane refuses because of the load.
func (s *shortage) isOverload(now time.Duration) bool {
	return s.mode(now) == refusing && s.cause(now) != fault
}

// A touch says whether the lane can get payments into the chain.
//
//	inTouch ──the lane closes, or is not acknowledged──▶ outOfTouch ──it opens, and is acknowledged──▶ inTouch
//
// A validator that was briefly short of processor time takes its peers for silent until their next statuses. So a lane that
// has just closed, or whose process has just stalled, is only inDoubt: it holds every payment until its deadline.
type touch uint8

const (
	outOfTouch touch = iota
	inDoubt
	inTouch
)

// A contact has the lane's touch, as of the last observation. The zero value is outOfTouch.
type contact struct {
	// open says that a majority is locking blocks with us, and unacknowledged that our sub-blocks do not reach it.
	open, unacknowledged bool
	// These are a little after the lane closed or the process stalled, and a little after the lane was last closed.
	doubtUntil, reopeningUntil time.Duration
	// inTouchAt is the last observation at which it was inTouch.
	inTouchAt time.Duration
	// haltedAt is the last at which it had been closed for a slot or more, or 0.
	haltedAt time.Duration
}

func (c *contact) touch(now time.Duration) touch {
	switch {
	case c.isInTouch():
		return inTouch
	case c.doubts(now):
		return inDoubt
	}
	return outOfTouch
}

func (c *contact) isInTouch() bool { return c.open && !c.unacknowledged }

// doubts reports whether signs of a lost touch may be the validator's own fault.
func (c *contact) doubts(now time.Duration) bool { return now < c.doubtUntil }

// isReopening reports whether the wallets that waited for the lane may still be on their way back.
func (c *contact) isReopening(now time.Duration) bool { return now < c.reopeningUntil }

// followsHalt reports whether a halt ended less than so long ago.
func (c *contact) followsHalt(now, within time.Duration) bool {
	return c.haltedAt != 0 && now-c.haltedAt < within
}

// predatesHalt reports whether a purchase of this age was begun before the end of the latest halt.
func (c *contact) predatesHalt(now, age time.Duration) bool {
	return c.haltedAt != 0 && age > 0 && now-age < c.haltedAt+chain.SlotDuration
}

// noteGap takes the time since the last observation, and reports whether that was a stall.
func (c *contact) noteGap(now, gap time.Duration) (stalled bool) {
	if stalled = c.isInTouch() && gap > leastStall && gap < longestStall; stalled {
		c.doubtUntil = now + LongestHold
	}
	return stalled
}

func (c *contact) observe(now time.Duration, open, unacknowledged bool) {
	if !open {
		c.reopeningUntil = now + memory
	}
	if !open && now-c.inTouchAt > chain.SlotDuration {
		c.haltedAt = now
	}
	if c.isInTouch() && !open { // The others hear us, so no lane would do better.
		c.doubtUntil = max(c.doubtUntil, now+LongestHold)
	} else if c.open && !open {
		c.doubtUntil = max(c.doubtUntil, now+newsTime)
	}
	if c.open, c.unacknowledged = open, unacknowledged; c.isInTouch() {
		c.inTouchAt = now
	}
}
