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

// inherit keeps an offender from clearing its name by connecting again.
func (p *probation) inherit(s *source) {
	if time.Since(time.Unix(0, s.offended.Load())) < sourceMemory {
		p.checks.Store(checksPerOffence)
	}
}

// offend records a bad signature.
func (c *caller) offend() {
	now := time.Now()
	c.source.offended.Store(now.UnixNano())
	if !c.source.badSignatures.AllowN(now, 1) {
		c.source.flooded.Store(now.UnixNano())
	}
	c.probation.guilty.Store(true)
	c.probation.checks.Store(min(c.probation.checks.Load()+checksPerOffence, mostChecks))
}

// onProbation holds for all of a flooding source's connections, or each that it opened beforehand would get a burst through.
func (c *caller) onProbation() bool {
	flooded := c.source.flooded.Load()
	return c.probation.checks.Load() > 0 || flooded != 0 && time.Since(time.Unix(0, flooded)) < sourceMemory
}

// verify checks one signature, unless the connection's source has wasted too many checks of late.
func (c *caller) verify(payment *chain.Payment) *api.Error {
	if c.probation.guilty.Load() && c.source.badSignatures.Tokens() < 1 {
		c.source.flooded.Store(time.Now().UnixNano())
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
