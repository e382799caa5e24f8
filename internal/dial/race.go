package dial

import (
	"context"
	"slices"
	"sync"
	"time"
)

// mostRemembered bounds a Race's memory, since users choose the hosts of webhooks.
const mostRemembered = 1024

// A Race chooses among servers that can each do the same job, so that a silent one costs only its head start, and that only once.
// It is safe for concurrent use.
type Race[T any] struct {
	// HeadStart is how long each attempt has before the next begins. One that fails gives up the rest of it.
	HeadStart time.Duration
	// Discard, unless it is nil, releases the result of an attempt that succeeds too late.
	Discard func(T)

	mu      sync.Mutex
	winners map[string]string
}

// First returns the first result that an attempt gives, or else the servers' errors, in their order.
// It begins with the server that last won under this name. An attempt must return soon after its context has ended.
func (r *Race[T]) First(ctx context.Context, name string, servers []string, attempt func(ctx context.Context, server string) (T, error)) (none T, failures []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waiting, running := r.order(name, servers), 0
	outcomes, failures := make(chan outcome[T], len(servers)), make([]error, len(servers))
	for running > 0 || len(waiting) > 0 {
		var headStart <-chan time.Time
		if len(waiting) > 0 {
			i := waiting[0]
			waiting, running, headStart = waiting[1:], running+1, time.After(r.HeadStart)
			go func() {
				result, err := attempt(ctx, servers[i])
				outcomes <- outcome[T]{i, result, err}
			}()
		}
		select {
		case <-headStart:
		case o := <-outcomes:
			if running--; o.err == nil {
				r.remember(name, servers[o.server])
				go r.discard(outcomes, running)
				return o.result, nil
			}
			failures[o.server] = o.err
		}
	}
	return none, failures
}

type outcome[T any] struct {
	server int
	result T
	err    error
}

func (r *Race[T]) discard(outcomes <-chan outcome[T], count int) {
	for range count {
		if o := <-outcomes; o.err == nil && r.Discard != nil {
			r.Discard(o.result)
		}
	}
}

// order returns the servers' indexes, from the last winner's on and then around.
func (r *Race[T]) order(name string, servers []string) (order []int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := max(slices.Index(servers, r.winners[name]), 0)
	for i := range servers {
		order = append(order, (first+i)%len(servers))
	}
	return order
}

// passOver lets the next race begin after a winner that has turned out to be of no use, unless another has won since.
func (r *Race[T]) passOver(name string, servers []string, winner string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.winners[name] == winner {
		r.winners[name] = servers[(slices.Index(servers, winner)+1)%len(servers)]
	}
}

func (r *Race[T]) remember(name, winner string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.winners == nil || len(r.winners) >= mostRemembered {
		r.winners = map[string]string{}
	}
	r.winners[name] = winner
}
