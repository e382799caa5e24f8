# The simulator avoided the cases in which final payments had been lost

> Area: tests.

**Found by** a review of the checkers.

**How it showed.** Sweeps of 100,000 seeds lost nothing, while real processes lost final payments to a half-sent restart, a seat that moved, and old disks in a grown network. The simulator drew none of these, and kept clients away from a second chain.

**Cause.** Its validators had no records, did not wait for calls, and made calls of the simulator's own, which carried no warnings. So it could draw only what was safe without those.

**Fix.** Four [new weathers](../../internal/lab/sim/README.md#weathers) draw these cases, and a fifth draws crashes under load. In the four, both ends of a call run package `epochsync` itself, in turn, as coroutines. Clients use a second chain, and `internal/lab/sim/stray.go` judges what they are told.
The older weathers keep their stories. The new ones found [a wrong answer](held-back-restart-tells-subscribers-final.md), and late verdicts when a crash meets an overload.

In their calm every validator returns. With a minority left dead, 3 of 2,000 seeds halted, two of them just after a change of keys, as in the [known issues](../../docs/known-issues.md#halts). The third was not traced.
Of 1,000 seeds of each of the four, none lost anything, and two halted because power failed before the first records were written.

**Cost.** The tests take about four more minutes of one processor, and ten more planted bugs.

**Test.** `TestPromisesHoldWithRealCallsAndRecords`, and `TestPlantedBugsInCallsAndRecordsAreFound`, which plants the old faults again.
