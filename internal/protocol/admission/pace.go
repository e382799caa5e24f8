package admission

import (
	"time"

	"kestrel/internal/protocol/health"
)

const (
	// paceTarget is the longest backlog that a returning crowd may put before new purchases. Links may be as late as health.BusyLink.
	paceTarget = 25 * time.Millisecond
	// paceGain is how many times a lane's throughput its pace gains in a second without any queue. News of one is a quarter of a second old.
	paceGain = 1.5
)

// A pace is the rate at which a lane lets in the crowd that it has turned away.
//
// Sub-blocks leave on the beat, so all that enters in one beat is inside before any queue shows. A crowd that merely
// stopped at a queue would therefore build one of several beats, again and again, until it had expired.
type pace struct {
	rate, tokens float64
	// queue is the longest of about the last two beats.
	queue time.Duration
	// idle says that there is hardly any just now.
	idle bool
}

// observe steers the rate towards paceTarget. share is what the chain has lately carried for each lane, and admitted what this lane has.
func (p *pace) observe(elapsed time.Duration, load *health.Load, share, admitted float64) {
	faded := time.Duration(health.Approach(float64(p.queue), 0, elapsed, 2*health.ThroughputWindow))
	p.queue, p.idle = max(load.Backlog, load.OwnBacklog, time.Duration(float64(load.Received.Lateness)/float64(health.BusyLink)*float64(paceTarget)), faded), load.HasTimeToSpare()
	share = max(share, admitted, leastWindow/2) // A few lanes may have all of the crowd.
	seconds := min(elapsed, health.Smoothing).Seconds()
	slack := max(1-p.queue.Seconds()/paceTarget.Seconds(), -1)
	p.rate = min(max(p.rate+paceGain*share*slack*seconds, 0), 2*share)
	p.tokens = min(max(p.tokens, -1)+p.rate*seconds, 1+p.rate*health.Smoothing.Seconds())
}
