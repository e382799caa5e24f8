# A busy neighbour starved the only checker of signatures

> Area: load.

**Found by** an independent test of the limits, as a lead from the code.

**How it showed.** Three validators with one processor each, beside two busy loops each, took 2,000 retail payments a second. 'Paid' had a median of 104 / 117 / 123 ms, and a p99 of 220 / 227 / 227.

**Cause.** Sub-blocks are checked at a low priority, but for one worker that takes what is urgent. With one or two processors there was only one worker, and it had the low priority.

**Fix.** There is always a worker of ordinary priority, and [only a backlog](../stolen-cores.md#signatures) goes to the others. In alternating runs the median was then 77 / 83 / 83 ms, and the p99 138 / 147 / 144.

**Cost.** With two processors both may check signatures, so the loop can wait for one batch.

**Test.** `TestABatchThatIsAwaitedIsCheckedAgainIfItsWorkerHasStopped` has a batcher with one worker's share, which must still have a second.
