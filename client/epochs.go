package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// proofIn returns the anchor of an answer's proof, if it has one.
func proofIn(answer any) *chain.Anchor {
	if a, ok := answer.(*api.Payment); ok && a.Proof != nil {
		return &a.Proof.Anchor
	} else if a, ok := answer.(*api.Balance); ok && a.Proof != nil {
		return &a.Proof.Anchor
	} else if a, ok := answer.(*api.Records); ok && a.Proof != nil {
		return &a.Proof.Anchor
	} else if a, ok := answer.(*api.Absence); ok && !a.Proof.OfEnd() {
		return &a.Proof.Anchor
	}
	return nil
}

// epochOf returns the latest epoch that an answer speaks of.
func epochOf(answer any) chain.Epoch {
	switch a := answer.(type) {
	case *api.Status:
		return a.Epoch
	case *api.Block:
		return epochOfAnchor(a.Anchor)
	}
	return epochOfAnchor(proofIn(answer))
}

func epochOfAnchor(anchor *chain.Anchor) chain.Epoch {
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
func (p *pool) reachEpoch(ctx context.Context, l *link, epoch chain.Epoch) error {
	if uint32(epoch) > l.epoch.Load() {
		l.epoch.Store(uint32(epoch))
	}
	if epoch <= p.known.network().Epoch || p.config.ofParent {
		return nil
	}
	select { // Many calls meet a new epoch at once, and one of them asks.
	case l.askingEpochs <- struct{}{}:
		defer func() { <-l.askingEpochs }()
	case <-ctx.Done():
		return ctx.Err()
	}
	var answer api.Epochs
	if known := p.known.network().Epoch; epoch > known {
		if err := p.followUp(ctx, l, 0, api.MethodEpochs, api.EpochsParams{After: known, Protocol: chain.LatestProtocol}, &answer); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(answer.Proofs, p.known.isNewOrdinaryRestart) {
		p.gatherLocks(ctx, l)
	}
	return p.known.learn(&answer)
}

// learnEpoch asks nodes until one has proven an epoch that none of them has spoken of.
func (p *pool) learnEpoch(ctx context.Context, epoch chain.Epoch) error {
	return p.read(ctx, func(l *link) error {
		if _, err := p.status(ctx, l.node); err != nil || p.known.network().Epoch >= epoch {
			return err
		}
		return fmt.Errorf("no node in reach knows of epoch %d", epoch)
	})
}

// gatherLocks notes the latest locks of the other nodes that the client is connected to. Any of them may disprove an ordinary restart.
// It learns no epochs from them, since they may be waiting for this node in the same way.
func (p *pool) gatherLocks(ctx context.Context, except *link) {
	ctx, cancel := context.WithTimeout(ctx, p.config.Patience*4/3) // for one that is rate_limited, and well within a dial's time
	defer cancel()
	ask := func(l *link, latest *api.Block) error {
		ctx, cancel := context.WithTimeout(ctx, p.config.Patience/3)
		defer cancel()
		return l.Call(ctx, api.MethodBlock, api.BlockParams{}, latest)
	}
	var all sync.WaitGroup
	p.mu.Lock()
	for _, l := range p.links {
		if l != nil && l.node != except.node {
			all.Go(func() {
				if latest := new(api.Block); l.waitOutRate(ctx, func() error { return ask(l, latest) }) == nil {
					p.known.takeLock(latest)
				}
			})
		}
	}
	p.mu.Unlock()
	all.Wait()
}

// checkNotUndone refuses a block that a restart has undone. An abandoned node still shows those, for its operators.
func (p *pool) checkNotUndone(ctx context.Context, l *link, answer any) error {
	block, ok := answer.(*api.Block)
	if !ok || len(block.Partials) == 0 {
		return nil
	}
	if block.AsOf.Stale { // The reason may be a restart that is news to us.
		if err := p.followUp(ctx, l, 0, api.MethodStatus, nil, new(api.Status)); err != nil {
			return err
		}
	}
	last := &block.Partials[len(block.Partials)-1].Header
	for _, later := range p.known.network().Committees() {
		if base := &later.Base; later.Restarted() && later.Epoch > last.Term.Epoch() && last.Seq >= base.Seq && last.Hash != base.Hash {
			return fmt.Errorf("%w: the restart in epoch %d has undone its block %d", ErrStale, later.Epoch, block.Number)
		}
	}
	return nil
}

// checkKept has the node, or else any other, show that a proof or a stale node's block from before a forced restart is of the branch which that kept.
func (p *pool) checkKept(ctx context.Context, l *link, answer any) error {
	var headers []chain.Header
	if anchor := proofIn(answer); anchor != nil {
		headers = anchor.Headers
	} else if a, ok := answer.(*api.Block); ok && a.AsOf.Stale && a.Number > 0 && len(a.Partials) > 0 {
		headers = []chain.Header{a.Partials[len(a.Partials)-1].Header}
	}
	if len(headers) == 0 {
		return nil
	}
	proven := headers[0].Position()
	restart := p.known.network().ForcedAfter(proven.Seq)
	if restart == nil {
		return nil
	}
	err := l.waitOutRate(ctx, func() error { return p.askKept(ctx, l, proven, restart) })
	for node := 0; errors.Is(err, chain.ErrProof) && node < len(p.links) && ctx.Err() == nil; node++ {
		if other, failure := p.link(ctx, node); failure == nil && other != l && p.askKept(ctx, other, proven, restart) == nil {
			return nil
		}
	}
	return err
}

// askKept verifies a node's path from a header to a restart's base.
func (p *pool) askKept(ctx context.Context, l *link, proven chain.Position, restart *chain.Committee) error {
	var epochs api.Epochs
	if err := p.call(ctx, l, 0, api.MethodEpochs, api.EpochsParams{After: chain.MaxEpoch, Protocol: chain.LatestProtocol, Kept: proven.Seq}, &epochs); err != nil {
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
func (p *pool) markLeftBehind(ctx context.Context, l *link, answer any) error {
	var asOf *api.AsOf
	switch a := answer.(type) {
	case *api.Status: // It has just said.
		a.AsOf.Stale = a.AsOf.Stale || l.isLeftBehind(p.known.network(), a.AsOf.Seq, false)
	case *api.Balance:
		asOf = &a.AsOf
	case *api.Records:
		asOf = &a.AsOf
	case *api.Governance:
		asOf = &a.AsOf
	case *api.Payment:
		asOf = &a.AsOf
	case *api.Block:
		asOf = &a.AsOf
	}
	if asOf == nil || asOf.Stale || !l.isLeftBehind(p.known.network(), asOf.Seq, false) {
		return nil
	}
	err := p.followUp(ctx, l, 0, api.MethodStatus, nil, new(api.Status))
	asOf.Stale = l.isLeftBehind(p.known.network(), asOf.Seq, false)
	return err
}

// fetchLock notes the lock of a node's latest final block, if the node proves one.
func (p *pool) fetchLock(ctx context.Context, node int) {
	var latest api.Block
	if l, err := p.link(ctx, node); err == nil && p.call(ctx, l, briefly, api.MethodBlock, api.BlockParams{}, &latest) == nil {
		p.known.takeLock(&latest)
	}
}

// laneInterval is the least time between two questions to a node for its lane.
const laneInterval = 500 * time.Millisecond

// doubtLane asks a node in the background which lane it offers now, and so also learns of new validators.
func (p *pool) doubtLane(l *link) {
	if due := l.laneDue.Load(); int64(uptime()) >= due && l.laneDue.CompareAndSwap(due, int64(uptime()+laneInterval)) {
		go p.askTime(p.open, l) //nolint:errcheck // The next failure asks again.
	}
}

// laneOf returns the lane that lies so many validators after the one that a node offers.
func (p *pool) laneOf(l *link, steps int) chain.Validator {
	return p.known.laneFrom(chain.Validator(l.lane.Load()), steps)
}
