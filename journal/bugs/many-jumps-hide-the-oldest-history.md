# After 64 snapshots, an archive no longer served its oldest history

> Area: storage.

**Found by** an independent reading of the storage code.

**How it showed.** Only in a test. A node loaded 64 snapshots, and nobody could fill the gaps between them. It then answered `pruned` for all that it had held before the first.

**Cause.** The list of unbroken spans has 64 places, and the oldest made way. In an archive that one is nearly all of the history, and nothing under the first span is served.

**Fix.** The shortest span between the first and the last makes way. Its blocks are still served. Only their silence about a purchase proves nothing any more, and a subscription passes over them with the gap's reset.

**Cost.** None.

**Test.** `TestManyJumpsThatNobodyFillsCostNoOldHistory` in `internal/node/backfill`.

The same reading doubted that `flushThrough` may keep its mark after a failed flush. It may: that failure is final for the store, as `TestNoRowIsReadBackAfterItsFlushHasFailed` shows.
