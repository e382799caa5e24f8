package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// Network returns the chain's id, and the validators of every epoch that the client has verified. It learns of
// epochs whenever it connects to a node, and when a proof needs them. LastRestart says whether the operators have
// ever restarted the chain. Proofs of what a restart has undone then fail with [chain.ErrEpochEnded].
func (c *Client) Network() *chain.Network { return c.latest.Load() }

// lastRestart returns the epoch of the latest restart that the client knows of, or 0.
func (c *Client) lastRestart() chain.Epoch {
	if restart := c.Network().LastRestart(); restart != nil {
		return restart.Epoch
	}
	return 0
}

// epochOf returns the latest epoch that an answer speaks of.
func epochOf(answer any) chain.Epoch {
	var anchor *chain.Anchor
	switch a := answer.(type) {
	case *api.Status:
		return a.Epoch
	case *api.Block:
		anchor = a.Anchor
	case *api.Payment:
		if a.Proof != nil {
			anchor = &a.Proof.Anchor
		}
	case *api.Balance:
		if a.Proof != nil {
			anchor = &a.Proof.Anchor
		}
	}
	if anchor == nil || len(anchor.Headers) == 0 {
		return 0
	}
	epoch := anchor.Headers[len(anchor.Headers)-1].Term.Epoch()
	if anchor.Certificate != nil && anchor.Certificate.ByRestart() {
		epoch++ // or later: that of the restart
	}
	return epoch
}

// reachEpoch verifies a node's proofs of the epochs up to one, unless the client knows that far.
func (c *Client) reachEpoch(ctx context.Context, l *link, epoch chain.Epoch) error {
	if uint32(epoch) > l.epoch.Load() {
		l.epoch.Store(uint32(epoch))
	}
	if epoch <= c.Network().Epoch {
		return nil
	}
	select { // Many calls meet a new epoch at once, and one of them asks.
	case l.askingEpochs <- struct{}{}:
		defer func() { <-l.askingEpochs }()
	case <-ctx.Done():
		return ctx.Err()
	}
	var answer api.Epochs
	if known := c.Network().Epoch; epoch > known {
		if err := c.followUp(ctx, l, 0, api.MethodEpochs, api.EpochsParams{After: known, Protocol: chain.LatestProtocol}, &answer); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(answer.Proofs, c.isNewOrdinaryRestart) {
		c.gatherLocks(ctx, l)
	}
	return c.learn(&answer)
}

func (c *Client) isNewOrdinaryRestart(proof *chain.EpochProof) bool {
	if proof == nil || proof.Act == nil {
		return false
	}
	restart, ok := proof.Act.Change.(*chain.Restart)
	return ok && !restart.AcceptLoss && restart.Epoch > c.Network().Epoch
}

// gatherLocks notes the latest locks of the other nodes that the client is connected to. Any of them may disprove an ordinary restart.
// It learns no epochs from them, since they may be waiting for this node in the same way.
func (c *Client) gatherLocks(ctx context.Context, except *link) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Patience*4/3) // for one that is rate_limited, and well within a dial's time
	defer cancel()
	ask := func(l *link, latest *api.Block) error {
		ctx, cancel := context.WithTimeout(ctx, c.config.Patience/3)
		defer cancel()
		return l.Call(ctx, api.MethodBlock, api.BlockParams{}, latest)
	}
	var all sync.WaitGroup
	c.mu.Lock()
	for _, l := range c.links {
		if l != nil && l.node != except.node {
			all.Go(func() {
				if latest := new(api.Block); l.waitOutRate(ctx, func() error { return ask(l, latest) }) == nil {
					c.takeLock(latest)
				}
			})
		}
	}
	c.mu.Unlock()
	all.Wait()
}

// checkNotUndone refuses a block that a restart has undone. An abandoned node still shows those, for its operators.
func (c *Client) checkNotUndone(ctx context.Context, l *link, answer any) error {
	block, ok := answer.(*api.Block)
	if !ok || len(block.Partials) == 0 {
		return nil
	}
	if block.AsOf.Stale { // The reason may be a restart that is news to us.
		if err := c.followUp(ctx, l, 0, api.MethodStatus, nil, new(api.Status)); err != nil {
			return err
		}
	}
	last := &block.Partials[len(block.Partials)-1].Header
	for _, later := range c.Network().Committees() {
		if base := &later.Base; later.Restarted() && later.Epoch > last.Term.Epoch() && last.Seq >= base.Seq && last.Hash != base.Hash {
			return fmt.Errorf("%w: the restart in epoch %d has undone its block %d", ErrStale, later.Epoch, block.Number)
		}
	}
	return nil
}

// checkKept has the node, or else any other, show that a proof or a stale node's block from before a forced restart is of the branch which that kept.
func (c *Client) checkKept(ctx context.Context, l *link, answer any) error {
	var headers []chain.Header
	if a, ok := answer.(*api.Payment); ok && a.Proof != nil {
		headers = a.Proof.Headers
	} else if a, ok := answer.(*api.Balance); ok && a.Proof != nil {
		headers = a.Proof.Headers
	} else if a, ok := answer.(*api.Block); ok && a.AsOf.Stale && a.Number > 0 && len(a.Partials) > 0 {
		headers = []chain.Header{a.Partials[len(a.Partials)-1].Header}
	}
	if len(headers) == 0 {
		return nil
	}
	proven := headers[0].Position()
	restart := c.Network().ForcedAfter(proven.Seq)
	if restart == nil {
		return nil
	}
	err := l.waitOutRate(ctx, func() error { return c.askKept(ctx, l, proven, restart) })
	for node := 0; errors.Is(err, chain.ErrProof) && node < len(c.links) && ctx.Err() == nil; node++ {
		if other, failure := c.link(ctx, node); failure == nil && other != l && c.askKept(ctx, other, proven, restart) == nil {
			return nil
		}
	}
	return err
}

// askKept verifies a node's path from a header to a restart's base.
func (c *Client) askKept(ctx context.Context, l *link, proven chain.Position, restart *chain.Committee) error {
	var epochs api.Epochs
	if err := c.call(ctx, l, 0, api.MethodEpochs, api.EpochsParams{After: chain.MaxEpoch, Kept: proven.Seq}, &epochs); err != nil {
		return err
	}
	switch kept := epochs.Kept; {
	case kept == nil || kept.Seq != proven.Seq || !kept.Of(&restart.Base):
		return fmt.Errorf("%w: the node does not show that the restart in epoch %d kept partial block %d", chain.ErrProof, restart.Epoch, proven.Seq)
	case kept.Hash != proven.Hash:
		return fmt.Errorf("%w: the restart has kept another partial block in its place", chain.ErrProof)
	}
	return nil
}

// isLeftBehind reports whether a node that has answered so is on a branch which the operators have ended, by what the client has verified. It cannot know that itself.
func (l *link) isLeftBehind(known *chain.Network, seq uint64, stale bool) bool {
	for _, c := range slices.Backward(known.Committees()) {
		if uint32(c.Epoch) <= l.epoch.Load() {
			break
		}
		// One that is stale and short of the base may only be behind.
		if c.Restarted() && (seq > c.Base.Seq || !stale) {
			return true
		}
	}
	return false
}

// markLeftBehind makes the answer of such a node stale. The node may have learned of the restart since it last said, so it is asked first.
func (c *Client) markLeftBehind(ctx context.Context, l *link, answer any) error {
	var asOf *api.AsOf
	switch a := answer.(type) {
	case *api.Status: // It has just said.
		a.AsOf.Stale = a.AsOf.Stale || l.isLeftBehind(c.Network(), a.AsOf.Seq, false)
	case *api.Balance:
		asOf = &a.AsOf
	case *api.Governance:
		asOf = &a.AsOf
	case *api.Payment:
		asOf = &a.AsOf
	case *api.Block:
		asOf = &a.AsOf
	}
	if asOf == nil || asOf.Stale || !l.isLeftBehind(c.Network(), asOf.Seq, false) {
		return nil
	}
	err := c.followUp(ctx, l, 0, api.MethodStatus, nil, new(api.Status))
	asOf.Stale = l.isLeftBehind(c.Network(), asOf.Seq, false)
	return err
}

// forgetUndone lowers what the client has seen to what any new restart has kept. The caller holds c.mu.
func (c *Client) forgetUndone() {
	known := c.Network()
	for _, later := range slices.Backward(known.Committees()) {
		if later.Epoch <= c.seenIn {
			break
		}
		for level := range c.seen {
			if later.Restarted() {
				c.seen[level] = min(c.seen[level], later.Base.Seq)
			}
		}
	}
	c.seenIn = known.Epoch
}

// learn verifies the proofs in an answer, and follows them.
func (c *Client) learn(answer *api.Epochs) error {
	for {
		known := c.latest.Load()
		next, err := known.FollowFrom(c.latestLock(), answer.Proofs...)
		if err != nil {
			return fmt.Errorf("%w: %w", chain.ErrProof, err)
		}
		if next != known && !next.HasBegun(answer.Beginning) {
			return fmt.Errorf("%w: nothing shows that the restart in epoch %d has begun", chain.ErrProof, next.Epoch)
		}
		if c.latest.CompareAndSwap(known, next) {
			return nil
		}
	}
}

// noteLock takes an anchor that has been verified. No ordinary restart can then take the client back before it.
func (c *Client) noteLock(anchor *chain.Anchor) {
	if anchor.Certificate == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if lock := anchor.Certificate.Ballot; cmp.Or(cmp.Compare(lock.Term.Epoch(), c.lock.Term.Epoch()), cmp.Compare(lock.Seq, c.lock.Seq)) > 0 {
		c.lock = lock
	}
}

// fetchLock notes the lock of a node's latest final block, if the node proves one.
func (c *Client) fetchLock(ctx context.Context, node int) {
	var latest api.Block
	if l, err := c.link(ctx, node); err == nil && c.call(ctx, l, briefly, api.MethodBlock, api.BlockParams{}, &latest) == nil {
		c.takeLock(&latest)
	}
}

func (c *Client) takeLock(latest *api.Block) {
	if latest.Anchor == nil {
		return
	}
	if _, err := latest.Anchor.Verify(c.Network()); err == nil {
		c.noteLock(latest.Anchor)
	}
}

func (c *Client) latestLock() chain.Ballot {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lock
}

// laneInterval is the least time between two questions to a node for its lane.
const laneInterval = 500 * time.Millisecond

// doubtLane asks a node in the background which lane it offers now, and so also learns of new validators.
func (c *Client) doubtLane(l *link) {
	if due := l.laneDue.Load(); int64(uptime()) >= due && l.laneDue.CompareAndSwap(due, int64(uptime()+laneInterval)) {
		go c.askTime(c.open, l) //nolint:errcheck // The next failure asks again.
	}
}

// laneOf returns the lane that lies so many validators after the one that a node offers.
func (c *Client) laneOf(l *link, steps int) chain.Validator {
	return c.laneFrom(chain.Validator(l.lane.Load()), steps)
}

// laneFrom returns the lane that lies so many validators after one, which may have been removed.
func (c *Client) laneFrom(first chain.Validator, steps int) chain.Validator {
	lanes := c.Network().Voters()
	at, _ := slices.BinarySearch(lanes, first)
	return lanes[(at+steps)%len(lanes)]
}
