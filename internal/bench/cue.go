package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/devnet"
)

const (
	// cueLead is how long before a fault its cue starts to listen, so that the backlog has passed.
	cueLead     = 500 * time.Millisecond
	cuePatience = 15 * time.Second
	cueRetry    = 100 * time.Millisecond
)

// A cue waits for the moment of a fault. It listens at every validator, because the
// first to show a partial block does so tens of milliseconds before a far read node.
type cue struct {
	notBefore time.Time
	part      uint8 // or any that leaves the block open
	strike    chan *chain.Header

	mu     sync.Mutex
	newest chain.Header
}

// awaitCue returns the first header at or after a time that is the given part of its block, as soon as it is shown.
func awaitCue(ctx context.Context, validators []*devnet.Node, notBefore time.Time, part int) (*chain.Header, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &cue{notBefore: notBefore, part: uint8(part), strike: make(chan *chain.Header, 1)}
	for _, validator := range validators {
		go func() {
			for again := true; again; again = sleepUntil(ctx, time.Now().Add(cueRetry)) {
				c.listen(ctx, validator.URL)
			}
		}()
	}
	select {
	case header := <-c.strike:
		return header, nil
	case <-time.After(time.Until(notBefore) + cuePatience):
		return nil, errors.New("no proposer streamed the partial block that it waits for")
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// listen returns when the validator cannot be heard, which another fault may well have caused.
func (c *cue) listen(ctx context.Context, url string) {
	conn, err := client.Dial(ctx, url)
	if err != nil {
		return
	}
	defer conn.Close()
	if _, err := conn.Subscribe(ctx, api.SubscribeParams{NoReceipts: true, Signed: true}, c.hear); err != nil {
		return
	}
	select {
	case <-ctx.Done():
	case <-conn.Done():
	}
}

func (c *cue) hear(event api.Event) {
	header, now := event.Header, time.Now()
	if event.Type != api.EventPartial || header == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if header.Term < c.newest.Term || header.Term == c.newest.Term && header.Seq <= c.newest.Seq {
		return
	}
	c.newest = *header
	live := !event.Stale && header.Slot+1 >= chain.SlotAt(now) && !now.Before(c.notBefore)
	if live && (header.Part == c.part || c.part == 0 && !header.Closes) {
		select {
		case c.strike <- header:
		default:
		}
	}
}

// sleepUntil reports whether the time came before the context ended.
func sleepUntil(ctx context.Context, t time.Time) bool {
	select {
	case <-time.After(time.Until(t)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
