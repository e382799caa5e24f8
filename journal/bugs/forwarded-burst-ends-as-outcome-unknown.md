# A burst that was sent through another validator ended as `outcome_unknown`

**Found by** an independent check of clients' histories. `history/forwarded-burst-ends-as-outcome-unknown` shows it.

**How it showed.** Without any fault, a quiet lane 40 ms from the others got 2,500 payments at once through another validator, four times. Up to 440 of the 10,000 got neither an acceptance nor a refusal.

**Cause.** [An earlier fix](known-sudden-load-is-refused.md) held payments for up to a second while a window opened. A validator that has forwarded a payment also waits for a second, and that includes the round trip.
Nothing tied the two numbers together.

**Fix.** The longer hold is undone. One of 700 ms was tried, and still left 524 and 956 unknown on busy processors: a burst's answers took up to half a second beyond the hold.
Package `transit` derives the validator's timeout from the longest hold, and the read node's from that. They are still 1 s and 1.5 s.

**Cost.** A burst that would have got in within a second is refused again after 500 ms. An owner that stalls or is starved of processor time can still answer too late.
On a busy machine one run of four left 109 unknown, as one of four left 92 before the longer hold. So the script is still [expected to fail](../../docs/known-issues.md#load), by chance.

**Tests.** `TestASendIsAnsweredAsSoonAsAVerdictIsOwed` in `internal/node/transit` fails with a hold of a second. `TestNoBurstIsHeldBeyondTheLongestHold` in `internal/protocol/admission` holds the limiter to its constant.
