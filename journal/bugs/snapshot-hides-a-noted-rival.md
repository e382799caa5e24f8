# A snapshot hid the rival that a validator had noted

> Area: finality.

**Found by** an independent test of the fixes to seals, in four of four runs with real processes.

**How it showed.** One key of four ran twice. A validator that had pledged one side came back on a backup, and caught up with the other by snapshot while two peers stalled. It pledged that side too, and the same money was sealed twice.

**Cause.** The note forbade a chain only if that was known to contradict it. After a snapshot the hashes of the skipped blocks are unknown, until a peer sends them.

**Fix.** The note forbids every chain that is not known to hold its block. To wait only while some peer may have the hashes was rejected: that rests on the word of the other side.

**The same mistake elsewhere.** `kestrel export` took a block for kept if the folder lacked the hash at its seq. So a folder that had joined the other side by snapshot could give up sealed blocks without a word. That export is now refused.
The other users of `Forks.Contradicts` look for evidence of a fork, or refuse either way.

**Cost.** After a snapshot, a validator seals only once it has the hashes, which takes about 11 s for a day's. If no validator has them, it waits until over two thirds pledge its chain without it. If it is needed for that, sealing stays paused.
An export beside a node that is further behind than the folder's hashes needs another folder, or must leave that node out.

**Test.** `TestASnapshotDoesNotHideANotedRival` in `internal/protocol/seal`, and `TestAFolderDoesNotVouchForBlocksWhoseHashesASnapshotSkipped` in `internal/protocol/successor`. The script with real processes was lost, and has not been rerun.
