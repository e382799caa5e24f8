package client

import (
	"time"

	"kestrel/api"
)

// longestSilence is how long a loop may go without an event before it is told, whatever the follower is waiting for.
const longestSilence = 2 * time.Second

// warn tells the loop, once, that it is no longer hearing from the chain.
func (f *follower) warn() (goOn bool) { return f.warnWith(f.warning()) }

func (f *follower) warning() api.Event {
	return api.Event{Type: api.EventHeartbeat, Position: f.trail.head, Cursor: cursorFor(f.params), Stale: true}
}

func (f *follower) warnWith(warning api.Event) (goOn bool) {
	if f.stale {
		return true
	}
	f.stale = true
	return f.yield(warning, nil)
}

// warningDue never fires if the loop knows already.
func (f *follower) warningDue() <-chan time.Time {
	if f.stale {
		return nil
	}
	return time.After(f.heardAt + longestSilence - uptime())
}

// offline does work between two subscriptions, and warns the loop if that falls due meanwhile. The work must not yield.
func (f *follower) offline(work func() error) error {
	if f.stale {
		return work()
	}
	var err error
	warning, done := f.warning(), make(chan struct{})
	go func() {
		defer close(done)
		err = work()
	}()
	select {
	case <-done:
		return err
	case <-f.warningDue():
	}
	goOn := false
	defer func() { // The loop may panic.
		if !goOn {
			f.end()
			<-done
		}
	}()
	if goOn = f.warnWith(warning); !goOn {
		return errLoopEnded
	}
	<-done
	return err
}
