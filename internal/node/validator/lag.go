package validator

import (
	"cmp"
	"context"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/protocol/admission"
	"kestrel/internal/wait"
)

const (
	// maxLagging bounds the payments that wait at the door for the validator to catch up.
	maxLagging = 4096
	lagPoll    = 10 * time.Millisecond
)

// lag is as in rpc.Config.
func (n *node) lag() time.Duration { return n.steady() - n.currentView().KnownAt }

// answerOrHold answers a caller, unless the lane's lag may be why it has been refused. The lane has judged by all that was locked at knownAt.
// Such a caller gives its room back, and comes in again once the validator has all that was locked when it was first refused.
func (d *door) answerOrHold(c admission.Caller, a admission.Answer, knownAt time.Duration) {
	refusal := a.Refusal
	if refusal == nil || refusal.Code != api.CodeBehind && refusal.Code.Denial() == 0 || c.DoubtedAt != 0 && knownAt >= c.DoubtedAt {
		d.Answer(c, a)
		return
	}
	if refusal.Code != api.CodeBehind {
		refusal = errLaneBehind(refusal)
	}
	held, again := c, c.DoubtedAt != 0
	held.DoubtedAt = cmp.Or(c.DoubtedAt, d.node.steady())
	if d.lagging.Add(1) > maxLagging {
		d.lagging.Add(-1)
		d.Answer(c, admission.Answer{Refusal: refusal})
		return
	}
	c.Reply = func(api.Acceptance, *api.Error) {}
	d.Answer(c, a)
	go func() {
		defer d.lagging.Add(-1)
		if d.node.catchUp(held.DoubtedAt, func() bool { return !again && d.node.hasStampOf(held.Payment) }) {
			d.Enter(held, d.node.currentView().AcceptUntil, d.wait())
		} else {
			held.Reply(api.Acceptance{}, refusal)
		}
	}()
}

// catchUp waits until the validator has all that was locked at a moment, or enough of it. It reports false if that takes as long as any hold may.
func (n *node) catchUp(moment time.Duration, enough func() bool) bool {
	patience, cancel := context.WithTimeout(context.Background(), moment+admission.LongestHold-n.steady())
	defer cancel()
	for n.currentView().KnownAt < moment && !enough() {
		if !wait.For(patience, lagPoll) {
			return false
		}
	}
	return true
}

// hasStampOf reports whether a payment is a card's, and the chain here has got as far as its stamp.
func (n *node) hasStampOf(payment *chain.Payment) bool {
	stamp, byCard := payment.Stamp()
	return byCard && stamp.Seq() <= n.replica.Tip(chain.Provisional).Seq
}

func errLaneBehind(doubted error) *api.Error {
	return api.Refusef(api.CodeBehind, "this lane is behind the chain, so it cannot say whether this holds: %v", doubted)
}
