# A restart's draft took an archive that was behind for the holder of everything

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/restart-counts-a-stale-archive-as-holder`.

**How it showed.** An archive ended at block 6, and the validators that stayed began at block 21. The draft neither refused nor warned, and after the restart only a removed validator's folder had the blocks between.

**Cause.** The draft looked at where each node's history begins, and never at where it ends. An empty disk or an old backup passed in the same way.

**Fix.** It also asks each node for its last final block. The histories of those that stay must join without a hole, and come within 20 blocks of the restart's base.
If no single one has it all, the draft warns to keep the folders, since the others may prune before the archive has caught up.

**Cost.** One more call to each node. A draft is also refused if all that stay are over 20 blocks behind its base. `--give-up-history` overrides that.

**Test.** `TestARestartCountsAHolderOnlyAsFarAsItsHistoryGoes` in `internal/cli`.
