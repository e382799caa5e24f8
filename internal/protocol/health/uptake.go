package health

import (
	"time"

	"kestrel/chain"
)

// An Uptake times how soon each peer says that it has synced the partial blocks of our turn. That covers its link, its processors
// and its disk at once, and shows a new slowness within two beats, which their averages do not.
type Uptake struct {
	// proposals are our latest, oldest first, at consecutive indexes of the log.
	proposals []proposal
	// took is how long each peer took for the last of them that it has, with the round trip.
	took [chain.MaxValidators]time.Duration
}

type proposal struct {
	index uint64
	at    time.Duration
}

// Proposed notes that we have added a partial block to the log, at this index.
func (u *Uptake) Proposed(index uint64, now time.Duration) {
	if n := len(u.proposals); n == 0 || u.proposals[n-1].index+1 != index {
		*u = Uptake{}
	}
	u.proposals = append(u.proposals[max(len(u.proposals)+1-chain.PartialsPerBlock, 0):], proposal{index, now})
}

// awaited returns for how long a log that ends at this index has lacked a proposal.
func (u *Uptake) awaited(last uint64, now time.Duration) time.Duration {
	for _, p := range u.proposals {
		if p.index > last {
			return now - p.at
		}
	}
	return 0
}

// hear takes the end of a peer's log, as it was and as it is now.
func (u *Uptake) hear(v chain.Validator, before, last uint64, arrived time.Duration) {
	if last > before {
		u.took[v] = u.awaited(before, arrived)
	}
}

// takes returns how long a peer whose log ends at this index is taking, with the round trip.
func (u *Uptake) takes(v chain.Validator, last uint64, now time.Duration) time.Duration {
	return max(u.took[v], u.awaited(last, now))
}
