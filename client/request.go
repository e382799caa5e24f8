package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/wait"
)

// DefaultRequestLifetime leaves a person time to scan a request and confirm it.
const DefaultRequestLifetime = 50 * time.Second

// A Sale is what a shop wants to be paid for one order.
type Sale struct {
	Payee  chain.Address
	Amount chain.Amount
	// Reference is the shop's name for the order, at most 64 bytes of UTF-8 without
	// control characters. By default it is a random one.
	Reference string
	// Lifetime is how long the customer has to pay: 50 s unless given, and under 60 s.
	Lifetime time.Duration
}

// NewRequest makes the payment request for one order, and starts its lifetime by [Client.Time].
// Every call makes a different request, so save this one with the order before you show it, and
// make no other for that order until [Index.RequestStatus] or [Client.AwaitRequest] has said that this one expired.
func (c *Client) NewRequest(ctx context.Context, sale Sale) (chain.Request, error) {
	if sale.Lifetime < 0 || sale.Lifetime >= chain.MaxLifetime {
		return chain.Request{}, fmt.Errorf("a purchase's lifetime must be under %v", chain.MaxLifetime)
	}
	request := chain.Request{ChainID: c.Network().ID, Payee: sale.Payee, Amount: sale.Amount, Reference: cmp.Or(sale.Reference, rand.Text()[:16])}
	for request.Salt.Reserved() {
		_, _ = rand.Read(request.Salt[:]) // It never fails.
	}
	if err := c.checkRequest(request); err != nil {
		return chain.Request{}, err
	}
	now, err := c.Time(ctx)
	if err != nil {
		return chain.Request{}, err
	}
	request.Expiry = chain.ExpiryAt(now.Add(cmp.Or(sale.Lifetime, DefaultRequestLifetime)))
	return request, nil
}

// clockTolerance is how far a shop's idea of the chain's time may be ahead of a wallet's.
const clockTolerance = 10 * time.Second

// PurchaseFor returns the purchase by which a payer pays a request. It sends no payment. The same request and
// payer always give the same purchase, so paying a request twice charges once. That also holds
// after the request has expired: [Client.Pay] then returns the earlier receipt, or ErrExpired.
func (c *Client) PurchaseFor(ctx context.Context, request chain.Request, payer chain.Address) (Purchase, error) {
	purchase := Purchase{ChainID: request.ChainID, Purchase: request.Purchase(payer)}
	if c.parents.of(request.ChainID) != nil {
		return purchase, nil
	}
	if err := c.checkRequest(request); err != nil {
		return Purchase{}, err
	}
	now, err := c.Time(ctx)
	if err != nil {
		return Purchase{}, err
	}
	// Validators would hold such a purchase off until its last minute, and charge it then, long after the tap.
	if left := request.Expiry.Time().Sub(now); left > chain.MaxLifetime+clockTolerance {
		return Purchase{}, fmt.Errorf("the request expires in %v, but can only be paid in its last %v", left.Round(time.Second), chain.MaxLifetime)
	}
	return purchase, nil
}

func (c *Client) checkRequest(request chain.Request) error {
	if request.ChainID != c.Network().ID {
		return fmt.Errorf("%w: the request is for %s", ErrWrongChain, request.ChainID)
	}
	if request.Salt.Reserved() {
		return errors.New("a request's salt must not begin with four zero bytes")
	}
	return checkTerms(request.Payee, request.Amount, request.Reference)
}

func checkTerms(payee chain.Address, amount chain.Amount, reference string) error {
	if amount == 0 {
		return errors.New("the amount must be above zero")
	}
	return cmp.Or(chain.CheckPayee(payee, amount), chain.CheckReference(reference))
}

// ErrRequestExpired means that nobody paid a request and nobody can any more, so the shop may make
// another for the same order. Like the events of [Client.Follow], it is the word of one node.
var ErrRequestExpired = errors.New("the request expired unpaid")

// AwaitRequest waits until somebody has paid a request at the level or higher, and returns the first
// such receipt, checked against the validators' keys. Any error but [ErrRequestExpired] leaves open
// whether the request was paid.
//
// It is for a till whose customer is waiting: the node reads the shop's payments from a minute before the request's expiry.
// To ask without waiting, for many orders, or after the nodes have pruned that minute, use [Index.RequestStatus].
func (c *Client) AwaitRequest(ctx context.Context, request chain.Request, level chain.Level) (Receipt, error) {
	if parent := c.parents.of(request.ChainID); parent != nil {
		return parent.paymentOf(ctx, request)
	}
	if err := cmp.Or(c.checkRequest(request), checkLevel(level)); err != nil {
		return Receipt{}, err
	}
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
