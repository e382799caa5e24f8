# One payment that had waited too long got all the others refused

> Area: load.

**Found by** a review of the design, behind the refusals after a false alarm, a stop of the host, and a short halt.

**Cause.** When the oldest held payment had waited for 500 ms, all were refused, and any refusal kept the lane refusing for another second. A stop of the process counted as waiting. A lane that closed for a moment refused after 150 ms, although no other would have done better.

**Fix.** [Each has its own deadline](../overloads-that-end.md#a-deadline-for-each-payment), without such stops. The lane refuses at once only while over 5% are refused. One that closes while it is in touch holds payments for 500 ms. Where a link limits the lane, the first two rules are as before.

**Cost.** The first `cut_off` of a halt comes up to 350 ms later.

**Tests.** `TestAFalseAlarmThatOutlastsTheFirstDeadlineDoesNotRefuseAllThatWait`, `TestALaneRefusesAtOnceOnlyWhileRefusalsAreCommon`, `TestAStopOfTheProcessDoesNotCountAgainstADeadline` and `TestALaneThatClosesForAMomentHoldsPaymentsAndRefusesNone`.
