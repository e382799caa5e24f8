package reader

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/dial"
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
	race  dial.Race[bool]
}

func newTransferLookup(n *node, seeds []string) *transferLookup {
	return &transferLookup{node: n, seeds: seeds, turns: semaphore.NewWeighted(mostTransferLookups), race: dial.Race[bool]{HeadStart: transferLookupTimeout / 4}}
}

// absent implements rpc.Config.Absent.
func (l *transferLookup) absent(ctx context.Context, transfer chain.Hash, before uint64) bool {
	if l.turns.Acquire(ctx, 1) != nil {
		return false
	}
	defer l.turns.Release(1)
	urls := slices.Concat([]string{l.node.Health().Upstream}, l.seeds)
	absent, _ := l.race.First(ctx, "", urls, func(ctx context.Context, url string) (bool, error) {
		if absent, known := l.ask(ctx, url, transfer, before); known {
			return absent, nil
		}
		return false, errors.New("that node cannot know")
	})
	return absent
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
