package devnet

import (
	"context"
	"errors"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/wait"
)

const (
	// CueLead is how long before a fault its cue should start to listen, so that the backlog has passed.
	CueLead     = 500 * time.Millisecond
	cuePatience = 15 * time.Second
	cueRetry    = 100 * time.Millisecond
)

// A cue waits for the moment of a fault. It listens at every validator, because the
// first to show a partial block does so tens of milliseconds before a far read node.
type cue struct {
	notBefore time.Time
	part      uint8      // or any that leaves the block open
	slot      chain.Slot // or any
	// suits, if set, lets other headers pass.
	suits  func(*chain.Header) bool
	strike chan *chain.Header

	mu     sync.Mutex
	newest chain.Header
}

// AwaitCue returns the first header at or after a time that is the given part of its block, as soon
// as it is shown. Part 0 stands for any that leaves its block open. It lets all pass that do not suit, unless that is nil.
func (n *Network) AwaitCue(ctx context.Context, notBefore time.Time, part int, suits func(*chain.Header) bool) (*chain.Header, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &cue{notBefore: notBefore, part: uint8(part), suits: suits, strike: make(chan *chain.Header, 1)}
	c.listenAt(ctx, n.Validators)
	select {
	case header := <-c.strike:
		return header, nil
	case <-time.After(time.Until(notBefore) + cuePatience):
		return nil, errors.New("no proposer streamed the partial block that it waits for")
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// listenAt listens in the background until the context ends.
func (c *cue) listenAt(ctx context.Context, nodes []*Node) {
	for _, node := range nodes {
		go func() {
			for ctx.Err() == nil {
				c.listen(ctx, node.URL)
				wait.For(ctx, cueRetry)
			}
		}()
	}
}

// listen returns when the validator cannot be heard, which another fault may well have caused.
func (c *cue) listen(ctx context.Context, url string) {
	conn, err := client.Dial(ctx, url)
	if err != nil {
		return
	}
	defer conn.Close()
	ahead, err := ChainAhead(ctx, conn)
	if err != nil {
		return
	}
	hear := func(event api.Event) { c.hear(event, ahead) }
	if _, err := conn.Subscribe(ctx, api.SubscribeParams{NoReceipts: true, Signed: true}, hear); err != nil {
		return
	}
	select {
	case <-ctx.Done():
	case <-conn.Done():
	}
}

func (c *cue) hear(event api.Event, chainAhead time.Duration) {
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
	live := !event.Stale && header.Slot+1 >= chain.SlotAt(now.Add(chainAhead)) && !now.Before(c.notBefore)
	suits := c.suits == nil || c.suits(header)
	if live && suits && (c.slot == 0 || header.Slot == c.slot) && (header.Part == c.part || c.part == 0 && !header.Closes) {
		select {
		case c.strike <- header:
		default:
		}
	}
}

// Followers returns the read nodes in each validator's tree, of those that say so before the context ends.
func (n *Network) Followers(ctx context.Context) map[*Node][]*Node {
	roots := make([]*Node, len(n.Readers))
	var all sync.WaitGroup
	for i, reader := range n.Readers {
		all.Go(func() {
			if status, err := reader.Status(ctx); err == nil && n.Genesis.Network.Has(status.Lane) {
				roots[i] = n.Validators[status.Lane]
			}
		})
	}
	all.Wait()
	followers := make(map[*Node][]*Node)
	for i, root := range roots {
		followers[root] = append(followers[root], n.Readers[i])
	}
	return followers
}
