package validator

import (
	"sync"

	"kestrel/chain"
)

// answersAtOnce is how many of a peer's answers are decoded at a time. Reading one takes a single processor, which a busy host may stop.
const answersAtOnce = 4

// answers decodes the history that peers send, side by side, and keeps the order of each peer's.
type answers struct {
	running sync.WaitGroup

	mu sync.Mutex
	// delivered has a channel for each of a peer's latest answers, oldest first. It is closed once the loop has been given that answer.
	delivered [chain.MaxValidators][answersAtOnce]chan struct{}
}

// add has decode called on another goroutine, and posts the call that it returns. It waits while the peer has too many under way.
func (a *answers) add(from chain.Validator, decode func() (call func()), post func(call func())) {
	done := make(chan struct{})
	a.mu.Lock()
	latest := &a.delivered[from]
	oldest, before := latest[0], latest[answersAtOnce-1]
	copy(latest[:], latest[1:])
	latest[answersAtOnce-1] = done
	a.mu.Unlock()
	if oldest != nil {
		<-oldest
	}
	a.running.Go(func() {
		defer close(done)
		call := decode()
		if before != nil {
			<-before
		}
		post(call)
	})
}

// wait returns once every call has. No add may be under way.
func (a *answers) wait() { a.running.Wait() }
