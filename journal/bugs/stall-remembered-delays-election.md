# After a stall of the disks, candidates took the stall for their usual sync time

> Area: halts.

**Found by** an independent test of disk faults: `disks/stall-remembered-delays-election`.

**How it showed.** All three disks stalled for 20 s, and two came back. Nothing was final for another 11 to 16 s.

**Cause.** The stall entered the average sync time once for each commit that had waited. A candidate then waited that long for the third validator, and each round timed out first.

**Fix.** A sync of over a second counts as one sample of a second, and a candidate does not wait for a peer that says that its disk is stuck.

**Cost.** None.

**Test.** `TestAStallOfTheDisksIsNotTakenForTheirUsualSpeed` in `internal/protocol/consensus`.
