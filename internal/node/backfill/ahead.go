package backfill

import (
	"context"
	"math"
	"sync"
	"time"

	"kestrel/chain"
)

// An archive whose seeds are all far would get each partial block's sub-blocks a round trip after its receipts.
// So it asks for them before they exist, and the seed answers as soon as it shows that partial block.
//
//	want ahead = kind ‖ a want
//
// Whatever does not come in this way is asked for as usual.
const kindWantAhead = 0xcc

const (
	// Seeds are far if none has ever answered within farAway.
	farAway = 30 * time.Millisecond
	// An archive asks for at most maxAhead partial blocks, and a seed holds at most maxHeld such requests, each for keepUpPatience.
	maxAhead, maxHeld = 8, 64
	// aheadPause is how long a seed is not asked ahead once that has brought nothing.
	aheadPause = 10 * time.Second
)

// holdAhead waits until the node shows what a want ahead asks for, and returns the want itself. It returns nil if that cannot be answered.
func (b *Backfill) holdAhead(ctx context.Context, body []byte) []byte {
	defer b.holding.Add(-1)
	w, err := chain.Decode[want](body[1:])
	if b.holding.Add(1) > maxHeld || err != nil || b.OnlyRepairs || b.TakeBodies != nil { // Only a validator has the sub-blocks at once.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, keepUpPatience)
	defer cancel()
	for changed := b.Replica.Changed(); b.Replica.Tips().Shown.Seq < w.seq; changed = b.Replica.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
	return body[1:]
}

// A prefetcher sends an archive's wants ahead. It belongs to one goroutine.
type prefetcher struct {
	seeds *seeds
	// quickest is the shortest time that any of so many usual requests has taken.
	quickest time.Duration
	timed    int
	// pausedUntil holds for each seed when it may be asked again.
	pausedUntil []time.Time
	pending     map[uint64]*prefetch
	running     sync.WaitGroup
}

type prefetch struct {
	seed   int
	answer chan []byte
	cancel context.CancelFunc
}

func newPrefetcher(from *seeds) *prefetcher {
	return &prefetcher{seeds: from, quickest: keepUpPatience, pausedUntil: make([]time.Time, len(from.urls)), pending: map[uint64]*prefetch{}}
}

func (p *prefetcher) noteUsual(took time.Duration) {
	p.quickest, p.timed = min(p.quickest, took), p.timed+1
}

// askAfter asks for the partial blocks that will follow the head within a round trip, if the seeds are far. They take turns.
func (p *prefetcher) askAfter(ctx context.Context, head uint64) {
	var ready []int
	for seed, until := range p.pausedUntil {
		if p.timed >= len(p.seeds.urls) && p.quickest > farAway && !time.Now().Before(until) {
			ready = append(ready, seed)
		}
	}
	for seq := head + 1; seq <= head+min(uint64(p.quickest/chain.PartialInterval)+2, maxAhead) && len(ready) > 0; seq++ {
		if p.pending[seq] == nil {
			p.pending[seq] = p.ask(ctx, seq, ready[seq%uint64(len(ready))])
		}
	}
}

func (p *prefetcher) ask(ctx context.Context, seq uint64, seed int) *prefetch {
	ctx, cancel := context.WithCancel(ctx)
	asked := &prefetch{seed, make(chan []byte, 1), cancel}
	question := append([]byte{kindWantAhead}, (&want{seq: seq, lowest: seq, detail: withBodies}).encode()...)
	p.running.Go(func() {
		answer, _ := postWith(ctx, p.seeds.client, p.seeds.credentials, p.seeds.urls[seed], question, answerPatience) // It is then asked for as usual.
		asked.answer <- answer
	})
	return asked
}

// take gives use the answer about a partial block, if one comes sooner than a usual request could bring it, and reports whether that helped.
func (p *prefetcher) take(seq uint64, use func(answer []byte) bool) (helped bool) {
	asked := p.pending[seq]
	if asked == nil {
		return false
	}
	delete(p.pending, seq)
	defer asked.cancel()
	if time.Now().Before(p.pausedUntil[asked.seed]) && len(asked.answer) == 0 {
		return false
	}
	var answer []byte
	select {
	case answer = <-asked.answer:
	case <-time.After(min(p.quickest, keepUpPatience/4)):
	}
	if helped = use(answer); !helped {
		p.pausedUntil[asked.seed] = time.Now().Add(aheadPause)
	}
	return helped
}

// dropBelow calls off the requests for earlier partial blocks.
func (p *prefetcher) dropBelow(first uint64) {
	for seq, asked := range p.pending {
		if seq < first {
			asked.cancel()
			delete(p.pending, seq)
		}
	}
}

func (p *prefetcher) close() {
	p.dropBelow(math.MaxUint64)
	p.running.Wait()
}
