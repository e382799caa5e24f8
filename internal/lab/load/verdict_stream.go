package load

import (
	"context"
	"slices"
	"sort"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/wait"
)

// A shop that has been shown no partial block for strandedAfter, and has missed at least strandedBy, has found no node to move to.
const strandedAfter, strandedBy = chain.SlotDuration, 3

// A verdictStream brings the verdicts on a shop's purchases from a validator, while the shop hears nothing and the chain goes on.
//
// A real wallet waits for its verdict at its own node. The load's wallets take their shop's word, and cannot ask about every purchase.
// So this one subscription stands for all those calls. It shows the shop nothing, and so shortens no wait for 'paid'.
type verdictStream struct {
	shop *shop
	// validators are those nearest to the shop's wallets.
	validators []*node
	// unsettled holds the receipts that it has been shown since the last final block, in order.
	unsettled []api.Receipt
}

func (v *verdictStream) run(ctx context.Context) {
	for wait.For(ctx, retryInterval) {
		shown := v.shop.latestShown.Load()
		if shown == nil || time.Since(shown.at) < strandedAfter {
			continue
		}
		if validator := choose([][]*node{v.validators}, (*node).usable); validator != nil && hasReached(ctx, validator, shown.event.Position.Seq+strandedBy) {
			v.follow(ctx, validator)
		}
	}
}

func hasReached(ctx context.Context, n *node, seq uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, questionPatience/2)
	defer cancel()
	var status api.Status
	_, err := n.call(ctx, api.MethodStatus, nil, &status)
	return err == nil && !status.AsOf.Stale && status.AsOf.Seq >= seq
}

// follow returns once the shop has caught up, or the validator has failed.
func (v *verdictStream) follow(ctx context.Context, validator *node) {
	following := newCrew(ctx)
	defer following.stop()
	from := v.shop.passed.Load()
	v.unsettled = nil
	following.run(func(ctx context.Context) {
		defer following.cancel()
		v.shop.load.newSubscriber(v.shop.receipts(from+1), v.handle).visit(ctx, validator)
	})
	for wait.For(following.ctx, retryInterval) && validator.usable() && (v.shop.passed.Load() == from || v.shop.behind()) {
	}
}

func (v *verdictStream) handle(event *api.Event, arrived time.Time) {
	switch event.Type {
	case api.EventPartial:
		v.unsettled = append(v.unsettled, event.Receipts...)
	case api.EventFinal:
		upTo := v.countUpTo(event.Position.Seq)
		v.settle(v.unsettled[:upTo], v.shop.load.since(arrived))
		v.unsettled = slices.Delete(v.unsettled, 0, upTo)
	case api.EventRevoked:
		v.unsettled = v.unsettled[:v.countUpTo(event.Position.Seq)]
	case api.EventReset:
		v.unsettled = nil
	}
}

func (v *verdictStream) countUpTo(seq uint64) int {
	return sort.Search(len(v.unsettled), func(i int) bool { return v.unsettled[i].Seq > seq })
}

func (v *verdictStream) settle(receipts []api.Receipt, now time.Duration) {
	l := v.shop.load
	l.book.lockEach(len(receipts), v.shop.goroutines(), func(i int) chain.ID { return receipts[i].ID }, func(shard *shard, i int) func() {
		if r, p := &receipts[i], shard.purchases[receipts[i].ID]; p != nil && r.Outcome.Settles() {
			p.settle(r.Outcome, r.Seq, now, &l.tally)
		}
		return nil
	})
}
