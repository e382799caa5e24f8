package attest

import (
	"time"

	"kestrel/chain"
)

const (
	// WorthSharing is the number of payments from which sharing a partial block's checks pays. Sharing those
	// of a smaller one would save under 3% of a core, and cost a message from everyone to everyone and a later lock.
	WorthSharing = 400
	// A proposer with a longBacklog is about to leave sub-blocks out.
	longBacklog = 2 * chain.PartialInterval
	// settleTime is how long a reason for or against sharing counts, after it was last seen.
	settleTime = 2 * chain.SlotDuration
)

// A Policy decides whether one validator leaves checks to the others, or checks every sub-block as it arrives.
// Validators need not agree on that, because each attests a large partial block in either case.
type Policy struct {
	// ShareFrom is as WorthSharing.
	ShareFrom int

	busyUntil, troubleUntil, shortUntil time.Duration
}

// Large reports whether a partial block's checks are worth sharing.
func (p *Policy) Large(h *chain.Header) bool { return int(h.Count) >= p.ShareFrom }

// NotePartial takes each partial block as it joins the chain.
func (p *Policy) NotePartial(now time.Duration, h *chain.Header) {
	if p.Large(h) {
		p.busyUntil = now + settleTime
	}
}

// Conditions are what a validator knows of the others, and of its own processors.
type Conditions struct {
	Members, Alive int
	// Failover says that a proposer is being replaced, and FullLinks that messages are held up by the network.
	Failover, FullLinks bool
	// CheckTime is how long the validator would need to check all the payments that wait for a partial block, if nothing else used its processors.
	CheckTime time.Duration
	// ProposerBacklog is how much more unfinished work the proposer reports than most do. Admission sees only theirs.
	ProposerBacklog time.Duration
}

// Observe takes the present conditions. It returns the reason, if they end a time of sharing.
func (p *Policy) Observe(now time.Duration, c Conditions) (reason string) {
	deferred := p.Defers(now)
	// The chain carries no more than a proposer can check. Near that limit each new proposer
	// would begin with a backlog, and admission, which goes by most validators, would not see it coming.
	if c.CheckTime > chain.PartialInterval {
		p.shortUntil, reason = now+settleTime, "the load is near what a proposer can check"
	}
	// This does not prolong the time. If the validators share a busy host, checking everything would keep it busy for good.
	if c.ProposerBacklog > longBacklog && deferred {
		p.shortUntil, reason = now+settleTime, "the proposer has a backlog"
	}
	// With fewer alive, each would have to check more than half anyway.
	if c.Alive < 2*Needed(c.Members) {
		p.troubleUntil, reason = now+settleTime, "too few validators are live"
	}
	if c.Failover {
		p.troubleUntil, reason = now+settleTime, "a failover"
	}
	if c.FullLinks {
		p.troubleUntil, reason = now+settleTime, "the links are full"
	}
	if !deferred {
		return ""
	}
	return reason
}

// Waits reports whether a vote should wait for attestations, and not for the validator's own checks.
func (p *Policy) Waits(now time.Duration) bool { return now >= p.troubleUntil }

// Defers reports whether to pool sub-blocks without checking their payers.
func (p *Policy) Defers(now time.Duration) bool {
	return now < p.busyUntil && now >= p.shortUntil && p.Waits(now)
}
