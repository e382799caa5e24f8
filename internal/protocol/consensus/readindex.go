package consensus

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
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
	levelAt time.Duration
}

type peerClaims struct {
	// waiting are those that we have yet to catch up with, the oldest first.
	waiting []claim
	// metAt is when we heard the latest that we have caught up with, or 0.
	metAt time.Duration
}

// A claim is how far a peer had got when we heard from it.
type claim struct {
	last    raftlog.Place
	locked  uint64
	heardAt time.Duration
}

// hear takes a live peer's status. One that has not rejoined may have forgotten what it had.
func (r *readIndex) hear(from chain.Validator, s *status, arrived time.Duration) {
	if s.state.Trust != chainlog.DiskRejoined {
		return
	}
	p := &r.peers[from]
	if n := len(p.waiting); n > 0 && p.waiting[n-1].last == s.state.Last && p.waiting[n-1].locked == s.locked {
		p.waiting = p.waiting[:n-1]
	} else if n == claimsKept {
		p.waiting = slices.Delete(p.waiting, 0, 1)
	}
	p.waiting = append(p.waiting, claim{s.state.Last, s.locked, arrived})
}

// update compares the claims with our own log.
func (r *readIndex) update(log *chainlog.Log) {
	last, locked := log.Raft.Last(), log.Locked().Seq
	times := make([]time.Duration, 0, chain.MaxValidators)
	for v := range chain.Validator(log.Network.Size()) {
		p := &r.peers[v]
		for i, c := range slices.Backward(p.waiting) {
			if c.last.Compare(last) <= 0 && c.locked <= locked {
				p.metAt, p.waiting = c.heardAt, slices.Delete(p.waiting, 0, i+1)
				break
			}
		}
		if v == log.Self {
			times = append(times, log.Now)
		} else if log.Network.Has(v) {
			times = append(times, p.metAt)
		}
	}
	slices.Sort(times)
	r.levelAt = times[len(times)-log.Network.Quorum()]
}

// lockDate returns since when our lock may have been out of date: by its own date, or by the peers' word if that is older.
func (c *Core) lockDate() time.Duration { return min(c.log.LockDate(), c.readIndex.levelAt) }
