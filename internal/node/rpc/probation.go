package rpc

import (
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// A lane checks signatures in batches, and one bad signature more than doubles
// the cost of its batch. So a connection that has sent one goes on probation:
// its next payments are checked singly, on its own goroutine, before the lane
// sees them. Good payments work the probation off, so a gateway that passed on
// one shopper's mistake is soon back to full speed and has nothing refused.
type probation struct {
	checks atomic.Int64 // single checks still to come
	guilty atomic.Bool  // this very connection has sent a bad signature
}

const (
	checksPerOffence = 256
	mostChecks       = 1 << 16
)

// lastSeen is when something last happened, by the monotonic clock. It is safe for concurrent use.
type lastSeen struct{ at atomic.Pointer[time.Time] }

func (l *lastSeen) set(now time.Time) { l.at.Store(&now) }

func (l *lastSeen) within(period time.Duration) bool {
	at := l.at.Load()
	return at != nil && time.Since(*at) < period
}

// inherit keeps an offender from clearing its name by connecting again.
func (p *probation) inherit(s *source) {
	if s.offended.within(sourceMemory) {
		p.checks.Store(checksPerOffence)
	}
}

// offend records a bad signature.
func (c *caller) offend() {
	now := time.Now()
	c.source.offended.set(now)
	if !c.source.badSignatures.AllowN(now, 1) {
		c.source.flooded.set(now)
	}
	c.probation.guilty.Store(true)
	c.probation.checks.Store(min(c.probation.checks.Load()+checksPerOffence, mostChecks))
}

// onProbation holds for all of a flooding source's connections, or each that it opened beforehand would get a burst through.
func (c *caller) onProbation() bool {
	return c.probation.checks.Load() > 0 || c.source.flooded.within(sourceMemory)
}

// verify checks one signature, unless the connection's source has wasted too many checks of late.
func (c *caller) verify(payment *chain.Payment) *api.Error {
	if c.probation.guilty.Load() && c.source.badSignatures.Tokens() < 1 {
		c.source.flooded.set(time.Now())
		return api.Refusef(api.CodeRateLimited, "too many bad signatures").After(retryHint)
	}
	if !payment.Verify() {
		c.offend()
		return api.Refusef(api.CodeBadSignature, "the payer's key did not sign this payment")
	}
	if c.probation.checks.Load() > 0 && c.probation.checks.Add(-1) == 0 {
		c.probation.guilty.Store(false)
	}
	return nil
}
