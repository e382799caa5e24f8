package backfill

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

// A promise says how far one archive holds the history.
type promise struct {
	keeper
	replica.Archived
}

// askAll returns how far the history has enough copies. One archive may take over where another has a hole, so it asks again while that may help.
func (b *Backfill) askAll(ctx context.Context, archives *seeds) replica.Archived {
	reached, needed := b.Replica.History.SkipUnheld(replica.Archived{}), max(b.Copies, 1)
	for range archives.urls {
		promises := make([]promise, len(archives.urls))
		var asking sync.WaitGroup
		for i, url := range archives.urls {
			asking.Go(func() { promises[i] = b.askHowFar(ctx, archives, url, reached) })
		}
		asking.Wait()
		from := reached
		reached.Blocks = max(from.Blocks, copiedUpTo(promises, needed, func(p promise) uint64 { return p.Blocks }))
		reached.Bodies = max(from.Bodies, copiedUpTo(promises, needed, func(p promise) uint64 { return p.Bodies }))
		someStopped := slices.ContainsFunc(promises, func(p promise) bool { return p.keeper != 0 && (p.Blocks < reached.Blocks || p.Bodies < reached.Bodies) })
		if blocks, bodies := b.Replica.History.HoldsBack(reached); reached == from || !someStopped || !blocks && !bodies {
			break
		}
	}
	return reached
}

// copiedUpTo returns the highest seq up to which so many different keepers hold the history, or 0.
func copiedUpTo(promises []promise, needed int, seq func(promise) uint64) uint64 {
	counted := map[keeper]bool{}
	for _, p := range slices.SortedFunc(slices.Values(promises), func(a, b promise) int { return cmp.Compare(seq(b), seq(a)) }) {
		if counted[p.keeper] = true; p.keeper != 0 && len(counted) >= needed {
			return seq(p)
		}
	}
	return 0
}

// askHowFar moves the seqs past what one archive holds, as far as pruning needs.
func (b *Backfill) askHowFar(ctx context.Context, archives *seeds, url string, from replica.Archived) promise {
	var first keeper
	ask := func(from replica.Archived) replica.Archived {
		answer := b.askHeld(ctx, archives, url, from)
		if first = cmp.Or(first, answer.keeper); answer.keeper != first { // A balancer has chosen another archive.
			return replica.Archived{}
		}
		return answer.Archived
	}
	for range maxHeldQuestions {
		held := ask(from)
		// An answer's hash shows only that the blocks before held.Blocks are ours, and sub-blocks may be pruned far ahead of those.
		ofBodies := held
		if held.Blocks == from.Blocks+readBackSpan && held.Bodies > held.Blocks {
			ofBodies = ask(replica.Archived{Blocks: from.Bodies, Bodies: from.Bodies})
		}
		moved := replica.Archived{Blocks: max(from.Blocks, held.Blocks), Bodies: max(from.Bodies, min(ofBodies.Bodies, ofBodies.Blocks))}
		blocks, bodies := b.Replica.History.HoldsBack(moved)
		needsMore := blocks && moved.Blocks == from.Blocks+readBackSpan || bodies && moved.Bodies == from.Bodies+readBackSpan
		if from = b.Replica.History.SkipUnheld(moved); from == moved && !needsMore {
			break
		}
	}
	return promise{first, from}
}

// askHeld returns an archive's answer, or zeros. That is silent until it has synced, and no other can answer for it, so it gets all the time that a request may take.
func (b *Backfill) askHeld(ctx context.Context, archives *seeds, url string, from replica.Archived) promise {
	question := (&wantHeld{from}).encode()
	question[0] = kindWantCopies
	answer, _ := postWith(ctx, archives.client, archives.credentials, url, question, transferPatience)
	var held wantHeld
	var hash chain.Hash
	d := chain.NewDecoder(answer)
	held.Read(d)
	d.Fill(hash[:])
	by := keeper(d.Uint64())
	if ours, known := b.Replica.FinalHash(held.Blocks - 1); d.Finish() != nil || !known || ours != hash {
		return promise{} // It may be on another chain.
	}
	return promise{by, held.Archived}
}
