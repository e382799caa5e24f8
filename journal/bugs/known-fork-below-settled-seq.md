# A new fork below the settled seq halted nobody

> Area: finality.

**Found by** the project's own reviews, and shown on real processes by `epochs/known-fork-below-settled-seq`.

**How it showed.** With `forks-settled-through = 5000`, a later fork at a lower seq left both sides running, with no evidence.

**Cause.** The setting compared only seqs.

**Fix.** A node saves when it first started with each value. The setting covers the forks that were on record then, and those with a side that had ended by then. A fork whose sides have both signed since is new.

**Cost.** One more row on the disk. If chain time is ahead of the wall clock by more than the losing side has been stopped, its evidence passes for new and halts the node, which is the safe mistake.

**Test.** `TestASettlementCoversOnlyTheForksThatHadHappened`.
