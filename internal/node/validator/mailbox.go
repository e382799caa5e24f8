package validator

import "context"

// maxEvents bounds the calls that wait for the loop. Beyond it, their senders wait.
const maxEvents = 4096

// A mailbox carries calls to the loop, whose goroutine alone touches the core.
type mailbox struct {
	events chan func()
	// done is closed when the node stops.
	done <-chan struct{}
}

// post queues a call. It waits for room, unless the node is stopping.
func (m *mailbox) post(call func()) { m.postUntil(nil, call) }

// postUntil is post for a caller that may give up, as on a loop that is stuck.
func (m *mailbox) postUntil(givenUp <-chan struct{}, call func()) {
	select {
	case m.events <- call:
	case <-givenUp:
	case <-m.done:
	}
}

// ask has the loop make a call, and returns its result. If the context ends or the node stops first, the call may still be made.
func ask[T any](ctx context.Context, m *mailbox, call func() (T, error)) (none T, _ error) {
	var result T
	decided := make(chan error, 1)
	m.postUntil(ctx.Done(), func() {
		var err error
		result, err = call()
		decided <- err
	})
	select {
	case err := <-decided:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	case <-m.done:
		return none, context.Canceled
	}
}
