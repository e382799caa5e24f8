# A restart's draft took an archive on an undone branch for a holder

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/restart-counts-an-undone-archive-as-holder`.

**How it showed.** An archive held 100 blocks that a forced restart had undone, and never heard of that. A second draft named it, and neither refused nor warned. Afterwards only a removed validator's folder had a final payment.

**Cause.** The draft compared only the numbers of blocks. [The earlier fix](restart-counts-a-stale-archive-as-holder.md) asked where a history ends, but not on which branch.

**Fix.** A node counts as a holder only if its latest lock is valid on the branch that the restart keeps. Nor does it count if that lock is below the base of an earlier forced restart, where it may be on a fork's losing side.

**Cost.** Such a node does not count even for the blocks that both branches share, so more drafts are refused. Let it catch up, or add `--give-up-history`.

**Test.** `TestARestartCountsNoHolderWhoseBlocksAnEarlierOneMayHaveUndone` in `internal/cli`.
