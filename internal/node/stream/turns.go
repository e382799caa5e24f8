package stream

import (
	"runtime"
	"time"
)

// turns bounds how many subscriptions read a backlog at once, so that
// a crowd of returning subscribers leaves cores for the live stream.
type turns chan struct{}

const (
	// shortBacklog is how many partial blocks a subscription may be behind and not queue with the crowd.
	shortBacklog = 15
	stepsPerTurn = 2048
)

func newTurns() turns { return make(turns, max(runtime.GOMAXPROCS(0)/4, 1)) }

// A Share is one caller's right to queue for the hub's turns. However many subscriptions it has, it gets no more
// places in a queue than there are turns.
type Share struct{ short, long turns }

// NewShare returns the Share for all of one caller's subscribers.
func NewShare() Share { return Share{newTurns(), newTurns()} }

// take waits for a turn. It calls meanwhile now and then, and gives up if that returns false.
func (t turns) take(meanwhile func() bool) bool {
	for {
		select {
		case t <- struct{}{}:
			return true
		case <-time.After(heartbeatAfter):
			if !meanwhile() {
				return false
			}
		}
	}
}

func (t turns) give() { <-t }
