package membership

import (
	"time"

	"kestrel/chain"
)

const (
	// PulseInterval is how often a validator that the chain depends on shows that its process is running.
	// A pulse says nothing else, so it can be sent beside the validator's work, however busy that is.
	PulseInterval = 25 * time.Millisecond
	// LeastTolerance lets three pulses in a row be lost.
	LeastTolerance = 3 * PulseInterval
)

// HearPulse records a pulse. Its lateness teaches the roster how long a healthy validator can seem to be silent.
func (r *Roster) HearPulse(from chain.Validator, arrived time.Duration) {
	p := &r.Peers[from]
	if gap := arrived - p.lastSign(); p.Live && p.pulsing() && gap < SilenceLimit {
		r.earliness.add(arrived, distanceMemory, PulseInterval-gap)
	}
	p.pulseAt = arrived
}

// HearOther records any other message, which shows as well as a pulse that its sender is running.
func (r *Roster) HearOther(from chain.Validator, arrived time.Duration) {
	r.Peers[from].otherAt = max(r.Peers[from].otherAt, arrived)
}

// Gone reports whether a peer's link has closed, it does not hear us, or nothing at all has come from it for SilenceLimit.
// A peer whose full link drops its heartbeats ceases to be Live, but is not gone while its other messages get through.
func (r *Roster) Gone(v chain.Validator, now time.Duration) bool {
	p := &r.Peers[v]
	return !p.Live && (!p.linked || now-p.lastSign() >= SilenceLimit || now-p.HeardAt >= EchoLimit)
}

// Tolerance returns how late a message may be before that means anything. It is half as much again
// as the latest pulse of the last few seconds, so it grows on a lossy network or on busy hosts.
func (r *Roster) Tolerance() time.Duration {
	return max(-r.earliness.value()*3/2, LeastTolerance) + 4*r.Queue
}

// Silent reports whether a peer's next pulse or heartbeat is overdue. That is a suspicion, for which one
// validator's word is not enough: it comes much sooner than the peer ceases to be Live, and is wrong more often.
//
// Time in which this process stood still does not count, since what the peer sent may be waiting in a socket.
func (r *Roster) Silent(v chain.Validator, now time.Duration) bool {
	p, interval := &r.Peers[v], HeartbeatInterval
	if p.pulsing() {
		interval = PulseInterval
	}
	return r.Gone(v, now) || now-r.reviewedAt <= stallTime && now-max(p.lastSign(), r.stalledAt) > interval+r.Tolerance()
}

// AnswerTime returns how long a healthy peer may take to answer a message.
func (r *Roster) AnswerTime(v chain.Validator) time.Duration {
	return r.Peers[v].Distance() + r.Tolerance()
}

func (p *Peer) lastSign() time.Duration { return max(p.HeardAt, p.pulseAt, p.otherAt) }

// pulsing reports whether pulses were still coming when we last heard from the peer.
func (p *Peer) pulsing() bool { return p.pulseAt != 0 && p.lastSign()-p.pulseAt < 2*PulseInterval }
