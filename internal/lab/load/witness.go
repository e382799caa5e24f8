package load

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/internal/wait"
)

const (
	// signedWitnesses is how many witnesses also record headers and certificates.
	signedWitnesses = 5
	// mostGaps is how many of its longest silences a witness keeps.
	mostGaps = 256
)

// A witness stays with one node whatever happens to it, and records its stream without receipts.
type witness struct {
	load       *Load
	node       *node
	subscriber *subscriber

	lastPartial time.Duration
	gaps        []Gap // the longest first
}

func (l *Load) newWitness(n *node) *witness {
	w := &witness{load: l, node: n}
	w.subscriber = l.newSubscriber(api.SubscribeParams{NoReceipts: true, Signed: len(l.witnesses) < signedWitnesses}, w.handle)
	return w
}

func (w *witness) run(ctx context.Context) {
	for again := true; again; again = wait.For(ctx, retryInterval) {
		w.subscriber.follow(ctx, w.node)
		w.node.currentSince.Store(nil)
	}
}

func (w *witness) handle(event *api.Event, arrived time.Time) {
	now := w.load.since(arrived)
	w.node.heardAt.Store(&arrived)
	if event.Type == api.EventPartial {
		w.noteGap(now)
		w.node.noteCurrent(arrived)
		w.node.latestShown.Store(&arrival{event: event, at: arrived})
	}
	if event.Stale {
		w.node.currentSince.Store(nil)
	}
}

// noteGap ends a silence. The time before the load does not count.
func (w *witness) noteGap(now time.Duration) {
	if now <= 0 {
		return
	}
	gap := Gap{From: w.lastPartial, Until: now}
	w.lastPartial = now
	i, _ := slices.BinarySearchFunc(w.gaps, gap, func(a, b Gap) int { return cmp.Compare(b.length(), a.length()) })
	w.gaps = slices.Insert(w.gaps, i, gap)
	w.gaps = w.gaps[:min(len(w.gaps), mostGaps)]
}
