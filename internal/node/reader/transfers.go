package reader

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrel/api"
	"kestrel/chain"
)

const (
	// mostTransferLookups bounds those in progress, and transferLookupTimeout the wait for one node's answer.
	mostTransferLookups   = 16
	transferLookupTimeout = time.Second
)

// A transferLookup asks the upstream and the seeds about transfers that may lie before the node's history.
type transferLookup struct {
	node  *node
	seeds []string
	turns *semaphore.Weighted
	// knowing is the place, among those nodes, of the latest that could answer.
	knowing atomic.Int64
}

func newTransferLookup(n *node, seeds []string) *transferLookup {
	return &transferLookup{node: n, seeds: seeds, turns: semaphore.NewWeighted(mostTransferLookups)}
}

// absent implements rpc.Config.Absent.
func (l *transferLookup) absent(ctx context.Context, transfer chain.Hash, before uint64) bool {
	if l.turns.Acquire(ctx, 1) != nil {
		return false
	}
	defer l.turns.Release(1)
	urls, first := slices.Concat([]string{l.node.Health().Upstream}, l.seeds), int(l.knowing.Load())
	for tried := range urls {
		i := (first + tried) % len(urls)
		if absent, known := l.ask(ctx, urls[i], transfer, before); known {
			l.knowing.Store(int64(i))
			return absent
		}
	}
	return false
}

func (l *transferLookup) ask(ctx context.Context, url string, transfer chain.Hash, before uint64) (absent, known bool) {
	ctx, cancel := context.WithTimeout(ctx, transferLookupTimeout)
	defer cancel()
	var theirs api.Payment
	switch {
	case url == "" || l.node.call(ctx, url, api.MethodPayment, api.PaymentParams{Transaction: transfer}, &theirs) != nil:
		return false, false
	case theirs.Receipt != nil:
		return theirs.Receipt.Seq >= before, true
	}
	return true, theirs.State == api.StatePending && theirs.AsOf.Seq+1 >= before
}
