# An archive vouched for blocks that were only in its memory

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/archive-vouches-for-unsynced-blocks`.

**How it showed.** An archive's disk hung. It went on following, and told the validators that it held each new block, so they pruned. After a kill and a start on the same disk, about 60 final blocks were on no node.

**Cause.** It answered from what it had published, whether or not that was synced. Reading the code showed a second way: it saw that a block lacked its signed payments only once that was committed, and until then vouched for those too.

**Fix.** Having taken its answer, a node waits for its writer's next commit, looks at the signed payments again, and syncs. Only then does it send the answer. That holds for a validator that is named as an archive too.

**Cost.** No format changed. Such a node syncs for these questions, at most 20 times a second however many ask. While its answers take [over 30 s](slow-archives-stop-all-pruning.md), the validators do not prune, and log that.
An archive of an earlier build still answers at once.

**Test.** `TestAnArchiveVouchesOnlyForWhatACrashLeavesIt` in `internal/node/backfill`.
