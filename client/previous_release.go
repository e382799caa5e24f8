package client

// Nodes of the previous release lack kestrel_request. At those, a till reads its shop's payments over the request's whole lifetime.

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/wait"
)

func (c *Client) replayRequest(ctx context.Context, request chain.Request, level chain.Level) (Receipt, error) {
	for {
		receipt, err := c.readRequest(ctx, request, level)
		if !errors.Is(err, errLateStart) {
			return receipt, err
		}
		if !wait.For(ctx, chain.SlotDuration) {
			return Receipt{}, errors.Join(ctx.Err(), err)
		}
	}
}

// errLateStart means that the node which named the first seq is on another branch than the one which served it.
var errLateStart = errors.New("the events begin after the request could first be paid")

// readRequest reads the payee's receipts over all the slots in which the request can be paid.
func (c *Client) readRequest(ctx context.Context, request chain.Request, level chain.Level) (Receipt, error) {
	first, err := c.nodes.seqBefore(ctx, request.Expiry.FirstSlot())
	if err != nil {
		return Receipt{}, err
	}
	slots := map[uint64]chain.Slot{} // of the blocks that are not final yet
	var told []api.Receipt           // those that pay the request, and have not been revoked
	for event, err := range c.follow(ctx, api.SubscribeParams{FromSeq: first, Accounts: []chain.Address{request.Payee}, Signed: true}, true) {
		switch seq, before := event.Position.Seq, len(told); {
		case err != nil:
			return Receipt{}, err
		case event.Type == api.EventPartial && event.Header != nil:
			if seq == first && first > 1 && event.Header.Slot > request.Expiry.FirstSlot() {
				return Receipt{}, errLateStart
			}
			slots[event.Position.Block] = event.Header.Slot
			told = append(told, slices.DeleteFunc(event.Receipts, func(r api.Receipt) bool { return !request.PaidBy(&r.Receipt) })...)
			if before == 0 && len(told) > 0 {
				if receipt, err := c.glance(ctx, told[0].ID, level); err == nil {
					return receipt, nil
				}
			}
		case event.Type == api.EventRevoked:
			told = slices.DeleteFunc(told, func(r api.Receipt) bool { return r.Seq > seq })
		case event.Type == api.EventLocked || event.Type == api.EventFinal:
			for ; len(told) > 0 && told[0].Seq <= seq; told = told[1:] {
				if receipt, err := c.Await(ctx, told[0].ID, level); !SafeToPayAfresh(err) {
					return receipt, err
				}
			}
		}
		if event.Type == api.EventFinal {
			if slots[event.Position.Block] >= request.Expiry.LastSlot() {
				return Receipt{}, ErrRequestExpired
			}
			delete(slots, event.Position.Block)
		}
	}
	return Receipt{}, ErrClosed
}

const glanceFor = time.Second

// glance is Await for a payment that may be revoked. That would stay pending until its expiry, while another payer's may stand.
func (c *Client) glance(ctx context.Context, id chain.ID, level chain.Level) (Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, glanceFor)
	defer cancel()
	return c.Await(ctx, id, level)
}

// seqBefore returns the start of a final block that is no later than the slot, or of the chain. It waits for a node that can tell.
func (p *pool) seqBefore(ctx context.Context, slot chain.Slot) (seq uint64, err error) {
	for t := p.tour(); ; {
		l, err := p.link(ctx, t.Node)
		if err == nil {
			seq, err = p.seqBeforeAt(ctx, l, slot)
		}
		if err == nil {
			return seq, nil
		}
		if err := t.recover(ctx, err); err != nil {
			return 0, err
		}
	}
}

// seqBeforeAt asks one node. A stale one that has not reached the slot cannot tell, since its latest block may be long past.
func (p *pool) seqBeforeAt(ctx context.Context, l *link, slot chain.Slot) (uint64, error) {
	var block api.Block
	err := p.call(ctx, l, briefly, api.MethodBlock, api.BlockParams{}, &block)
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeNotFound {
		if refusal.Data.AsOf != nil && refusal.Data.AsOf.Stale {
			return 0, ErrStale
		}
		return 1, nil // No block is final yet.
	}
	if err == nil && block.Slot > slot {
		return p.searchBack(ctx, l, &block, slot)
	} else if err == nil && block.AsOf.Stale {
		err = ErrStale
	}
	return firstSeq(&block, err)
}

// searchBack looks for a block that is no later than the slot, before one that is. A slot has at most one block, so going back so many
// blocks goes back at least so many slots. After a halt that is too far, and if the node has pruned that block, a bisection finds a later one.
func (p *pool) searchBack(ctx context.Context, l *link, late *api.Block, slot chain.Slot) (uint64, error) {
	var pruned error
	number := late.Number - min(uint64(late.Slot-slot), late.Number-1)
	for low, high := number, late.Number; ; number = (low + high) / 2 {
		var block api.Block
		err := p.followUp(ctx, l, briefly, api.MethodBlock, api.BlockParams{Number: number}, &block)
		switch refusal, ok := errors.AsType[*api.Error](err); {
		case ok && refusal.Code == api.CodePruned:
			low, pruned = number, err
		case err != nil || pruned == nil || block.Slot <= slot:
			return firstSeq(&block, err)
		default:
			high = number
		}
		if high-low <= 1 {
			return 0, pruned
		}
	}
}

func firstSeq(block *api.Block, err error) (uint64, error) {
	if err != nil {
		return 0, err
	}
	if len(block.Partials) == 0 {
		return 0, errors.New("the node gave an empty block")
	}
	return block.Partials[0].Header.Seq, nil
}
