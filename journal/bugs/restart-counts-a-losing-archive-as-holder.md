# A restart's draft took an archive on a fork's shorter side for a holder

> Area: storage.

**Found by** reading [the previous fix](restart-counts-an-undone-archive-as-holder.md), and shown by `epochs/restart-counts-a-losing-archive-as-holder`.

**How it showed.** An archive had 45 blocks of a fork's losing side, and the validator that stayed kept the other side's from 37 on. A draft that named both neither refused nor warned. Afterwards only a removed validator's folder had the block of a final payment.
The runbook says to name only the side to keep, but an archive that has not heard of the fork only looks behind.

**Cause.** Until a restart has settled a fork, the locks of both sides are valid. The draft compared their hashes only at equal seqs.

**Fix.** For each node, the draft asks the furthest node that has it for the block after that node's lock. If that does not go on from the lock, the node does not count as a holder.

**Cost.** About one more call for each node. Such a node does not count even for the blocks that both sides share: add `--give-up-history`, and keep its folder. If no node gives that block, the draft has no evidence, and counts the node as before.

**Test.** `TestARestartCountsNoHolderOnTheShorterSideOfAFork` in `internal/cli`.
