package relay

import (
	"context"
	"errors"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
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

	mutex   sync.Mutex
	lastID  uint64
	pending map[uint64]pendingSubmit // nil once the link has ended
}

type pendingSubmit struct {
	reply func(api.Acceptance, *api.Error)
	sent  time.Time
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
		if verdict, ok := message.(*verdict); ok {
			u.answer(verdict)
		} else {
			post(message)
		}
		return nil
	})
	u.abandon()
	post(closed{err})
}

func (u *uplink) send(message []byte) {
	if !u.link.Send(message) {
		u.link.Close()
	}
}

// submit returns a refusal only if the payment was not sent.
func (u *uplink) submit(payment *chain.Payment, reply func(api.Acceptance, *api.Error)) *api.Error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.pending == nil {
		return errNoUpstream()
	}
	u.lastID++
	// Half of the queue stays free for pings.
	if len(u.pending) >= maxSubmits || u.link.Queued() > followerLimits.Queue/2 {
		return api.Refusef(api.CodeOverloaded, "too many payments are on their way through this read node").After(retryHint)
	}
	if !u.link.Send((&submit{id: u.lastID, payment: *payment}).encode()) {
		return errNoUpstream()
	}
	u.pending[u.lastID] = pendingSubmit{reply: reply, sent: time.Now()}
	return nil
}

func errNoUpstream() *api.Error {
	return api.Refusef(api.CodeCutOff, "this read node has no upstream")
}

func (u *uplink) answer(v *verdict) {
	u.mutex.Lock()
	waiting, ok := u.pending[v.id]
	delete(u.pending, v.id)
	u.mutex.Unlock()
	if ok {
		waiting.reply(v.acceptance, v.err)
	}
}

// expire gives up on the payments that have waited too long.
func (u *uplink) expire() {
	var lost []pendingSubmit
	u.mutex.Lock()
	for id, waiting := range u.pending {
		if time.Since(waiting.sent) > submitTimeout {
			lost = append(lost, waiting)
			delete(u.pending, id)
		}
	}
	u.mutex.Unlock()
	for _, waiting := range lost {
		waiting.lose()
	}
}

func (u *uplink) abandon() {
	u.mutex.Lock()
	lost := u.pending
	u.pending = nil
	u.mutex.Unlock()
	for _, waiting := range lost {
		waiting.lose()
	}
}

// lose is never a refusal: the lane may have the payment.
func (p pendingSubmit) lose() {
	p.reply(api.Acceptance{}, api.Errorf(api.CodeOutcomeUnknown, "the payment was passed on, but no answer came back"))
}

// A download gathers a snapshot from one upstream.
type download struct {
	from    tree.Link
	size    uint64
	data    []byte
	started time.Duration
}

// A snapshot gets downloadGrace, and then must come at downloadRate bytes a second or more.
const (
	downloadGrace = 2 * time.Second
	downloadRate  = 256 << 10
)

// add appends a chunk. Memory follows what has arrived, not the size that is claimed.
func (d *download) add(now time.Duration, from tree.Link, c *chunk) error {
	if c.offset == 0 && d.from != from {
		*d = download{from: from, size: c.size, started: now}
	}
	if from != d.from || c.size != d.size || c.offset != uint64(len(d.data)) {
		return errors.New("a snapshot's chunk came out of turn")
	}
	d.data = append(d.data, c.data...)
	return nil
}

func (d *download) complete() bool { return uint64(len(d.data)) == d.size }

func (d *download) brisk(now time.Duration) bool {
	return (now-d.started-downloadGrace).Seconds()*downloadRate <= float64(len(d.data))
}
