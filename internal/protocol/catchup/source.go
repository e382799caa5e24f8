package catchup

import (
	"cmp"
	"iter"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/health"
)

// neighbourMargin keeps the peers of one site, whose round trips differ only by chance, from counting as nearer than each other.
const neighbourMargin = 5 * time.Millisecond

// longestWait bounds the time that being long behind adds to the wait for a neighbour.
const longestWait = 3 * time.Second

// chooseSource returns whom to ask, or false if it is better to wait.
//
// Neighbours tend to fall behind together, and share the links that lead to everyone else. So one of them
// fetches across the distance, and the others take it from that one and from each other, as it arrives.
// The one is whoever has the most, or of those the first. The others wait for it only as long as it should need:
// a few round trips, and longer the longer they have been behind, because then the link is probably thin.
// Nobody waits for neighbours that have all failed it, since it would ask none of them.
func (f *Fetcher) chooseSource(now time.Duration) (source chain.Validator, ok bool) {
	locked := f.chain.Locked()
	if source, ok = f.nearestSource(now); !ok {
		return 0, false
	}
	f.strandedAt = cmp.Or(f.strandedAt, now)
	patient := !f.follows() && now-f.strandedAt < drySpell+4*f.peers.Peers[source].RoundTrip()+min(f.strandedAt-f.levelAt, longestWait)
	nearest, hope := never, false
	for v := range f.neighbours(source) {
		hope = hope || !f.failedLately(v, now)
		switch theirs, distance := f.offers[v], f.peers.ServiceTime(v); {
		case theirs > locked && !f.failedLately(v, now):
			if distance < nearest {
				source, nearest = v, distance
			}
		case patient && (theirs > locked || theirs == locked && v < f.peers.Self):
			ok = false
		}
	}
	return source, ok || !hope || nearest < never
}

// neighbours yields the peers that hear us, and are less than half as far away as the given one.
func (f *Fetcher) neighbours(far chain.Validator) iter.Seq2[chain.Validator, *health.Peer] {
	return func(yield func(chain.Validator, *health.Peer) bool) {
		for v, p := range f.peers.Living() {
			if !p.Deaf && !f.isUnfit(v) && 2*p.Distance()+neighbourMargin < f.peers.Peers[far].Distance() && !yield(v, p) {
				return
			}
		}
	}
}

// overtaken reports whether a neighbour has what our source has yet to bring us across the distance.
// Whoever has the most is never overtaken, so of several who fetch from afar just one goes on.
func (f *Fetcher) overtaken(now time.Duration) bool {
	for v := range f.neighbours(f.source) {
		if f.offers[v] > f.chain.Locked() && !f.failedLately(v, now) {
			return true
		}
	}
	return false
}

// turnToNeighbours gives up a source that was too slow. The way there may be to blame, so those nearer get another chance.
func (f *Fetcher) turnToNeighbours(now time.Duration) {
	for v := range f.neighbours(f.source) {
		delete(f.failedAt, v)
	}
	f.giveUpSource(now)
}

// isUnfit reports whether a peer is a source only if no other can be: it has no connection for history, or no time.
func (f *Fetcher) isUnfit(v chain.Validator) bool { return f.unlinked[v] || f.peers.Flow.PeerSheds(v) }

func (f *Fetcher) failedLately(v chain.Validator, now time.Duration) bool {
	failedAt, failed := f.failedAt[v]
	return failed && (now-failedAt < 2*AnswerTimeout || failedAt > f.levelAt)
}

// nearestSource returns the nearest peer that is ahead of us. One that has failed us lately, or since we
// fell behind, comes last. But it may be the only one, and the chain may be waiting for us.
func (f *Fetcher) nearestSource(now time.Duration) (source chain.Validator, ok bool) {
	nearest := never
	for v, p := range f.peers.Living() {
		failedAt, failed := f.failedAt[v]
		since, distance := now-failedAt, f.peers.ServiceTime(v)
		if f.offers[v] < f.chain.Locked()+chain.PartialsPerBlock {
			distance += chain.PartialInterval // it has little to give, and is probably behind too
		}
		if p.Deaf {
			distance += AnswerTimeout
		}
		if f.failedLately(v, now) {
			distance = health.Unreachable - since
		}
		if f.isUnfit(v) {
			distance = health.Unreachable
		}
		if f.offers[v] > f.chain.Locked() && distance < nearest && (!failed || since > retryInterval) {
			source, nearest, ok = v, distance, true
		}
	}
	return source, ok
}

// hasHearingSource reports whether any peer that is ahead hears us, and is fit. If none does, the fault is with our own link.
func (f *Fetcher) hasHearingSource() bool {
	for v, p := range f.peers.Living() {
		if !p.Deaf && !f.isUnfit(v) && f.offers[v] > f.chain.Locked() {
			return true
		}
	}
	return false
}
