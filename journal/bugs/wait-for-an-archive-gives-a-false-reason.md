# A wait for an archive gave a false reason, or none

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/wait-for-an-archive-gives-a-false-reason`.

**How it showed.** The validators pruned, and their archive was down. The removal of the one that had pruned least was refused, with the advice to wait until `kestrel_missing_blocks` was 0, which it was everywhere.
After one was restored from an old backup, new disks reported missing blocks for as long as the archive was down, and did not say why.

**Cause.** Since [the fix for replaced disks](new-disks-lose-what-awaits-the-archive.md), what a validator keeps for an archive counts as history, but the messages knew only the retention.

**Fix.** The refusal says when only such blocks are at stake, and that an archive must come back. A validator that gets no further with them logs the same.
The waits stay, and end with the archive's return. That others have pruned a block shows only that an archive once had it, and one that is down may have lost its disk.

**Cost.** None. While no archive answers, such a removal still needs `--give-up-history`.

**Test.** `TestAWaitForAnArchiveSaysSoAndEndsWithItsReturn` in `internal/node/backfill`.
