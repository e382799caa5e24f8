package load

import (
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// A purchase is what its wallet and its shop know of one purchase. It has no clock and sends
// nothing. Its times count from the start of the schedule, and its shard's lock guards it.
type purchase struct {
	Order
	id     chain.ID
	shop   *shop
	funded bool
	trail  *trail
	own    ownDelay

	rowsSent uint32
	sends    []*send
	accepted bool
	// pursuit is nil unless the wallet is a shipped one.
	pursuit *pursuit
	// byGoClient says that a real Go client decides on its sends, and paying that the client has not yet returned.
	byGoClient, paying bool
	// sentTwice is set once the wallet itself has sent it through a second lane.
	sentTwice bool
	// moving is set while the wallet looks for another lane, which it next does at moveAt.
	moving bool
	moveAt time.Duration
	// askAt is the earliest time for the next question about it.
	askAt time.Duration
	asks  int
	// asking is the node that has its latest question, until that is answered.
	asking *node
	// If hasAlarm is set, the first sweep from alarmAt on looks at it.
	hasAlarm bool
	alarmAt  time.Duration

	// reached is the highest level that its shop has been shown, and reachedAt when each came.
	reached   chain.Level
	reachedAt [chain.Final + 1]time.Duration
	revoked   bool
	// shownPaid says that some shop was once shown it as paid.
	shownPaid bool

	// outcome is set once anyone has shown the final receipt, which is in partial block seq.
	outcome   chain.Outcome
	seq       uint64
	settledAt time.Duration
	// expired is set once a node has said that it never executed and never will.
	expired bool
	ended   bool
}

// A send is one payment for a purchase.
type send struct {
	lane  chain.Validator
	state sendState
	// since is when it was sent, or if it has been accepted, when that was.
	since    time.Duration
	lastSlot chain.Slot
	// replaced is set once the wallet has stopped waiting for it and tried another lane.
	replaced bool
	// departure is set once it has been handed to its connection.
	departure departure
}

type sendState uint8

const (
	sendWaiting sendState = iota
	// sendDoubtful is a send that got neither an acceptance nor a refusal, and may take effect until the expiry.
	sendDoubtful
	sendAccepted
	sendRefused
	sendDropped
	sendSettled
)

type ending uint8

const (
	notEnded ending = iota
	endedPaid
	endedDeclined
	endedRefused
	endedDropped
	endedUnanswered
)

func (s *send) open() bool { return s.state <= sendAccepted }

// closed reports whether nothing can change what became of the purchase.
func (p *purchase) closed() bool { return p.outcome.Settles() || p.expired }

// heldBack reports whether a shipped wallet has found no way to send it. At the expiry it asks the nodes, as the Go client does.
func (p *purchase) heldBack() bool { return p.pursuit != nil && len(p.sends) == 0 }

func (p *purchase) hasOpenSend() bool { return slices.ContainsFunc(p.sends, (*send).open) }

// addSend notes a send that the wallet itself has decided on.
func (p *purchase) addSend(s *send) {
	p.sentTwice = p.sentTwice || len(p.sends) > 0 && p.sends[len(p.sends)-1].lane != s.lane
	p.moving, p.sends = false, append(p.sends, s)
}

// reach notes that the shop has been shown a level, and so every lower one.
func (p *purchase) reach(level chain.Level, now time.Duration) {
	for p.reached < level {
		p.reached++
		p.reachedAt[p.reached] = now
	}
}

// wait returns how long the shop waited for a level.
func (p *purchase) wait(level chain.Level) Millis {
	if p.reached < level || !p.outcome.Settles() {
		return Forever
	}
	return InMillis(p.reachedAt[level] - p.First)
}

// settle notes the final receipt, which is also the verdict on every acceptance.
func (p *purchase) settle(outcome chain.Outcome, seq uint64, now time.Duration, t *tally) {
	if !p.outcome.Settles() {
		p.outcome, p.seq, p.settledAt = outcome, seq, now
	}
	p.judge(sendSettled, now, t, func(*send) bool { return true })
}

// judge gives its verdict to each acceptance that it covers.
func (p *purchase) judge(verdict sendState, now time.Duration, t *tally, covers func(*send) bool) {
	for _, s := range p.sends {
		if s.state == sendAccepted && covers(s) {
			s.state = verdict
			t.verdict(p, s, InMillis(now-s.since))
		}
	}
}

// learn takes in a node's answer, to a send or to a question about the sends with one last slot.
func (p *purchase) learn(answer *api.Payment, lastSlot chain.Slot, now time.Duration, t *tally) {
	switch {
	case answer.State == api.StateFinal && answer.Receipt != nil:
		p.settle(answer.Receipt.Outcome, answer.Receipt.Seq, now, t)
	case p.outcome.Settles():
		p.settle(p.outcome, p.seq, now, t)
	case answer.State == api.StateExpired || p.expired:
		p.expired = true
		p.judge(sendDropped, now, t, func(*send) bool { return true })
	case answer.State == api.StateDropped:
		p.judge(sendDropped, now, t, func(s *send) bool { return s.lastSlot <= lastSlot })
	}
}

// ending says how the purchase has ended. With giveUp, it has.
func (p *purchase) ending(giveUp bool) ending {
	unresolved := !p.expired && (p.moving || p.paying || p.heldBack() || p.hasOpenSend())
	switch {
	case !giveUp && p.rowsSent < p.Rows:
		return notEnded
	case !giveUp && p.outcome.Settles() && p.reached < chain.Final:
		return notEnded
	case p.outcome == chain.Paid:
		return endedPaid
	case p.outcome == chain.Declined:
		return endedDeclined
	case unresolved && giveUp:
		return endedUnanswered
	case unresolved:
		return notEnded
	case p.accepted:
		return endedDropped
	case slices.ContainsFunc(p.sends, func(s *send) bool { return s.state == sendRefused }):
		return endedRefused
	case p.expired:
		return endedDropped
	}
	// No validator could be reached in the whole of its life.
	return endedUnanswered
}
