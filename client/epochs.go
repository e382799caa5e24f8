package client

import (
	"context"
	"fmt"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// Network returns the chain's id, and the validators of every epoch that the client has verified. It learns of
// epochs whenever it connects to a node, and when a proof needs them. LastRestart says whether the operators have
// ever restarted the chain. Proofs of what a restart has undone then fail with [chain.ErrEpochEnded].
func (c *Client) Network() *chain.Network { return c.latest.Load() }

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
	return anchor.Headers[len(anchor.Headers)-1].Term.Epoch()
}

// reachEpoch verifies a node's proofs of the epochs up to one, unless the client knows that far.
func (c *Client) reachEpoch(ctx context.Context, l *link, epoch chain.Epoch) error {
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
		if err := c.call(ctx, l, 0, api.MethodEpochs, api.EpochsParams{After: known}, &answer); err != nil {
			return err
		}
	}
	return c.learn(answer.Proofs)
}

func (c *Client) learn(proofs []*chain.EpochProof) error {
	for {
		known := c.latest.Load()
		next, err := known.Follow(proofs...)
		if err != nil {
			return fmt.Errorf("%w: %w", chain.ErrProof, err)
		}
		if c.latest.CompareAndSwap(known, next) {
			return nil
		}
	}
}

// laneFrom returns the lane that lies so many validators after one, which may have been removed.
func (c *Client) laneFrom(first chain.Validator, steps int) chain.Validator {
	lanes := c.Network().Voters()
	at, _ := slices.BinarySearch(lanes, first)
	return lanes[(at+steps)%len(lanes)]
}
