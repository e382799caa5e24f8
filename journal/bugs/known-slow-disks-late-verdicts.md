# Verdicts are late while a validator rejoins on slow disks

> Area: load.

**Found by** an independent check of clients' records: `history/known-slow-disks-late-verdicts`. It is cured for a rejoin. A failover on such disks is still late.

**How it showed.** With syncs of 350 ms, 368 of 2,336 verdicts were late, the slowest after 2.0 s.

**Cause.** On slow disks a proposer keeps its term, because a handover adds syncs to a verdict's way. But a validator rejoins only as rounds pass, so `Election.ShouldStay` then hands over.
With simulated syncs of 400 ms, that takes the slowest verdict from 1.4 to 1.65 s.

**Attempt.** Lanes refused while the syncs were slow and anyone was rejoining. The slowest verdict still took 1.65 s, so that was not kept.
A cure would also have to put off the first handover until all that was accepted is final. Every restart would then close all lanes for seconds, and one validator that keeps restarting would close them for good.

**Fix.** That was a wrong conclusion: a payment waited for two handovers, and for slow ones. [Now it waits for one](../lag-holds-a-payment.md#one-deadline).

**Cost.** One more block for each handover on slow disks or long routes.

**Test.** `TestVerdictsComeInTimeWhileAValidatorRejoinsOnSlowDisks` in internal/protocol/consensus. `TestKnownIssueAFailoverOnSlowDisksMakesVerdictsLate` is expected to fail.

**What was open at commit 55fcbc4c.** Every disk's syncs take 350 ms. Lanes close for seconds, and refuse from a seventh to two thirds of the sends on a busy machine. Verdicts take up to 2.6 s, and up to 3.3 s while a validator rejoins, when some accepted payments can be dropped.
