package catchup

import (
	"slices"
	"time"

	"kestrel/chain"
)

// epochGrace is how long we wait for the votes that ended our epoch, once a peer has
// left it, before we ask for the proof. epochInterval is how often we then ask.
const epochGrace, epochInterval = 30 * time.Millisecond, 100 * time.Millisecond

// An EpochAsker decides when to ask for the proofs of later epochs, and whom. The zero value is ready for use.
type EpochAsker struct {
	// askAt is 0 while no peer is in a later epoch.
	askAt time.Duration
	asked chain.Validator
}

// Next takes the peers that are in a later epoch, in order, and returns which of them to ask now. It asks them in turn.
func (a *EpochAsker) Next(now time.Duration, ahead []chain.Validator) (peer chain.Validator, ok bool) {
	switch {
	case len(ahead) == 0:
		a.askAt = 0
	case a.askAt == 0:
		a.askAt = now + epochGrace
	case now >= a.askAt:
		next, _ := slices.BinarySearch(ahead, a.asked+1)
		a.asked, a.askAt = ahead[next%len(ahead)], now+epochInterval
		return a.asked, true
	}
	return 0, false
}
