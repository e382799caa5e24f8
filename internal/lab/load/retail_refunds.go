package load

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

// refundDesks stand in for the shops' indexes. Each shop begins a book of its own with the run, and a host keeps the trees that it alone changes.
//
// A refund is made when it is due, from what has become of the earlier ones. If one of those is still on its way to the same
// tree, or the chain does not cap refunds yet, the money goes back as a plain payment. So the load times no retry of an overtaken refund.
type refundDesks struct {
	// capped is set once a node has shown a version that caps refunds.
	capped atomic.Bool
	mu     sync.Mutex
	trees  map[chain.RecordKey]*refundTree
	// open holds the refunds that have not ended, by their orders' numbers.
	open sync.Map
}

type refundTree struct {
	chain.Tallies
	busy bool
}

type openRefund struct {
	terms    chain.Purchase
	evidence chain.RefundEvidence
	tree     *refundTree
}

// awaitCap asks a node for its version, while the load has refunds that wait for a switch.
func (l *Load) awaitCap(ctx context.Context, n *node) {
	if l.desks.capped.Load() || len(l.survey.refunds) == 0 {
		return
	}
	var epochs api.Epochs
	if _, err := n.call(ctx, api.MethodEpochs, api.EpochsParams{After: chain.MaxEpoch, Protocol: chain.LatestProtocol}, &epochs); err == nil {
		l.desks.capped.CompareAndSwap(false, epochs.Protocol.Rules().CapsRefunds)
	}
}

// treesPerRefund is how many trees a shop's book has for each refund that it makes in a second, within the protocol's bounds.
const treesPerRefund = 32

// bookOf is the same on all hosts.
func (l *Load) bookOf(shop uint32) chain.RefundBook {
	trees := max(treesPerRefund*l.survey.refunds[shop]/int(max(l.config.Schedule.Duration/time.Second, 1)), 4*l.refunders(), 1<<chain.FirstRefundBook.Bits)
	return chain.RefundBook{From: chain.ExpiryAt(l.chainTime(chain.DefaultLifetime)), Bits: uint8(min(bits.Len(uint(trees-1)), chain.MaxRefundBits))}
}

// refunders returns how many numbers refunderOf has.
func (l *Load) refunders() int {
	if l.config.Region == nil {
		return max(l.config.Parts, 1)
	}
	return l.config.Parts * len(l.markets)
}

// refunderOf numbers the host that will send a sale's refund. That is at the sale's own site.
func (l *Load) refunderOf(sale *Order) int {
	site := l.siteOf(sale)
	homes := l.markets[site].homes
	if l.config.Region == nil {
		site = 0
	}
	return site*l.config.Parts + int(api.ShareOf(l.address(sale.Payer), uint32(l.config.Parts*homes)))/homes
}

// steerToRefunder changes a sale's salt until its tally falls to a tree of the host that will refund it.
func (l *Load) steerToRefunder(sale *Order, terms chain.Purchase) chain.Purchase {
	if l.refunders() == 1 {
		return terms
	}
	book, host := l.bookOf(sale.Payee), l.refunderOf(sale)
	for terms.Payer = l.address(sale.Payer); int(book.TreeOf(terms.ID(l.network.ID)))%l.refunders() != host; {
		binary.BigEndian.PutUint32(terms.Salt[4:], binary.BigEndian.Uint32(terms.Salt[4:])+1)
	}
	return terms
}

// beginRefund fixes the terms of a refund that is due, or turns it into a plain payment. It returns the id.
func (l *Load) beginRefund(order *Order) chain.ID {
	original := chain.Receipt{Purchase: l.originOf(order)}
	original.ID = original.Purchase.ID(l.network.ID)
	order.Kind = SaleOrder
	terms, book := l.terms(order), l.bookOf(order.Payer)
	terms.Payer = original.Payee
	if tree := l.desks.take(book.RootKey(terms.Payer, original.ID)); tree != nil {
		refund := &openRefund{tree: tree, evidence: chain.RefundEvidence{Chain: l.network.ID, Original: original, Path: tree.Path(original.ID)}}
		var err error
		if refund.terms, err = refund.evidence.Refund(terms, book); err != nil {
			panic(fmt.Sprintf("load: the terms of %+v: %v", *order, err))
		}
		order.Kind, terms = RefundOrder, refund.terms
		l.desks.open.Store(order.Number, refund)
	}
	return terms.ID(l.network.ID)
}

// take returns nil unless a refund can change the tree now.
func (d *refundDesks) take(key chain.RecordKey) *refundTree {
	d.mu.Lock()
	defer d.mu.Unlock()
	tree := d.trees[key]
	switch {
	case !d.capped.Load() || tree != nil && tree.busy:
		return nil
	case d.trees == nil:
		d.trees = map[chain.RecordKey]*refundTree{}
	}
	if tree == nil {
		tree = new(refundTree)
		d.trees[key] = tree
	}
	tree.busy = true
	return tree
}

// find returns nil unless the order is a refund that has begun, and not ended.
func (d *refundDesks) find(order *Order) *openRefund {
	if order.Kind != RefundOrder {
		return nil
	}
	found, _ := d.open.Load(order.Number)
	refund, _ := found.(*openRefund)
	return refund
}

// end frees a refund's tree, unless nobody knows what that now holds.
func (d *refundDesks) end(order *Order, how ending) {
	refund := d.find(order)
	if refund == nil || how == endedUnanswered {
		return
	}
	d.open.Delete(order.Number)
	d.mu.Lock()
	defer d.mu.Unlock()
	if refund.tree.busy = false; how == endedPaid {
		refund.tree.Add(refund.terms.Refunds, refund.terms.Amount, refund.terms.Reference)
	}
}
