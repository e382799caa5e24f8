package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/retry"
	"kestrel/internal/wait"
)

// ErrNoTime means that no current node has told the client the chain's time yet, so it cannot set an expiry.
var ErrNoTime = errors.New("no current node has told the chain's time")

// freshFor is how long the client goes by a node's time before it asks again.
const freshFor = 2 * time.Second

// Time returns the chain's time, by which purchases expire. It may be minutes away from any wall clock.
//
// It asks a current node, unless one has answered in the last two seconds. If none answers promptly,
// it counts on from the last answer on the monotonic clock. If there has never been an answer, it
// keeps asking until the context ends, and then returns [ErrNoTime].
func (c *Client) Time(ctx context.Context) (time.Time, error) { return c.time.now(ctx) }

// A timekeeper asks the nodes for the time whenever their clock needs it.
type timekeeper struct {
	nodes           *pool
	asking, proving singleFlight
}

func (t *timekeeper) now(ctx context.Context) (time.Time, error) {
	for {
		err := t.refresh(ctx)
		if stop := t.nodes.stopped(ctx); stop != nil {
			return time.Time{}, stop
		}
		if now, known := t.nodes.clock.now(); known {
			return now, nil
		}
		if ctx.Err() != nil || errors.Is(err, ErrClosed) && t.nodes.isClosed() {
			return time.Time{}, fmt.Errorf("%w: %w", ErrNoTime, err)
		}
	}
}

// refresh lets a crowd of callers share one answer. While the clock can be counted on
// from, they wait only as long as an answer usually takes, and the question goes on without them.
func (t *timekeeper) refresh(ctx context.Context) error {
	if t.nodes.clock.fresh() {
		return nil
	}
	asking := t.asking.join(t.nodes.open, t.ask)
	if t.nodes.clock.steady() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, asking.began+max(t.nodes.advisor.UsualLimit(retry.Acceptance), 2*retry.HeadStart)-uptime())
		defer cancel()
	}
	return asking.wait(ctx)
}

// ask is an idle client's first call, so the payment or the wait that follows is spared a node that has fallen silent.
func (t *timekeeper) ask(ctx context.Context) error {
	_, err := promptly(t.nodes, func() (struct{}, error) {
		return struct{}{}, t.nodes.read(ctx, func(l *link) error { return t.nodes.askTime(ctx, l) })
	})
	return err
}

// askTime sets the clock by one node, or fails with ErrStale if that node is not current.
func (p *pool) askTime(ctx context.Context, l *link) error {
	var status api.Status
	asked := p.clock.read()
	if err := p.call(ctx, l, 0, api.MethodStatus, nil, &status); err != nil {
		return err
	}
	return p.takeTime(ctx, l, &status, asked)
}

// askTimeTogether is askTime for a crowd, such as the purchases that an overload has let expire. They share a question that is put after they came.
func (p *pool) askTimeTogether(ctx context.Context, l *link) error {
	for came := uptime(); ; {
		asking := l.askingTime.join(p.open, func(ctx context.Context) error { return p.askTime(ctx, l) })
		if err := asking.wait(ctx); asking.began >= came || ctx.Err() != nil {
			return err
		}
	}
}

// takeTime sets the clock by a status that was asked for at the instant. A stale node's time is old, and a chain has none before its first block.
// A time that is too late would stretch all that the client signs, so the node must prove one that is later than expected.
func (p *pool) takeTime(ctx context.Context, l *link, status *api.Status, asked instant) error {
	if status.AsOf.Stale || status.Slot == 0 {
		return ErrStale
	}
	told := min(status.Slot, chain.Never.LastSlot()).Start().Add(chain.SlotDuration / 2)
	if !p.clock.expects(told) {
		var latest api.Block
		if err := l.waitOutRate(ctx, func() error {
			return l.call(ctx, api.MethodBlock, api.BlockParams{}, &latest, p.dropAfterSilence(l, 0, api.MethodBlock))
		}); err != nil {
			return fmt.Errorf("%w: the node does not prove its time: %s", chain.ErrProof, err.Error())
		}
		if err := p.known.checkTimeIsUp(chain.ExpiryAt(told.Add(-clockTolerance)), latest.Anchor); err != nil {
			return fmt.Errorf("%w: no final block is near the node's time", chain.ErrProof)
		}
		p.clock.prove(latest.Anchor.Headers[0].Slot.Start())
	}
	p.clock.set(told, asked)
	p.noteStamp(status)
	p.liveLanes.Store(&[3]chain.Validator{status.Lane, status.Proposer, status.NextProposer})
	return nil
}

// beginProof lets the question of awaitProof go out beside another.
func (t *timekeeper) beginProof() *flight { return t.proving.join(t.nodes.open, t.nodes.proveClock) }

// awaitProof returns once a final block is near the clock's time. The device's clock is no witness, since it may be fast.
// While the chain seems to have no fences, that block must be a new one, whose header shows that it still has none.
func (t *timekeeper) awaitProof(ctx context.Context) error {
	for {
		failure := t.beginProof().wait(ctx)
		if _, err := t.now(ctx); err != nil || t.nodes.clock.lead() <= clockTolerance && (failure == nil || t.nodes.hasFences()) { // The device may have slept.
			return err
		}
		if t.nodes.isClosed() || !wait.For(ctx, chain.SlotDuration) {
			return fmt.Errorf("proving the chain's time: %w", errors.Join(cmp.Or(ctx.Err(), ErrClosed), failure))
		}
	}
}

// usualLead is how long ago the latest final block's slot began, at most, in a healthy chain.
const usualLead = time.Second

// mostLead is how far the clock may be ahead of a final block before provenNow asks for a newer one.
const mostLead = 3 * time.Second

// provenNow is now for one who must not sign by too late a time. No node can put it more than usualLead ahead of the chain.
func (t *timekeeper) provenNow(ctx context.Context) (time.Time, error) {
	_, err := t.now(ctx)
	if err == nil && t.nodes.clock.lead() > mostLead {
		err = t.awaitProof(ctx)
	}
	return t.nodes.clock.nowWithin(usualLead), err
}

// proveClock has a node show a final block that is near the clock's time, unless one has been very near.
func (p *pool) proveClock(ctx context.Context) error {
	if p.clock.lead() <= usualLead && p.hasFences() {
		return nil
	}
	return p.read(ctx, func(l *link) error {
		var latest api.Block
		if err := p.call(ctx, l, 0, api.MethodBlock, api.BlockParams{}, &latest); err != nil {
			return err
		} else if latest.AsOf.Stale {
			return ErrStale
		}
		now, _ := p.clock.now()
		if err := p.known.checkTimeIsUp(chain.ExpiryAt(now.Add(-clockTolerance)), latest.Anchor); err != nil {
			return err
		}
		p.clock.prove(latest.Anchor.Headers[0].Slot.Start())
		return nil
	})
}

func (p *pool) hasFences() bool { return p.known.network().Protocol.Rules().FencesDeclines }

// An instant is a reading of both of the device's clocks.
type instant struct {
	wall      time.Time
	monotonic time.Duration
}

var processStart = time.Now()

func readDeviceClocks() instant {
	now := time.Now()
	return instant{wall: now.Round(0), monotonic: now.Sub(processStart)}
}

// A chainClock keeps the chain's time between two answers from nodes. It runs on the monotonic
// clock, which nobody can set. That clock stops while the device sleeps, so the wall clock serves
// as a hint that it is time to ask again. It also spares a node the proof of a time that it has reached itself.
type chainClock struct {
	read func() instant

	mu sync.Mutex
	// told is the time that a node gave when it was asked. It is zero until one has.
	told  time.Time
	asked instant
	// proven is a time that the chain had reached when the monotonic clock read provenAt.
	proven   time.Time
	provenAt time.Duration
}

func newChainClock(read func() instant) *chainClock { return &chainClock{read: read} }

func (c *chainClock) set(told time.Time, asked instant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.told.IsZero() || asked.monotonic >= c.asked.monotonic {
		c.told, c.asked = told, asked
	}
}

// expects reports whether a time is not much later than the device's, or than what follows from a proven one.
func (c *chainClock) expects(told time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.read()
	return told.Sub(now.wall) < clockTolerance || told.Sub(c.proven.Add(now.monotonic-c.provenAt)) < clockTolerance
}

func (c *chainClock) prove(reached time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.proven, c.provenAt = reached, c.read().monotonic
}

func (c *chainClock) now() (now time.Time, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.told.Add(c.read().monotonic - c.asked.monotonic), !c.told.IsZero()
}

// nowWithin is now, but at most so far ahead of what a final block has proven.
func (c *chainClock) nowWithin(lead time.Duration) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	at := c.read().monotonic
	now, most := c.told.Add(at-c.asked.monotonic), c.proven.Add(at-c.provenAt+lead)
	if now.After(most) {
		return most
	}
	return now
}

// lead returns how far the clock is ahead of what a final block has proven.
func (c *chainClock) lead() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.told.Add(c.provenAt-c.asked.monotonic).Sub(c.proven), 0)
}

// fresh reports whether both of the device's clocks say that a node was asked only just now.
func (c *chainClock) fresh() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.read()
	return !c.told.IsZero() && now.monotonic-c.asked.monotonic < freshFor && now.wall.Sub(c.asked.wall).Abs() < freshFor
}

// steady reports whether the time is known, and the device's clocks have kept step since, as they do unless it sleeps.
func (c *chainClock) steady() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.read()
	return !c.told.IsZero() && (now.wall.Sub(c.asked.wall)-(now.monotonic-c.asked.monotonic)).Abs() < freshFor
}
