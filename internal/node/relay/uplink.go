package relay

import (
	"context"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/transit"
	"kestrel/internal/protocol/fork"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/genesis"
	"kestrel/internal/transport/link"
)

const (
	// submitTimeout is as long as a verdict from the chain itself may take.
	submitTimeout = 1500 * time.Millisecond
	retryHint     = 100 * time.Millisecond
)

// An uplink is the Follower's end of one link.
type uplink struct {
	id     tree.Link
	url    string
	cancel context.CancelFunc
	// link is set before the connected event.
	link *link.Link

	lastID  atomic.Uint64
	pending *transit.Table[uint64]
	// questions are those of our own followers.
	questions *forwarded
}

func newUplink(id tree.Link, url string, cancel context.CancelFunc) *uplink {
	return &uplink{id: id, url: url, cancel: cancel, pending: transit.NewTable[uint64](maxSubmits, submitTimeout), questions: newForwarded()}
}

// An event is a downward message, or one of the following, for the Follower's goroutine.
type event struct {
	from    *uplink
	message any
}

type (
	connected struct{}
	closed    struct{ err error }
	// garbled wraps the error about a message that did not decode.
	garbled struct{ error }
)

// run dials, and then decodes messages off the Follower's goroutine until the link ends.
func (u *uplink) run(ctx context.Context, d *dialler, g *genesis.Genesis, events chan<- event) {
	post := func(message any) {
		select {
		case events <- event{from: u, message: message}:
		case <-ctx.Done():
		}
	}
	opened, referred, err := d.dial(ctx, u.url)
	if err != nil {
		post(referred)
		post(closed{err})
		return
	}
	u.link = opened
	post(connected{})
	err = opened.Run(ctx, func(data []byte) error {
		message, err := decodeDownward(data, g)
		if err != nil {
			return garbled{err}
		}
		if a, ok := message.(*answer); ok {
			u.pending.Answer(a.id, a.acceptance, a.err)
		} else {
			post(message)
		}
		return nil
	})
	u.pending.Abandon()
	u.questions.abandon()
	post(closed{err})
}

func (u *uplink) send(message []byte) {
	if !u.link.Send(message) {
		u.link.Close()
	}
}

// sendFork leaves out evidence that is too large for the link.
func (u *uplink) sendFork(m *fork.Message) {
	if message := encodeFork(m); len(message) <= maxUpward {
		u.send(message)
	}
}

// submit refuses a payment only if it was not sent. Once the link has ended, none is.
func (u *uplink) submit(payment *chain.Payment, reply transit.Reply) {
	id := u.lastID.Add(1)
	// Half of the queue stays free for pings.
	if u.link.Queued() > followerLimits.Queue/2 || !u.pending.Add(id, reply) {
		reply(api.Acceptance{}, errCrowded())
	} else if !u.link.Send((&submit{id: id, payment: *payment}).encode()) {
		u.pending.Answer(id, api.Acceptance{}, errNoUpstream())
	}
}

func errCrowded() *api.Error {
	return api.Refusef(api.CodeOverloaded, "too many payments are on their way through this read node").After(retryHint)
}

func errNoUpstream() *api.Error {
	return api.Refusef(api.CodeCutOff, "this read node has no upstream")
}
