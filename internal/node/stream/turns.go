package stream

import (
	"runtime"
	"time"
)

// turns bounds how many subscriptions read a backlog at once, so that
// a crowd of returning subscribers leaves cores for the live stream.
type turns chan struct{}

// shortBacklog is how many partial blocks a subscription may be behind and not queue with the crowd.
const shortBacklog = 15

func newTurns() turns { return make(turns, max(runtime.GOMAXPROCS(0)/4, 1)) }

// A Share is one caller's right to queue for the hub's turns. However many subscriptions it has, it gets no more
// places in a queue than there are turns.
type Share struct{ short, long turns }

// NewShare returns the Share for all of one caller's subscribers.
func NewShare() Share { return Share{newTurns(), newTurns()} }

// take waits for a turn, until a heartbeat is due or stop is closed.
func (t turns) take(stop <-chan struct{}) bool {
	select {
	case t <- struct{}{}:
		return true
	case <-stop:
	case <-time.After(heartbeatAfter):
	}
	return false
}

func (t turns) give() { <-t }
