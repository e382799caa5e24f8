package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/wait"
)

var (
	// ErrNotSealed means that no node has shown a seal in time. It says why, if a node has. What is final stays final, and may be sealed later.
	ErrNotSealed = errors.New("not sealed")
	// ErrOutsealed means that the chain has forked, and that another block is sealed in the place of one that a node called final.
	ErrOutsealed = errors.New("the chain has forked, and another block is sealed in the place of this one")
)

const (
	// sealHold is how long a node is asked to hold a question for a seal, before the next is asked.
	sealHold = time.Second
	// readPatience is how long a balance or a record waits for its seal.
	readPatience = 5 * time.Second
)

// Seal waits until a final receipt is sealed, and returns it with that level and its proof. The receipt
// may have been saved long ago. The error is an *[UndecidedError].
func (c *Client) Seal(ctx context.Context, receipt Receipt) (Receipt, error) {
	level := chain.Level(0)
	if receipt.Proof != nil { // It may have been saved, or be somebody else's.
		if epoch := epochOfAnchor(&receipt.Proof.Anchor); epoch > c.Network().Epoch {
			if err := c.nodes.learnEpoch(ctx, epoch); err != nil {
				return Receipt{}, &UndecidedError{ID: receipt.ID, Cause: err}
			}
		}
		level, _ = receipt.Proof.Verify(c.Network(), &receipt.Receipt.Receipt)
	}
	if level != chain.Final {
		return Receipt{}, &UndecidedError{ID: receipt.ID, Cause: fmt.Errorf("%w: the receipt is not proven to be final on this chain", chain.ErrProof)}
	}
	receipt.Level, receipt.ChainID, receipt.Record = level, chain.Hash{}, nil
	return c.nodes.sealOutcome(ctx, receipt.ID, receipt, nil)
}

// AwaitSeal waits until a partial block is proven to be sealed, such as that of a final event. It fails with [ErrOutsealed], or when the context ends with [ErrNotSealed].
func (c *Client) AwaitSeal(ctx context.Context, at chain.Position) (*chain.SealProof, error) {
	return c.nodes.awaitSeal(ctx, at)
}

// raise returns a function that takes a purchase's final outcome, and gives it back at the level.
func (p *pool) raise(ctx context.Context, id chain.ID, level chain.Level) func(Receipt, error) (Receipt, error) {
	return func(receipt Receipt, err error) (Receipt, error) {
		if level < chain.Sealed {
			return receipt, err
		}
		return p.sealOutcome(ctx, id, receipt, err)
	}
}

// sealOutcome waits until the receipt that an outcome rests on is sealed. An expiry rests on none: see proveSealedPast.
func (p *pool) sealOutcome(ctx context.Context, id chain.ID, receipt Receipt, outcome error) (Receipt, error) {
	grounds := &receipt
	if decline, ok := errors.AsType[*DeclinedError](outcome); ok {
		grounds = &decline.Receipt
	} else if rival, ok := errors.AsType[*SupersededError](outcome); ok {
		grounds = &rival.By
	} else if outcome != nil && !errors.Is(outcome, ErrLost) {
		return Receipt{}, outcome
	}
	if grounds.Level == chain.Sealed {
		return receipt, outcome
	}
	proof, err := p.awaitSeal(ctx, grounds.sealPosition())
	if err != nil {
		return Receipt{}, &UndecidedError{ID: cmp.Or(id, grounds.ID), Cause: err}
	}
	if grounds.Level != 0 {
		grounds.Level, grounds.Seal = chain.Sealed, proof
	}
	return receipt, outcome
}

// sealPosition returns the end of a final receipt's block, which all of that block's receipts share.
// What a successor has kept or lost of an ended chain is fixed by its genesis, which is at the zero position.
func (r *Receipt) sealPosition() chain.Position {
	switch {
	case r.Record != nil:
		return r.Record.Proof.Headers[0].Position() // It signs the root, and unlike as_of its seq is proven.
	case r.Proof == nil || r.ChainID != chain.Hash{}:
		return chain.Position{}
	}
	return r.Proof.Headers[max(slices.IndexFunc(r.Proof.Headers, func(h chain.Header) bool { return h.Closes }), 0)].Position()
}

// VerifySeal checks a sealed receipt again, against the validators' keys and without any node. The waivers are as in [Config].
func (r *Receipt) VerifySeal(network *chain.Network, waivers ...chain.Hash) error {
	if r.Proof == nil || r.Seal == nil || r.Record != nil || r.ChainID != (chain.Hash{}) {
		return fmt.Errorf("%w: the receipt has no proof of its own with a seal", chain.ErrProof)
	}
	if _, err := r.Proof.Verify(network, &r.Receipt.Receipt); err != nil {
		return err
	}
	if r.Proof.Certificate == nil { // Nothing has checked that its headers are linked.
		return fmt.Errorf("%w: the receipt is only provisional", chain.ErrProof)
	}
	return r.Seal.Verify(network, r.sealPosition(), waivers...)
}

// awaitSeal asks one node after another until a partial block is proven to be sealed. A node is not to blame for a
// pause in the sealing, so this holds nothing against any, and other payments stay where they are.
func (p *pool) awaitSeal(ctx context.Context, at chain.Position) (*chain.SealProof, error) {
	why := ErrNotSealed
	for node := p.tour().Node; ; node = (node + 1) % len(p.links) {
		began := time.Now()
		var proof *chain.SealProof
		l, err := p.link(ctx, node)
		if err == nil {
			proof, err = p.seals.ask(ctx, p, l, api.SealParams{Seq: at.Seq, Slot: 1})
		}
		if err == nil {
			if hash, _ := proof.HashAt(at.Seq); at.Seq != 0 && hash != at.Hash {
				return nil, ErrOutsealed
			}
			return proof, nil
		}
		if errors.Is(err, ErrNotSealed) {
			why = err
		} else if why == ErrNotSealed && ctx.Err() == nil { //nolint:errorlint // It asks whether there is no reason yet.
			why = fmt.Errorf("%w: %s", ErrNotSealed, err.Error())
		}
		if err := p.stopped(ctx); err != nil {
			return nil, err
		} else if p.isClosed() {
			return nil, ErrClosed
		}
		if !wait.For(ctx, chain.PartialInterval-time.Since(began)) || ctx.Err() != nil {
			return nil, fmt.Errorf("%w (%w)", why, ctx.Err())
		}
	}
}

// proveSealedPast has a node that calls a purchase or a request expired show that its own chain is sealed beyond the expiry.
func (p *pool) proveSealedPast(ctx context.Context, l *link, expiry chain.Expiry) error {
	_, err := p.seals.ask(ctx, p, l, api.SealParams{Slot: max(expiry.LastSlot(), 1)})
	return err
}

// checkSeals refuses the level sealed on a chain that has none, before anything is sent. The client may just have missed the switch, so it asks first.
func (p *pool) checkSeals(ctx context.Context, level chain.Level) error {
	if level != chain.Sealed || p.checkedProtocol(ctx).Rules().Seals {
		return nil
	}
	err := p.read(ctx, func(l *link) error {
		status, err := p.status(ctx, l.node)
		if status.AsOf.Stale {
			return ErrStale
		}
		return err
	})
	if version := p.known.network().Protocol; !version.Rules().Seals && err != nil {
		return fmt.Errorf("%w: %w", ErrNotSealed, err)
	} else if !version.Rules().Seals {
		return fmt.Errorf("%w: the chain runs version %d of the protocol, which has no seals", ErrNotSealed, version)
	}
	return nil
}

// sealAnswer waits until what a node has said of its final state is sealed.
func (p *pool) sealAnswer(ctx context.Context, asOf api.AsOf) error {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	_, err := p.awaitSeal(ctx, asOf.Position)
	return err
}

// reach is reachBelowSeals for any level. Once the pursuit has been asked for a seal, a no needs one too.
func (p *pursuit) reach(ctx context.Context, level chain.Level) (Receipt, error) {
	if p.sealed = p.sealed || level == chain.Sealed; !p.sealed {
		return p.reachBelowSeals(ctx, level)
	}
	if err := p.nodes.checkSeals(ctx, chain.Sealed); err != nil {
		return Receipt{}, &UndecidedError{ID: p.id, Cause: err}
	}
	if p.yielded != nil && p.yielded.Level == chain.Final {
		return p.nodes.sealOutcome(ctx, p.id, *p.yielded, nil)
	}
	receipt, err := p.reachBelowSeals(ctx, min(level, chain.Final))
	if err == nil && level < chain.Sealed {
		return receipt, nil
	}
	return p.nodes.sealOutcome(ctx, p.id, receipt, err)
}

// seal waits until an act's outcome is sealed. One without a proof is the nodes' word about their final state, so it waits for that.
func (s *submission) seal(ctx context.Context, receipt Receipt, outcome error) (Receipt, error) {
	var at chain.Position
	if s.grounds != nil {
		at = s.grounds.sealPosition()
	} else if s.provenAt.Seq != 0 {
		at = s.provenAt
	} else if status, err := s.nodes.status(ctx, s.Node); err != nil {
		return Receipt{}, fmt.Errorf("%w: %s", ErrNotSealed, err.Error())
	} else {
		at = status.Final
	}
	proof, err := s.nodes.awaitSeal(ctx, at)
	if err != nil || outcome != nil {
		return Receipt{}, cmp.Or(err, outcome)
	}
	receipt.Level, receipt.Seal = chain.Sealed, proof
	return receipt, nil
}
