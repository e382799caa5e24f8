package load

import (
	"time"

	"kestrel/chain"
	"kestrel/internal/retry"
)

// longestRest is the most that a purchase with an open send goes without a look.
const longestRest = chain.SlotDuration

// nextLook returns when time alone can next make something due for a purchase.
//
// A look costs over a microsecond of cache misses. A load that gave one to every waiting
// purchase in every sweep would have more to do the further it fell behind, and never catch up.
func (l *Load) nextLook(p *purchase, now time.Duration) time.Duration {
	expiry := l.expiry(p)
	switch {
	case p.closed(): // It waits for its shop.
		return lookFor(p.settledAt, now)
	case p.moving && !p.hasOpenSend():
		return max(min(p.moveAt, expiry), now)
	}
	_, due := l.nextVerdict(p, expiry)
	next := lookFor(max(due, p.askAt), now)
	switch {
	case p.moving:
		next = min(next, lookFor(p.moveAt, now))
	case p.reached > 0 || p.byGoClient:
	case p.pursuit != nil:
		next = min(next, p.pursuit.nextReview(now))
	default:
		for _, s := range p.sends {
			if s.state == sendWaiting && !s.replaced {
				next = min(next, lookFor(s.since+answerPatience, now))
			}
		}
	}
	return next
}

// lookFor returns when to look for something that can happen from a given time on. The longer ago that was, the rarer the looks.
func lookFor(from, now time.Duration) time.Duration {
	return now + min(max(from-now, (now-from)/2), longestRest)
}

// nextReview returns when the wallet might give up its latest send, unless its validator becomes unwell sooner.
func (w *pursuit) nextReview(now time.Duration) time.Duration {
	next := lookFor(w.sentAt+retry.DefaultPatience, now)
	if w.latest == nil {
		return next
	}
	if w.validator().unwell() {
		return now
	}
	stage := retry.Receipt
	if w.latest.state == sendWaiting {
		stage = retry.Acceptance
	}
	if limit, hedging := w.HedgeAfter(stage); hedging {
		return min(next, lookFor(w.sentAt+limit, now))
	}
	return next
}

// A healthWatch notices when a validator becomes unwell, which makes its purchases due before their alarms.
type healthWatch map[*node]bool

func (w healthWatch) anyWorse(validators []*node) (found bool) {
	for _, v := range validators {
		unwell := v.unwell()
		found, w[v] = found || unwell && !w[v], unwell
	}
	return found
}
