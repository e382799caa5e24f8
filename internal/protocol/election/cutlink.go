package election

import (
	"iter"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/health"
)

const (
	// unsyncedRounds is how far beyond its synced round a validator may speak. So a disk that has forgotten nothing bounds its own fence.
	unsyncedRounds = 2
	// cutPatience is how long a validator waits for enough witnesses before it goes by that bound.
	// By then all that an earlier run has shown its clients is too old to pass for current.
	cutPatience = 2 * time.Second
)

// outrunsDisk reports whether the log ends so far beyond the synced round that a campaign, or a new lane, must wait for a sync.
func outrunsDisk(log *chainlog.Log) bool {
	return log.Raft.Last().Term.Round()+1 > log.Durable().Term.Round()+unsyncedRounds
}

// A cutLink times how long a validator with too few witnesses has heard one that votes or has found its fence, and is in touch with a majority.
// That one's round is the chain's, near enough, and the chain may need this validator although it hears no majority itself.
type cutLink struct{ since time.Duration }

// outlasts is called at each step, and reports whether that has lasted cutPatience.
func (c *cutLink) outlasts(now time.Duration, detector *health.Detector, witnesses iter.Seq2[chain.Validator, *State]) bool {
	for v, s := range witnesses {
		if (s.CanVote() || s.Fence != 0 && !s.DiskStuck) && detector.Peers[v].HearsMajority() {
			if c.since == 0 {
				c.since = now
			}
			return now-c.since >= cutPatience
		}
	}
	c.since = 0
	return false
}
