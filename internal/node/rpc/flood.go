package rpc

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/internal/limit"
)

const (
	// A connection may ask usualQuestions a second, and questionsPerSend for each send, without waiting for any other. It can save up savedQuestions.
	usualQuestions, questionsPerSend, savedQuestions = 50, 4, 2000
	// A question costs questionOverhead beside the time in which it is served, to be read and to have its answer written.
	// One that takes over longestQuestion has waited for something else.
	questionOverhead, longestQuestion = 10 * time.Microsecond, time.Millisecond
	// recordOverhead is the same for a compact question.
	recordOverhead = 2 * time.Microsecond
)

// newFloodShare returns the processors for the questions of all connections that ask more than payments need.
//
// A rate for each source cannot protect payments: Go shares the processors equally among goroutines,
// so a few dozen busy connections put every vote and every receipt behind a queue of time slices.
func newFloodShare(role api.Role) *limit.TimeShare {
	share := 0.5
	if role == api.RoleValidator {
		share = 0.125
	}
	return limit.NewTimeShare(share * float64(runtime.GOMAXPROCS(0)))
}

// An allowance is the questions that one connection may still ask without being part of a flood.
type allowance struct {
	mu   sync.Mutex
	left float64
	at   time.Time
}

// add changes it, unless that would overdraw it, and reports whether it did.
func (a *allowance) add(questions float64, now time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.at.IsZero() {
		a.left, a.at = usualQuestions, now
	}
	if a.left, a.at = min(a.left+usualQuestions*now.Sub(a.at).Seconds(), savedQuestions), now; a.left+questions < 0 {
		return false
	}
	a.left += questions
	return true
}

// A floodGate is one connection's way to the flood's share.
type floodGate struct {
	allowance allowance
	// sends counts those that the allowance has not been credited with, so that a send needs no clock.
	sends atomic.Int64
}

// awaitProcessor holds a question back while floods have had their share. The caller then passes the result to chargeProcessor.
func (c *call) awaitProcessor() (began time.Time) {
	gate := &c.caller.itsConnection().flood
	if c.isSend() {
		gate.sends.Add(1)
		return began
	}
	if gate.allowance.add(float64(questionsPerSend*gate.sends.Swap(0)-1), time.Now()) {
		return began
	}
	c.flooding = true
	resume := c.stepAside() // or a batch of questions would hold up the source's batches of sends
	c.server.floods.Wait(c.present)
	resume()
	c.look()
	return time.Now()
}

func (c *call) chargeProcessor(began time.Time) {
	overhead := questionOverhead
	if c.inRecord {
		overhead = recordOverhead
	}
	if !began.IsZero() {
		c.server.floods.Charge(overhead + min(time.Since(began), longestQuestion))
	}
}
