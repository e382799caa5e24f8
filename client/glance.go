package client

import (
	"time"

	"kestrel/api"
)

// glanceLife is how long before a send a glance may have come, so that a gateway's sends share one.
const glanceLife = 50 * time.Millisecond

// A glance is a status that was asked for beside a send. It shows that a node is alive, and how far it has got.
type glance struct {
	asOf api.AsOf
	// at is the uptime of the answer.
	at, roundTrip time.Duration
}

// glanceAt asks for a node's status in the background, unless it is being asked, or has told it since an uptime.
func (p *pool) glanceAt(l *link, since time.Duration) {
	if l.glanceSince(since) != nil || l.glancing.Swap(true) {
		return
	}
	asked := uptime()
	go func() {
		defer l.glancing.Store(false)
		var status api.Status
		if p.call(p.open, l, 0, api.MethodStatus, nil, &status) == nil {
			l.glance.Store(&glance{asOf: status.AsOf, at: uptime(), roundTrip: uptime() - asked})
		}
	}()
}

// glanceSince returns the latest glance, unless that came before an uptime.
func (l *link) glanceSince(since time.Duration) *glance {
	if g := l.glance.Load(); g != nil && g.at >= since {
		return g
	}
	return nil
}
