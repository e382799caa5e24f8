package chain

import (
	"fmt"
	"strings"
)

// Readiness says how many of the next committee can be counted on to vote from its first block.
type Readiness struct {
	Ready, Members int
	// Doubts has a sentence about each of the others.
	Doubts []string
	// founding says that a sole validator is getting a second.
	founding bool
}

// Readiness goes through the committee that the change leads to. runs reports whether there is evidence
// that a validator of the previous one is live and caught up, and holds a key. Execution cannot know that.
//
// A newcomer is never ready, since it catches up only after the change. Nor is a validator whose address changes, which nobody has tried.
func (c *SetValidators) Readiness(previous *Committee, runs func(Validator, PublicKey) bool) (r Readiness, err error) {
	seats, err := c.Seats(previous)
	for i, seat := range seats {
		v, doubt := Validator(i), ""
		switch {
		case seat.Key == PublicKey{}:
			continue
		case c.Touches(v, AddValidator):
			doubt = "is new, and must catch up first"
		case c.Touches(v, MoveValidator):
			doubt = "may not be reachable at its new address"
		case !runs(v, previous.Key(v)):
			doubt = "is not seen to be running and caught up"
		case !runs(v, seat.Key):
			doubt = "has not loaded its new key"
		}
		if r.Members++; doubt == "" {
			r.Ready++
		} else {
			r.Doubts = append(r.Doubts, fmt.Sprintf("validator %d %s", v, doubt))
		}
	}
	r.founding = previous.Members() == 1 && r.Members == 2 && r.Ready == 1
	return r, err
}

// Majority reports whether the chain would go on without a pause.
func (r Readiness) Majority() bool { return 2*r.Ready > r.Members }

// Acceptable reports whether a lane takes the change without [SetValidators.AllowHalt]. No order of steps
// leads from one validator to two with a majority ready, so that one is taken too, as etcd does.
func (r Readiness) Acceptable() bool { return r.Majority() || r.founding }

func (r Readiness) String() string {
	return fmt.Sprintf("only %d of the next %d validators are ready, and the chain needs %d: %s", r.Ready, r.Members, r.Members/2+1, strings.Join(r.Doubts, "; "))
}
