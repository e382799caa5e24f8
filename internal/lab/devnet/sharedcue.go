package devnet

import (
	"context"
	"slices"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/wait"
)

// AwaitSharedCue returns the first header that is due at or after a time and is the given part of its block, as soon as
// a validator shows it. Part 0 stands for any that leaves its block open. Unlike AwaitCue it goes by the headers alone,
// and not by when they arrive, so separate hosts agree on it. It returns nil if this host cannot tell which it is.
func (n *Network) AwaitSharedCue(ctx context.Context, notBefore time.Time, part int) *chain.Header {
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(notBefore), 0)+cuePatience)
	defer cancel()
	c := newSharedCue(len(n.Validators), notBefore, uint8(part))
	for v, node := range n.Validators {
		go func() {
			for c.listen(ctx, v, node.URL); time.Now().Before(notBefore) && ctx.Err() == nil; c.listen(ctx, v, node.URL) {
				c.disregard(v)
				wait.For(ctx, cueRetry)
			}
			// Another host may have struck it, on a header that nobody else will see. Its stream after a restart would not say so.
			if c.awaits(v) {
				wait.For(ctx, 2*chain.SlotDuration)
				cancel()
			}
		}()
	}
	select {
	case header := <-c.strike:
		wait.Until(ctx, notBefore)
		return header
	case <-ctx.Done():
		return nil
	}
}

// A sharedCue picks one header from the validators' streams. A proposer that is late skips partial blocks, so the cue may
// come in a later slot. But one that is killed on its cue may take that with it, and its successor must not be killed too.
// So a header counts only once every stream has gone past all earlier times at which the cue could have been due.
type sharedCue struct {
	notBefore time.Time
	part      uint8
	strike    chan *chain.Header

	mu sync.Mutex
	// earliest has, by validator, the earliest time at which a cue from its stream can be due. It is zero for one that is down.
	earliest []time.Time
	// first is the earliest cue that any has shown.
	first *chain.Header
}

func newSharedCue(validators int, notBefore time.Time, part uint8) *sharedCue {
	earliest := slices.Repeat([]time.Time{FirstDue(notBefore, part)}, validators)
	return &sharedCue{notBefore: notBefore, part: part, strike: make(chan *chain.Header, 1), earliest: earliest}
}

// listen returns when the validator cannot be heard. However late it begins, it hears all that is due from notBefore on.
func (c *sharedCue) listen(ctx context.Context, v int, url string) {
	conn, err := client.Dial(ctx, url)
	if err != nil {
		return
	}
	defer conn.Close()
	var status api.Status
	if err := conn.Call(ctx, api.MethodStatus, nil, &status); err != nil {
		return
	}
	if status.AsOf.Stale && time.Now().Before(c.notBefore) {
		c.disregard(v)
	}
	slots := max(int64(status.Slot)-int64(chain.SlotAt(c.notBefore))+2, 0)
	after := min(status.Final.Seq, uint64(max(int64(status.AsOf.Seq)-slots*chain.PartialsPerBlock, 0)))
	hear := func(event api.Event) {
		if event.Type == api.EventPartial && event.Header != nil {
			c.hear(v, event.Header)
		}
	}
	if _, err := conn.Subscribe(ctx, api.SubscribeParams{FromSeq: after + 1, NoReceipts: true, Signed: true}, hear); err != nil {
		return
	}
	select {
	case <-ctx.Done():
	case <-conn.Done():
	}
}

func (c *sharedCue) hear(v int, header *chain.Header) {
	c.mu.Lock()
	defer c.mu.Unlock()
	due := header.Due()
	if due.Before(c.notBefore) {
		c.earliest[v] = FirstDue(c.notBefore, c.part)
		return
	}
	if (header.Part == c.part || c.part == 0 && !header.Closes) && (c.first == nil || due.Before(c.first.Due())) {
		c.first = header
	}
	c.earliest[v] = FirstDue(due.Add(time.Nanosecond), c.part)
	if c.first != nil && !slices.ContainsFunc(c.earliest, func(t time.Time) bool { return !t.IsZero() && t.Before(c.first.Due()) }) {
		select {
		case c.strike <- c.first:
		default:
		}
	}
}

// disregard stops the wait for a validator that is down or stale before the fault's time, until it shows a header.
func (c *sharedCue) disregard(v int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.earliest[v] = time.Time{}
}

func (c *sharedCue) awaits(v int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.earliest[v].IsZero()
}

// FirstDue returns when the first cue from a time on is due, if the proposers are on time.
func FirstDue(notBefore time.Time, part uint8) time.Time {
	for slot := chain.SlotAt(notBefore) - 1; ; slot++ {
		for p := uint8(1); p <= chain.PartialsPerBlock; p++ {
			due := (&chain.Header{Slot: slot, Part: p}).Due()
			if (p == part || part == 0 && p < chain.PartialsPerBlock) && !due.Before(notBefore) {
				return due
			}
		}
	}
}
