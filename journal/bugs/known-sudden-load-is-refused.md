# A lane refused a burst while its window was still opening

> Area: load.

This is only part of `history/known-sudden-load-is-refused`, which is still [a known issue](../../docs/known-issues.md#load).

The longer hold has since been [undone](forwarded-burst-ends-as-outcome-unknown.md), and its test is expected to fail. Held payments still count as demand.

**Found by** an independent check of clients' histories.

**How it showed.** An idle lane, 40 ms from the others, got 3,000 payments at once. It refused a quarter to a half of them after 500 ms, and its shoppers for a second.

**Cause.** Each doubling of the [window](burst-accepted-and-dropped.md) takes up to 200 ms there, so the hold ended before it had opened.
And held payments were no demand. A burst's delay is heard of before its size, so the first guess at the capacity is far too low, and it rose only while new payments arrived.

**Fix.** A payment waits up to a second if the window has doubled meanwhile, and what is held is at most four windows. Held payments count as demand. Nothing more is in flight than before.

On busy processors two of four such bursts then got in whole. In the others, several hundred payments that were sent at once were acknowledged 80 to 170 ms late, which looks like a full link, and a fifth were refused.
A window that grows faster was not tried: a shaper that lets one burst through would make it drop accepted payments.

**Cost.** A burst that nearly fits is refused after a second instead of 500 ms, and the shoppers behind it wait as long.

**Test.** `TestKnownIssueABurstIsRefusedWhileItsWindowOpens` and `TestALimitRisesForPaymentsThatAreHeldThoughNoMoreArrive` in `internal/protocol/admission`.
