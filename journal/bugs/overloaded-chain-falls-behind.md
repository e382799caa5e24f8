# Overloaded validators admitted more while the chain was most of a second behind

> Area: load.

This is only part of `history/known-processor-overload`, which is still [a known issue](../../docs/known-issues.md#load).

**Found by** runs of `bench` at several times the capacity of the processors.

**How it showed.** With 12 validators on four cores, and no fault, thousands of verdicts came after 1.5 s.

**Cause.** The backlog measured only a validator's own queues. Those empty whenever it has executed a partial block, so the backlog fell from 600 ms to 10, and the estimate of the capacity trebled.
The lock was 900 ms old just then, and it is that which makes a verdict late.

**Fix.** While the machines are overloaded, the lock's age beyond what a handover explains counts as a backlog. At other times it does not, since a failure must not look like load. Counting it on full links too gave more late verdicts there.

| | before | after |
|---|---|---|
| late verdicts in two such runs, on a busy host, with a draft that counted it on full links too | 1,115 and 10,315 | 7 and 477 |
| `overload-execution`, 40 seeds: runs with a late verdict; the mean of the slowest | 3; 1,203 ms | 1; 1,119 ms |
| `crashes-under-load`, 40 seeds: runs with a late verdict | 1 | 0 |

**Cost.** Where execution is the bottleneck, the simulated chain carries 60% of its speed instead of 65. Overloaded disks and full links carry what they did.

**Test.** `TestAnOldLockIsABacklogOnlyWhileTheMachinesAreOverloaded` in `internal/protocol/consensus`.
