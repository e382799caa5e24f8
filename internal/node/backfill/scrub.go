package backfill

import (
	"context"
	"time"

	"kestrel/internal/wait"
)

const (
	// scrubPause lies between two scrubs, unless damage has been found.
	scrubPause = 5 * time.Second
	// For so long a scrub that the node waits for does not make way. So a short history is checked by the time that the node is current.
	scrubHaste = 10 * time.Second
)

// Checked reports whether the node has read all that it holds since it started, and since damage was last found or mended.
// Until then it cannot know what it lacks, and counts as no holder.
func (b *Backfill) Checked() bool {
	changes := b.scrubbed.Load()
	return changes != nil && *changes == b.Store.DamageNews()
}

func (b *Backfill) awaitsScrub() bool { return !b.Checked() || b.rereadings.owed() }

// scrub reads the store round and round, so that damage is mended while other nodes still have that history.
func (b *Backfill) scrub(ctx context.Context) {
	for ctx.Err() == nil {
		changes := b.Store.DamageNews()
		if b.rereadings.beginScrub(); !b.scrubOnce(ctx) {
			pause(ctx, scrubPause, b.rereadings.news)
			continue
		}
		b.scrubbed.Store(new(changes))
		b.rereadings.endScrub()
		for ended := time.Now(); pause(ctx, busyPause, b.rereadings.news) && !b.awaitsScrub() && time.Since(ended) < scrubPause; {
		}
	}
}

// scrubOnce reports whether it has read everything. While the node waits for it, it takes a fifth of the time, and otherwise keeps to bytesPerSecond too.
// On a busy node it slows down, but never stops, for the node may be busy for ever. While an act waits, it takes all of the time, or half on a busy node.
func (b *Backfill) scrubOnce(ctx context.Context) bool {
	scrub, pace, began := b.Store.Scrub(), newPacer(ctx, b.Host), time.Now()
	scrub.FromDisk = b.rereadings.owed() // A validator is to be removed on the word of this round.
	for ctx.Err() == nil {
		scrub.Awaited = !b.Checked()
		if !scrub.FromDisk && b.rereadings.owed() && b.Checked() {
			return false // An act waits for the next round, and nothing for this one.
		}
		skipped, stepBegan := scrub.Skipped(), time.Now()
		cost, more := scrub.Step()
		if skipped == nil && scrub.Skipped() != nil {
			b.scrubbed.Store(nil)
			b.Log.Error("a part of the database cannot be read, so this node counts as no holder of history; replace the disk if that lasts", "error", scrub.Skipped())
		}
		if !more {
			return scrub.Skipped() == nil
		}
		awaited := b.awaitsScrub() && len(b.Store.Damaged()) == 0 && b.Store.Err() == nil && !scrub.Failing()
		hasty := awaited && time.Since(began) < scrubHaste
		if awaited && b.rereadings.owed() {
			if b.rereadings.step(); !hasty && !b.Host.Idle() {
				wait.For(ctx, min(time.Since(stepBegan), busyPause))
			}
			pace.start()
			continue
		}
		if awaited {
			cost = 0
		}
		if pace.pay(cost); !hasty && !b.Host.Idle() {
			wait.For(ctx, busyPause)
			pace.start()
		}
	}
	return false
}
