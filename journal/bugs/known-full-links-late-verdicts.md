# Verdicts are late when all uplinks shrink to 0.4 Mbit/s

> Area: load.

**Found by** an independent check of clients' records: `history/known-full-links-late-verdicts`. It is still open.

**How it showed.** Of 730 accepted sends, 7 were dropped and 80 had late verdicts, the slowest after 2.0 s.

**Cause.** Lanes brake only once sub-blocks are late. By then the queues are full, and the votes wait in the same queues. Proposers are replaced, and no block was final for 1.8 s.

**Attempts.** The figures are sums over ten simulated seeds, with five validators at 300 payments a second and a fault of 5 s.

| | drops | late verdicts | refusals |
|---|---|---|---|
| unchanged | 713 | 1,292 | 42,668 |
| a lane that has shut forgets its link's capacity | 713 | 1,292 | 46,361 |
| that, and it stays shut for a second | 554 | 1,202 | 89,896 |
| that, and on congested links lanes close 300 ms after the last lock, in place of 900 | 737 | 1,344 | 54,040 |

Every seed still had a miss, so none was kept. Twice the refusals spared few verdicts, which suggests that those payments were accepted before any sign could show.
One [deadline for all of a proposer's waits](../lag-holds-a-payment.md#one-deadline) changed nothing either. The queues stay full for seconds after the lanes have closed, so no majority can lock.

**Test.** `TestKnownIssueUplinksThatAllFillMakeVerdictsLate` in internal/lab/sim is expected to fail.
