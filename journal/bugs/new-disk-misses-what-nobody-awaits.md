# A new disk counted as missing what nobody awaited

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/new-disk-misses-what-nobody-awaits`. It came with [the fix for replaced disks](new-disks-lose-what-awaits-the-archive.md).

**How it showed.** The archive hung. A validator got a new disk, and was soon restarted. Its `kestrel_missing_blocks` stayed above 0 until the archive returned, though it held all that any validator kept.

**Cause.** What the others await was taken in only after the archives had been asked, which took half a minute. Until then everything counted as awaited, so the node noted signed payments as lacking that the others had pruned.
Those notes counted for as long as their blocks were kept.

**Fix.** The others' word is taken in every two seconds, whatever the archives do. Lacking signed payments count only while they are within the retention, or awaited.

**Cost.** None.

**Test.** `TestSubBlocksThatNobodyAwaitsAreNotMissingWhileTheArchiveHangs` in `internal/node/backfill`.
