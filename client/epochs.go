package client

import (
	"context"
	"errors"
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

// Restart gives a signed act of the kind "restart" to every node in reach, and returns the URLs of those that took it.
// Validators pass it on to each other and to their read nodes. One node must hold the partial block that the act names, and its certificate.
func (c *Client) Restart(ctx context.Context, act *chain.Act) (took []string, err error) {
	restart, ok := act.Change.(*chain.Restart)
	if !ok {
		return nil, fmt.Errorf("the act is of the kind %q, and not a restart", act.Kind())
	}
	var proofs chain.EpochProofs
	var failures []error
	for node := 0; node < len(c.links) && proofs == nil; node++ {
		if proofs, err = c.proveRestart(ctx, node, act, restart.After); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", c.config.URLs[node], err))
		}
	}
	for node := 0; node < len(c.links) && proofs != nil; node++ {
		if err := c.giveRestart(ctx, node, proofs, restart.Epoch); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", c.config.URLs[node], err))
		} else {
			took = append(took, c.config.URLs[node])
		}
	}
	if len(took) == 0 {
		return nil, errors.Join(failures...)
	}
	return took, nil
}

// giveRestart sends a node the last of the proofs, and twice as many each time that
// it cannot follow them. Most nodes need one, and all of a long history would not fit a request.
func (c *Client) giveRestart(ctx context.Context, node int, proofs chain.EpochProofs, epoch chain.Epoch) error {
	l, err := c.link(ctx, node)
	if err != nil {
		return err
	}
	for count := 1; ; count = min(2*count, len(proofs)) {
		var answer api.Epochs
		err := c.call(ctx, l, briefly, api.MethodRestart, api.RestartParams{Proofs: proofs[len(proofs)-count:].Append(nil)}, &answer)
		if err == nil && answer.Epoch != epoch {
			return fmt.Errorf("it has reached epoch %d, so a restart must name a later one", answer.Epoch)
		}
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeFalseEpoch || count == len(proofs) {
			return err
		}
	}
}

// proveRestart returns the verified proofs from the genesis to the restart, with what one node holds.
func (c *Client) proveRestart(ctx context.Context, node int, act *chain.Act, after chain.Position) ([]*chain.EpochProof, error) {
	l, err := c.link(ctx, node)
	if err != nil {
		return nil, err
	}
	var epochs api.Epochs
	if err := c.call(ctx, l, 0, api.MethodEpochs, api.EpochsParams{}, &epochs); err != nil {
		return nil, err
	}
	base := epochs.Lock
	if base == nil || len(base.Headers) != 1 || base.Headers[0].Position() != after {
		if base, err = c.certified(ctx, l, after.Block, func(h *chain.Header) bool { return h.Position() == after }); err != nil {
			return nil, err
		}
	}
	network, err := l.network.Follow(epochs.Proofs...)
	if err != nil {
		return nil, err
	}
	var proofs []*chain.EpochProof
	for _, committee := range network.Committees()[1:] {
		if committee.Epoch <= base.Headers[0].Term.Epoch() {
			proofs = append(proofs, committee.Proof)
		}
	}
	proof := chain.RestartProof(act, epochs.Succession, *base)
	if network, err = l.network.Follow(append(proofs, proof)...); err != nil {
		return nil, err
	}
	if known := c.Network(); known.Epoch == network.Epoch && known.Proof.Act.Digest() != act.Digest() {
		return nil, fmt.Errorf("epoch %d has already begun in another way, so a restart must name a later one", known.Epoch)
	}
	return network.ProofsAfter(0), nil
}

// certified returns a header of a block with the certificate that names it.
func (c *Client) certified(ctx context.Context, l *link, number uint64, wanted func(*chain.Header) bool) (*chain.Anchor, error) {
	var block api.Block
	if err := c.call(ctx, l, briefly, api.MethodBlock, api.BlockParams{Number: number}, &block); err != nil {
		return nil, err
	}
	for _, p := range block.Partials {
		if wanted(&p.Header) && p.Certificate != nil {
			return &chain.Anchor{Headers: []chain.Header{p.Header}, Certificate: p.Certificate}, nil
		}
	}
	return nil, fmt.Errorf("it holds no certificate for that partial block of block %d", number)
}

// A RestartBase is what the act of a restart must name.
type RestartBase struct {
	chain.Header
	// Succession is for [chain.NewEpoch].
	Succession chain.Hash
}

// RestartBase returns a certified header that a restart can name: the one that closes a block, or for
// block 0 the latest lock. It asks the first node alone, which need not be current.
func (c *Client) RestartBase(ctx context.Context, block uint64) (*RestartBase, error) {
	l, err := c.link(ctx, 0)
	if err != nil {
		return nil, err
	}
	var epochs api.Epochs
	if err = c.call(ctx, l, 0, api.MethodEpochs, api.EpochsParams{After: chain.MaxEpoch}, &epochs); err == nil && block > 0 {
		epochs.Lock, err = c.certified(ctx, l, block, func(h *chain.Header) bool { return h.Closes })
	}
	if err != nil {
		return nil, err
	}
	if epochs.Lock == nil || epochs.Lock.Certificate == nil {
		return nil, errors.New("it holds no certificate for its latest lock")
	}
	if _, err := epochs.Lock.Verify(c.Network()); err != nil {
		return nil, err
	}
	if _, err := c.Network().OperatorsAfter(epochs.Succession); err != nil {
		return nil, err
	}
	return &RestartBase{Header: epochs.Lock.Headers[0], Succession: chain.SuccessionHash(epochs.Succession)}, nil
}
