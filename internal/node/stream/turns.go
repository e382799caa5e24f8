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
