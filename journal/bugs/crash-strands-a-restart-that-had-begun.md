# One crash stranded a restart that had begun with emptied disks

> Area: halts.

**Found by** the simulator, in seed 174 of `storm-restart-losses`.

**How it showed.** Two of the three validators that a restart kept lost their disks after consenting. All three took the restart's order. One of the emptied crashed before the first block, and no order was taken again.

**Cause.** Both still counted as lost disks, although the restart had settled what the epoch begins with.

**Fix.** A validator that takes a restart's own order counts as having data, as a newcomer does, unless any validator shows that the epoch has run.

**Cost.** None. The chain is still stranded if every process that consented ends before that order: see [the attempt](../limits-of-recovery.md#most-disks-of-a-restart-or-beside-newcomers-are-lost).

**Test.** `TestDisksThatWereLostBeforeARestartBeganHaveLostNothingOfItsEpoch`.
