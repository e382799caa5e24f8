package backfill

import (
	"context"
	"time"

	"kestrel/chain"
	"kestrel/internal/wait"
)

const (
	// keepUpDepth is how many of the latest partial blocks keepUp asks for. Older ones are left to fetchBodies.
	keepUpDepth = 5
	// An archive has a backlog for backlogMemory after it has fetched sub-blocks from more than backlogDepth before its head.
	backlogDepth, backlogMemory = 30, 10 * time.Second
	// keepUpPatience is how long a seed may take, and the longest pause after one that did not help. The first is keepUpPause.
	keepUpPatience, keepUpPause = 2 * time.Second, 2 * time.Millisecond
)

// keepUp gets an archive each partial block's sub-blocks as soon as the stream shows it, while the validators are still voting.
// So they are there when it is locked, or a moment later, and a chain that resumes from this folder has them.
func (b *Backfill) keepUp(ctx context.Context) {
	from := b.newSeeds()
	defer from.client.CloseIdleConnections()
	ahead := newPrefetcher(from)
	defer ahead.close()
	var taken chain.Position
	for pause := keepUpPause; ctx.Err() == nil; {
		changed, head := b.Replica.Changed(), b.Replica.Tips().Shown
		switch {
		case head.Seq == 0 || head.Hash == taken.Hash:
			select {
			case <-changed:
			case <-ctx.Done():
			}
		case !b.Host.Idle() || b.hasBacklog():
			wait.For(ctx, busyPause)
		case b.takeLatest(ctx, from, ahead, &head, b.firstAfter(taken, head.Seq)):
			taken, pause = head.Position(), keepUpPause
		default: // A seed may get the partial block a moment after us.
			from.passOver()
			wait.For(ctx, pause)
			pause = min(2*pause, keepUpPatience)
		}
	}
}

// hasBacklog reports whether fetchBodies needs the link. On a thin one the two would fetch the same, and both fall further behind.
// Holes that nobody can fill do not count.
func (b *Backfill) hasBacklog() bool {
	at := b.backlogAt.Load()
	return at != nil && time.Since(*at) < backlogMemory
}

// firstAfter returns the seq from which the sub-blocks up to the head are wanted, once those up to a position have been taken.
func (b *Backfill) firstAfter(taken chain.Position, head uint64) uint64 {
	first := head - min(head, keepUpDepth) + 1
	if header, err := b.Replica.Header(taken.Seq); err == nil && header.Hash == taken.Hash { // It has not been revoked.
		return max(first, taken.Seq+1)
	}
	return first
}

// takeLatest gets the sub-blocks from a seq up to the head, and reports whether it got the head's.
func (b *Backfill) takeLatest(ctx context.Context, from *seeds, ahead *prefetcher, head *chain.Header, lowest uint64) (got bool) {
	ahead.dropBelow(lowest)
	ahead.askAfter(ctx, head.Seq)
	ctx, cancel := context.WithTimeout(ctx, keepUpPatience)
	defer cancel()
	seq, hash := head.Seq, head.Hash
	use := func(answer []byte) bool {
		pieces, _ := decodeAnswer(b.Replica, answer, seq, hash) // An honest seed may be on another branch.
		var wholes []*chain.Whole
		for i := 0; i < len(pieces) && !pieces[i].Brief; i++ {
			wholes, seq, hash = append(wholes, &pieces[i].Whole), seq-1, pieces[i].Parent
		}
		if wholes != nil {
			b.TakeBodies(wholes)
		}
		return wholes != nil
	}
	for ; seq >= lowest; got = true {
		if ahead.take(seq, use) {
			continue
		}
		began := time.Now()
		_, answer := from.ask(ctx, &want{seq: seq, lowest: lowest, detail: withBodies})
		took := time.Since(began)
		if !use(answer) {
			break
		}
		ahead.noteUsual(took)
	}
	return got
}
