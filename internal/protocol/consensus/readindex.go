package consensus

import (
	"math"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/env"
	"kestrel/internal/protocol/raftlog"
)

// claimsKept is how many of a peer's claims may wait for us to catch up with them. It makes about twenty a second.
const claimsKept = 32

// A readIndex knows when a majority of voters last had nothing that we lack now. Every lock is in the logs of a
// majority, so we hold all that was locked before that moment. It is Raft's ReadIndex, kept up from the statuses.
//
// The dates of blocks cannot show that, because chain time is itself raised to fit the blocks that we hold.
type readIndex struct {
	peers [chain.MaxValidators]peerClaims
	// levelAt is that moment on the steady clock, as of the last update.
	// It goes by when their statuses arrived. knownAt goes by when those can first have been sent, so no queue or pause can make it too late.
	levelAt, knownAt time.Duration
	// unshown has later values of knownAt, the oldest first. Sends are judged by what is shown, and a proposer hides its latest partial blocks.
	unshown []datedHead
	// aheadAt is a moment by which a majority of peers had a lock beyond ours that was not yet overdue, or 0.
	aheadAt time.Duration
}

// A datedHead says that the chain up to a seq has all that was locked at a moment.
type datedHead struct {
	seq uint64
	at  time.Duration
}

type peerClaims struct {
	// waiting are those that we have yet to catch up with, the oldest first.
	waiting []claim
	// met is the latest that we have caught up with, if any.
	met claim
	// locked is its latest lock, which we first heard of at lockedAt. It was then in this epoch.
	locked   uint64
	lockedAt time.Duration
	epoch    chain.Epoch
}

// A claim is how far a peer had got when we heard from it.
type claim struct {
	last               raftlog.Place
	locked             uint64
	heardAt, sentAfter time.Duration
}

// hear takes a live peer's status. One that has not rejoined may have forgotten what it had.
func (r *readIndex) hear(from chain.Validator, s *status, arrived, sentAfter time.Duration) {
	if s.state.Trust != chainlog.DiskRejoined {
		return
	}
	p := &r.peers[from]
	if p.epoch = s.state.Term.Epoch(); s.locked != p.locked {
		p.locked, p.lockedAt = s.locked, arrived
	}
	if n := len(p.waiting); n > 0 && p.waiting[n-1].last == s.state.Last && p.waiting[n-1].locked == s.locked {
		p.waiting = p.waiting[:n-1]
	} else if n == claimsKept {
		p.waiting = slices.Delete(p.waiting, 0, 1)
	}
	p.waiting = append(p.waiting, claim{s.state.Last, s.locked, arrived, sentAfter})
}

// update compares the claims with our own log.
func (r *readIndex) update(log *chainlog.Log) {
	last, locked := log.Raft.Last(), log.Locked().Seq
	heard, sent := make([]time.Duration, 0, chain.MaxValidators), make([]time.Duration, 0, chain.MaxValidators)
	for v := range chain.Validator(log.Network.Size()) {
		p := &r.peers[v]
		for i, c := range slices.Backward(p.waiting) {
			if c.last.Compare(last) <= 0 && c.locked <= locked {
				p.met, p.waiting = c, slices.Delete(p.waiting, 0, i+1)
				break
			}
		}
		if v == log.Self {
			heard, sent = append(heard, log.Now), append(sent, log.Now)
		} else if log.Network.Has(v) {
			heard, sent = append(heard, p.met.heardAt), append(sent, p.met.sentAfter)
		}
	}
	slices.Sort(heard)
	slices.Sort(sent)
	majority := len(heard) - log.Network.Quorum()
	r.levelAt, r.aheadAt = heard[majority], r.dateOthersLocks(log)
	r.knowOnceShown(datedHead{log.Head().Seq, sent[majority]}, log.Replica.Tip(chain.Provisional).Seq)
}

// knowOnceShown moves knownAt to the date of the latest head that has been shown. A revocation spares what is locked, so seqs are enough.
func (r *readIndex) knowOnceShown(head datedHead, shown uint64) {
	r.unshown = append(slices.DeleteFunc(r.unshown, func(h datedHead) bool { return h.seq >= head.seq }), head)
	for len(r.unshown) > 0 && r.unshown[0].seq <= shown {
		r.knownAt = r.unshown[0].at
		r.unshown = slices.Delete(r.unshown, 0, 1)
	}
}

// dateOthersLocks finds aheadAt. Each partial block is due at least a beat after its parent, so their seqs date the locks that we lack.
// Those of a later epoch do not count, since that may have taken our seat.
func (r *readIndex) dateOthersLocks(log *chainlog.Log) time.Duration {
	own, dates := log.Locked(), make([]time.Duration, 0, chain.MaxValidators)
	for v := range chain.Validator(log.Network.Size()) {
		if p := &r.peers[v]; p.locked > own.Seq && p.epoch == own.Term.Epoch() && log.Network.Has(v) {
			beats := time.Duration(min(p.locked-own.Seq, math.MaxInt32))
			dates = append(dates, min(log.Clock.SteadyAt(own.Due())+beats*chain.PartialInterval, p.lockedAt))
		}
	}
	if len(dates) < log.Network.Quorum() {
		return 0
	}
	slices.Sort(dates)
	return dates[len(dates)-log.Network.Quorum()]
}

// lockDate returns since when our lock may have been out of date: by its own date, or by the peers' word if that is older.
func (r *readIndex) lockDate(log *chainlog.Log) time.Duration { return min(log.LockDate(), r.levelAt) }

// chainDate returns since when the chain may have stood still. That is later than lockDate if it runs ahead of us.
func (r *readIndex) chainDate(log *chainlog.Log) time.Duration {
	if r.aheadAt == 0 { // A lock from before this process began has a date below 0.
		return r.lockDate(log)
	}
	return max(r.lockDate(log), r.aheadAt)
}

// trails reports whether it is further ahead than a failover or a lost message explains.
func (r *readIndex) trails(log *chainlog.Log) bool {
	return r.chainDate(log)-r.lockDate(log) >= env.FreshFor
}
