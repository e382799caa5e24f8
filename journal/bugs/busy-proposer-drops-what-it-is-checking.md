# A busy proposer dropped sub-blocks that it already had

> Area: load.

**Found by** runs of `bench` at several times the capacity of the processors: `history/known-processor-overload`, which still shows [late verdicts and some drops](../../docs/known-issues.md#load).

**How it showed.** With no fault, 12 validators on four cores dropped 13 to 255 accepted payments in about half of the runs.

**Cause.** Traces of each block's closing showed two mistakes.

- The proposer closed a block while a sub-block that was due in it waited for its signature check, in one case for only 41 ms more. It waited for due sub-blocks only on congested links.
- A status says only which of a lane's sub-blocks have the latest two last slots. The first payment that a lane accepts while a block is overdue opens a third, and the proposer then forgot that it was owed anything.
  So the wait on congested links, too, could end well before its 250 ms.

**Fix.** A validator remembers how each lane ended at its two previous last slots. A proposer keeps a block open for a due sub-block that it is checking, until 50 ms before the others would give up on it.

Sending a lane's waiting payments before each long execution was tried too, since some left 400 ms late. It made no clear difference on real processes, and cost 6% of the throughput on overloaded disks in the simulator.

**Cost.** Such a block closes up to about 180 ms later. No row moved beyond its noise in 40 seeds each of six weathers with full links or machines.

**Test.** `TestABlockStaysOpenBrieflyForADueSubBlockThatIsBeingChecked` and `TestABlockStaysOpenForADueSubBlockThoughItsLaneHasGoneOn` in `internal/protocol/consensus`.
