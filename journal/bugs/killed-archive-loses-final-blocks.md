# An archive that was killed lost blocks which it had called final

> Area: storage.

**Found by** reading the code for [another bug](archive-lacks-its-last-second.md). `operator/killed-archive-loses-final-blocks` showed it in three runs of four.

**How it showed.** An archive had called block 10 final, and after a kill its folder ended with block 5. If the validators' disks are lost in the same event, those payments are undone.

**Cause.** Like any read node it committed once a second and never synced, and the database keeps unsynced writes in the process's memory until it has 32 KiB.

**Fix.** An archive commits and syncs after each lock, beside its writer.

**Cost.** Ten to twenty syncs a second. No answer waits for them, so what it locked during the last sync can still be lost.

**Test.** `TestAnArchivesDiskHasEachLockWithItsSubBlocksAtOnce` in `internal/node/reader`.
