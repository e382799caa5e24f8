package backfill

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport"
	"kestrel/internal/transport/socket"
	"kestrel/internal/wait"
)

// noteCopies tells Config.Copied whether every majority of the other validators has one that holds all that this one does.
// While it hears too few to know, as just after a start, the earlier word stands.
func (b *Backfill) noteCopies(own *report) {
	network, heard, holders := b.Replica.Network(), 0, 0
	for _, v := range network.Voters() {
		if r := b.reports[v].Load(); r.counts() {
			if heard++; r.final+levelBlocks >= own.final && r.Covers(own.Holdings) && r.Outlasts(own.Holdings) {
				holders++
			}
		}
	}
	// A store that has failed seems to hold nothing.
	if needed := max(network.Minority(), 1); b.Copied != nil && heard >= needed && b.Store.Err() == nil {
		b.Copied(holders >= needed)
	}
}

// SeedsCanRefill reports whether a read node could get all its data again: some seed's chain is growing, and if it needs all history from there, that seed keeps it.
func SeedsCanRefill(ctx context.Context, network transport.Net, urls []string, credentials socket.Credentials, needsAll bool) bool {
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	client := newSeeds(transport.OrOS(network), urls, credentials).client
	defer client.CloseIdleConnections()
	var found atomic.Bool
	var asking sync.WaitGroup
	for _, url := range urls {
		asking.Go(func() {
			var earlier *report
			for more := true; more; more = wait.For(ctx, time.Second) {
				answer, _ := postWith(ctx, client, credentials, url, []byte{kindReport}, answerPatience)
				r, err := chain.Decode[report](answer)
				if everything := (replica.Holdings{}); err != nil || needsAll && (!r.Covers(everything) || !r.Outlasts(everything)) {
					continue
				}
				if earlier != nil && r.final > earlier.final {
					found.Store(true)
					cancel()
				}
				earlier = r
			}
		})
	}
	asking.Wait()
	return found.Load()
}
