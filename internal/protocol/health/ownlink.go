package health

import (
	"time"

	"kestrel/chain"
)

// catchUpTime is how long after an overload a validator may still be fetching what it has missed.
const catchUpTime = 3 * time.Second

// An OwnLink remembers whether it was a validator's own link that left it behind the chain.
// The present lateness cannot tell, since what comes after that is history, which fills any link.
type OwnLink struct{ thinUntil, excusedUntil time.Duration }

// review takes whether what the link brings is late, whether many lanes are short of room, and whether the validator trails the chain.
func (l *OwnLink) review(now time.Duration, late, overloaded, trails bool) {
	switch {
	case overloaded:
		l.thinUntil, l.excusedUntil = 0, now+catchUpTime
	case trails && l.IsThin(now), !trails && late && now >= l.excusedUntil:
		l.thinUntil = now + chain.SlotDuration
	}
}

// IsThin reports whether the link is late although the others have room, or was as its validator began to trail.
func (l *OwnLink) IsThin(now time.Duration) bool { return now < l.thinUntil }
